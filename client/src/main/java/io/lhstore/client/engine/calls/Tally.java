package io.lhstore.client.engine.calls;

import io.lhstore.client.Statistics;

/** The running counts behind {@link Statistics}. */
public final class Tally {
    long requests;
    long frames;
    long forwardsOne;
    long forwardsTwo;
    int maxForwards;
    long refusedThird;
    long adjustments;
    long retries;
    public long conflicts;
    public long turns;
    public long queuedMillis;
    public long delayedMillis;
    public int threads = 1;

    public Statistics statistics(int image, long allowanceMillis) {
        return new Statistics(
                image,
                requests,
                frames,
                forwardsOne,
                forwardsTwo,
                maxForwards,
                refusedThird,
                adjustments,
                retries,
                conflicts,
                turns,
                queuedMillis,
                delayedMillis,
                allowanceMillis,
                threads);
    }
}
