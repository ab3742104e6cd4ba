package io.lhstore.lab.fleet;

import io.lhstore.bench.load.Tally;
import io.lhstore.lab.score.Scorecard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import picocli.CommandLine.Command;

/** {@code bin/lab beside-floor}. */
@Command(
        name = "beside-floor",
        showDefaultValues = true,
        sortOptions = false,
        description = "Runs a crawl in turn with a bare program that has its legs and syncs, and shows where the time"
                + " goes. Each has three turns, and three more with one machine paused for 40 ms in 100."
                + " It runs on one machine or on many, with no TLS.")
public final class BesideFloor extends FleetCommand {
    private static final double TIMES_THE_FLOOR = 1.5;
    private static final int ROUNDS = 3;

    @Override
    void check() {}

    @Override
    void serve(Server server, Notes notes) throws Exception {
        server.takeTurns(notes);
    }

    @Override
    void work(Workers workers) throws Exception {
        workers.audit(workers.takeTurns());
    }

    @Override
    void conduct(Conductor conductor, ExecutorService beside) throws Exception {
        judge(conductor.callTurns(turns(), notBefore), conductor.score);
        conductor.audit(0);
    }

    @Override
    List<Turn> usualTurns() {
        List<Turn> usual = new ArrayList<>();
        for (int round = 0; round < 2 * ROUNDS; round++) {
            usual.add(new Turn(Turn.Who.FLOOR, load.rate, round >= ROUNDS, 0));
            usual.add(new Turn(Turn.Who.STORE, load.rate, round >= ROUNDS, 0));
        }
        return usual;
    }

    static void judge(List<Outcome> outcomes, Scorecard score) {
        for (Outcome outcome : outcomes) {
            Turn turn = outcome.turn();
            if (turn.who() == Turn.Who.STORE) {
                Tally all = outcome.all().total();
                score.atLeast(turn + ": commits a second", outcome.all().perSecond(), Judge.KEPT_UP * turn.rate());
                score.none(turn + ": failed or dropped", all.failed() + all.dropped());
                for (int percentile : List.of(50, 99)) {
                    Outcome.floorMillis(outcomes, turn, percentile)
                            .ifPresent(floor -> score.atMost(
                                    "%s: p%d, as a multiple of the floor's %.1f ms".formatted(turn, percentile, floor),
                                    all.millisAt(percentile) / floor,
                                    TIMES_THE_FLOOR));
                }
            }
        }
    }
}
