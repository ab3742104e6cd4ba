package io.lhstore.lab.fleet;

import io.lhstore.lab.floor.Floor;
import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The part of a machine that runs a node, and gives it the faults that are meant for it. */
final class Server {
    /** The others must still be able to read that the run has ended. */
    private static final Duration LINGER = Duration.ofSeconds(5);

    private static final Duration TIME_TO_REFUSE = Duration.ofSeconds(10);

    private final Fleet fleet;
    private final int machine;
    private final Floor floor;
    private final Path data;
    private final Scorecard score;
    private Process node;

    /** Starts the node. */
    Server(Fleet fleet, int machine, Floor floor, Path data, Scorecard score) throws IOException, InterruptedException {
        this.fleet = fleet;
        this.machine = machine;
        this.floor = floor;
        this.data = data;
        this.score = score;
        node = start();
        if (node.waitFor(TIME_TO_REFUSE)) {
            throw new IllegalStateException(
                    "the node of machine " + machine + " did not start: see its file in --logs");
        }
    }

    void takeTurns(Notes notes) throws IOException, InterruptedException {
        Rota rota = notes.await(Notes.ROTA);
        notes.post(Notes.TURNS, machine, rota.follow((turn, counted) -> {
            floor.gap(Duration.ofMillis(turn.gapMillis()));
            if (!turn.paused() || machine != fleet.victim()) {
                return watch(counted);
            }
            CompletableFuture<Void> pauses = turn.who() == Turn.Who.FLOOR
                    ? floor.stutter(Stutter.PAUSE, Stutter.PERIOD)
                    : CompletableFuture.runAsync(
                            () -> Stutter.afflict(node.toHandle(), Stutter.PAUSE, Rota.WARM_UP + rota.seconds()),
                            Thread::startVirtualThread);
            Stretch seen = watch(counted);
            pauses.cancel(false);
            return seen;
        }));
    }

    void endure(Notes notes, Ordeal ordeal) throws IOException, InterruptedException {
        Timetable times = notes.await(Notes.TIMETABLE);
        notes.post(Notes.CALM, machine, watch(times.calm()));
        if (ordeal.faults && notes.await(Notes.ORACLE_LEADER).equals(fleet.address(machine))) {
            times.await(times.oracleDies());
            node.destroyForcibly().waitFor();
            score.note("killed the oracle's leader, " + fleet.address(machine));
            times.await(times.oracleDies() + 2);
            node = start();
        }
        if (ordeal.faults && machine == fleet.victim()) {
            times.await(times.machineIsLost());
            // A machine that is lost closes no connection, as a killed process would.
            new ProcessBuilder("sh", "-c", "kill -STOP " + node.pid()).start().waitFor();
            score.note("silenced " + fleet.address(machine) + " for good");
        }
    }

    void linger(Notes notes) throws IOException, InterruptedException {
        notes.await(Notes.END);
        Thread.sleep(LINGER);
    }

    private Stretch watch(Window window) throws IOException, InterruptedException {
        var watcher = new Usage.Watcher(
                fleet.host(machine),
                Map.of(
                        fleet.kind(machine) + " nodes",
                        node.toHandle(),
                        "the lab beside the nodes",
                        ProcessHandle.current()),
                NodeMetrics.at(fleet.address(machine)));
        return new Stretch(machine, watcher.during(window), null);
    }

    private Process start() throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                "--data=" + data,
                "--listen=" + fleet.listenAddress(machine),
                "--advertise=" + fleet.address(machine),
                "--insecure",
                "--join=" + fleet.seeds(),
                "--machine=machine-" + machine,
                "--role=" + fleet.role(machine),
                "--loops=" + (machine >= fleet.firstServer() ? fleet.loops : 1),
                "--memory=" + fleet.memory,
                "--end-with=" + ProcessHandle.current().pid()));
        fleet.settings.entrySet().forEach(setting -> arguments.add("--set=" + setting));
        return fleet.start(machine, arguments);
    }
}
