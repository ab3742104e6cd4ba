package io.lhstore.lab.fleet;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code bin/lab full-load}. The floor has its turns while the clients sleep. */
@Command(
        name = "full-load",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Stale clients wake into a steady crawl, with splits under locks, dying workers, an oracle failover"
                        + " and a lost machine. It runs on one machine or on many, with no TLS.")
public final class FullLoad extends FleetCommand {
    @Mixin
    private Ordeal ordeal = new Ordeal();

    @Override
    void check() {
        ordeal.check();
        if (turns().stream().noneMatch(Turn.ofStore(load.rate)::hasFloorIn)) {
            throw new IllegalArgumentException("--turns must have floor:" + load.rate);
        }
    }

    /** Which gap is best depends on what a packet costs. */
    @Override
    List<Turn> usualTurns() {
        return IntStream.of(2, 0, 4, 2, 0, 4)
                .mapToObj(gap -> new Turn(Turn.Who.FLOOR, load.rate, false, gap))
                .toList();
    }

    @Override
    void serve(Server server, Notes notes) throws Exception {
        server.takeTurns(notes);
        server.endure(notes, ordeal);
    }

    @Override
    void work(Workers workers) throws Exception {
        workers.audit(workers.takeTurns() + workers.endure(ordeal));
    }

    @Override
    void conduct(Conductor conductor, ExecutorService beside) throws Exception {
        conductor.endure(ordeal, conductor.callTurns(turns(), notBefore), beside);
        conductor.audit(ordeal.faults ? 1 : 0);
    }
}
