package io.lhstore.lab.fleet;

import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The part of a machine that runs a node, and gives it the faults that the timetable has for it. */
final class Server {
    /** The others must still be able to read that the run has ended. */
    private static final Duration LINGER = Duration.ofSeconds(5);

    private static final Duration TIME_TO_REFUSE = Duration.ofSeconds(10);

    private final Fleet fleet;
    private final Load load;
    private final int machine;
    private final Scorecard score;

    Server(Fleet fleet, Load load, int machine, Scorecard score) {
        this.fleet = fleet;
        this.load = load;
        this.machine = machine;
        this.score = score;
    }

    void play(Notes notes, Path data) throws IOException, InterruptedException {
        Process node = start(data);
        if (node.waitFor(TIME_TO_REFUSE)) {
            throw new IllegalStateException(
                    "the node of machine " + machine + " did not start: see its file in --logs");
        }
        Timetable times = notes.await(Notes.TIMETABLE);
        String kind = (stores() ? "storage" : fleet.role(machine)) + " nodes";
        notes.post(Notes.USAGE, machine, Usage.whileCalm(times, fleet.host(machine), Map.of(kind, node.toHandle())));
        if (load.faults && notes.await(Notes.ORACLE_LEADER).equals(fleet.address(machine))) {
            times.await(times.oracleDies());
            node.destroyForcibly().waitFor();
            score.note("killed the oracle's leader, " + fleet.address(machine));
            times.await(times.oracleDies() + 2);
            node = start(data);
        }
        if (load.faults && machine == fleet.nodes() - 1) {
            times.await(times.machineIsLost());
            // A machine that is lost closes no connection, as a killed process would.
            new ProcessBuilder("sh", "-c", "kill -STOP " + node.pid()).start().waitFor();
            score.note("silenced " + fleet.address(machine) + " for good");
        }
        notes.await(Notes.END);
        Thread.sleep(LINGER);
    }

    private boolean stores() {
        return machine >= fleet.firstServer();
    }

    private Process start(Path data) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                "--data=" + data,
                "--listen=" + fleet.listenAddress(machine),
                "--advertise=" + fleet.address(machine),
                "--insecure",
                "--join=" + fleet.seeds(),
                "--machine=machine-" + machine,
                "--role=" + fleet.role(machine),
                "--loops=" + (stores() ? fleet.loops : 1),
                "--memory=" + fleet.memory,
                "--end-with=" + ProcessHandle.current().pid()));
        fleet.settings.entrySet().forEach(setting -> arguments.add("--set=" + setting));
        return fleet.start(machine, arguments);
    }
}
