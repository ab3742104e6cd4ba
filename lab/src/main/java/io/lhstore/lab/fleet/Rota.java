package io.lhstore.lab.fleet;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns that all machines take together, by the clock.
 *
 * @param beginMillis Unix time
 * @param seconds that count in each turn
 */
record Rota(long beginMillis, int seconds, List<Turn> turns) {
    /** A turn's first seconds don't count. */
    static final int WARM_UP = 4;

    private static final int DRAIN = 1;

    /** What one machine saw in each turn that was no rest. */
    record Seen(List<Stretch> stretches) {}

    interface Taker {
        /** Is called as the turn begins. */
        Stretch take(Turn turn, Window counted) throws IOException, InterruptedException;
    }

    Seen follow(Taker taker) throws IOException, InterruptedException {
        List<Stretch> stretches = new ArrayList<>();
        for (int index = 0; index < turns.size(); index++) {
            if (turns.get(index).who() != Turn.Who.REST) {
                Instant begin = begin(index);
                Thread.sleep(Duration.between(Instant.now(), begin));
                stretches.add(taker.take(turns.get(index), Window.of(begin.plusSeconds(WARM_UP), seconds)));
            }
        }
        return new Seen(stretches);
    }

    Instant begin(int index) {
        return Instant.ofEpochMilli(beginMillis).plusSeconds((long) index * (WARM_UP + seconds + DRAIN));
    }

    /** Each turn that was no rest, as all machines saw it. */
    List<Outcome> outcomes(List<Seen> machines) {
        List<Outcome> outcomes = new ArrayList<>();
        for (Turn turn : turns) {
            if (turn.who() != Turn.Who.REST) {
                int index = outcomes.size();
                outcomes.add(Outcome.of(
                        turn,
                        machines.stream().map(one -> one.stretches.get(index)).toList()));
            }
        }
        return outcomes;
    }
}
