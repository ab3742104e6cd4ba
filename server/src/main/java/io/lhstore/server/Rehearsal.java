package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.core.node.MisconfiguredException;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Member;
import io.lhstore.server.MemoryMark.Room;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a folder fits in a heap that is, or may be, smaller than it was written with. Locks and log entries must all be on the heap,
 * and a JVM that runs out of it can only end. So a second process replays the folder first, and then ends as in a crash.
 */
final class Rehearsal {
    /** The rest is what a node needs to serve, and so to end those locks. */
    private static final int HEAP_PERCENT = 75;

    private Rehearsal() {}

    /**
     * @return false if something else kept the folder from being replayed, which the node will meet for itself
     * @throws MisconfiguredException if it does not fit
     */
    static boolean provesRoom(NodeConfig config) throws IOException {
        Room before = new MemoryMark(config.data()).read().orElse(null);
        Room now = Room.ofThisProcess(config.memory());
        if (before == null ? config.folders().count() == 0 : before.heap() <= now.heap()) {
            return true;
        }
        LoggerFactory.getLogger(Rehearsal.class).info("checking that the data fits in a heap of {} MiB", now.heap());
        // A folder without a mark has most likely had this very heap, and a margin would refuse a node that can run.
        String heap = "-Xmx" + (before == null ? now.heap() : now.heap() * HEAP_PERCENT / 100) + "m";
        Process replay = NodeJvm.process(config.memory(), List.of(heap), arguments(config))
                .start();
        String output = new String(replay.getInputStream().readAllBytes(), UTF_8);
        if (output.contains(OutOfMemoryError.class.getName())) {
            String needed = before == null
                    ? "the memory that it had before"
                    : "--memory %dMiB and a heap of %d MiB, as before".formatted(before.memory(), before.heap());
            throw new MisconfiguredException(
                    ("%d MiB of memory with a heap of %d MiB can't hold the recent transactions in"
                                    + " %s: start it with %s, and lower that after two minutes without large transactions")
                            .formatted(now.memory(), now.heap(), config.data(), needed));
        }
        return replay.onExit().join().exitValue() == 0;
    }

    private static List<String> arguments(NodeConfig config) {
        Member self = config.self();
        List<String> arguments = new ArrayList<>(List.of(
                "--replay-only",
                "--end-with=" + ProcessHandle.current().pid(),
                "--data=" + config.data(),
                "--memory=" + config.memory().bytes(),
                "--loops=" + config.loops(),
                "--advertise=" + self.getAddress(),
                "--machine=" + self.getMachine(),
                "--zone=" + self.getZone(),
                "--role=" + self.getRole()));
        for (Setting setting : Setting.values()) {
            long value = config.settings().get(setting);
            // Any other was derived from the memory or the disk, and will be again.
            if (value >= setting.least() && value <= setting.most()) {
                arguments.add("--set=" + setting.name() + "=" + value);
            }
        }
        return arguments;
    }
}
