package io.lhstore.bench.load;

import java.util.SplittableRandom;

/** What the generator times. It is called from many virtual threads at once, and fails by throwing. */
@FunctionalInterface
public interface Operation {
    /**
     * Runs one transaction to its end.
     *
     * @param sequence counts the arrivals of a run; it spreads them over clients
     * @param random belongs to this call, and follows from the run's seed
     * @return how many times the transaction had to be rerun
     */
    int run(long sequence, SplittableRandom random);
}
