package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.io.Span;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.SnapshotPart;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A node loses its disk, or some values, behind links that are slow but lose nothing. A large value takes up to 8 s on
 * them. The node must get whole in a time that fits the links' rate, and be sent no part of a snapshot twice.
 */
final class SlowLink {
    private SlowLink() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        long bytesPerSecond = dice.scaled(50_000, 100_000);
        int valueBytes = (int) dice.scaled(bytesPerSecond / 4, 8 * bytesPerSecond);
        stage.settings = stage.settings.with(Setting.BATCH_BYTES, dice.scaled(10_000, 100_000));
        stage.bucketBytes = 1 << 30;
        Cluster cluster = stage.open(3, 1, 1);
        List<String> keys = IntStream.range(0, dice.between(2, 6))
                .mapToObj(i -> "large" + i + "/")
                .toList();
        for (String key : keys) {
            stage.workload.put(key, key + ".".repeat(valueBytes));
        }
        world.run(2 * SECOND);

        Host far = dice.pick(cluster.hosts());
        cluster.hosts().forEach(host -> cluster.wires.throttle(host.port(), far.port(), bytesPerSecond));
        forbidRepeats(cluster.wires);
        if (dice.chance(0.7)) {
            world.note(far.name(), "refills over a slow link");
            far.kill();
            far.replaceDisk(Disk.empty());
            far.start();
        } else {
            world.note(far.name(), "mends over a slow link");
            keys.forEach(key -> far.disk().rows().rot(Span.of(Recorded.encode(key)), dice.nextLong()));
            far.disk().rows().scrub();
        }
        world.trace(
                "run",
                () -> "** %d values of %d bytes, at %d a second".formatted(keys.size(), valueBytes, bytesPerSecond));
        world.run(dice.scaled(SECOND, 10 * SECOND));
        stage.workload.stop();
        // The first tries are wasted, until the patience has grown.
        long onTheLink = SECOND * keys.size() * valueBytes / bytesPerSecond;
        world.await(Cluster.PATIENCE + 3 * onTheLink, () -> new Health(cluster).unrest());
        stage.close();
    }

    private static void forbidRepeats(Wires wires) {
        record Part(long transfer, int number) {}
        Set<Part> sent = new HashSet<>();
        wires.tap((from, _, frame) -> {
            for (PeerMessage message : frame.getPeerList()) {
                SnapshotPart part = message.getSnapshotPart();
                Violation.unless(
                        part.getRows().isEmpty() || sent.add(new Part(part.getTransfer(), part.getNumber())),
                        () -> from.endpoint() + " sent a part of " + Groups.name(part.getGroup())
                                + " again, though nothing was lost");
            }
            return frame;
        });
    }
}
