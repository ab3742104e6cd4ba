package io.lhstore.client.engine;

import io.lhstore.client.Statistics;

/** The running counts behind {@link Statistics}. */
final class Tally {
    long requests;
    long frames;
    long forwardsOne;
    long forwardsTwo;
    int maxForwards;
    long refusedThird;
    long adjustments;
    long retries;
    long conflicts;
    long turns;
    long queuedMillis;
    long delayedMillis;
    int threads = 1;

    Statistics statistics(int image, long allowanceMillis) {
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
