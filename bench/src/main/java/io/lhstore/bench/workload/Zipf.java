package io.lhstore.bench.workload;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/**
 * Draws from 0 (the most frequent) to {@code count - 1}, in constant time and memory. The library's ranks are ints. Those
 * beyond them are the <em>tail</em>, where sums and integrals no longer differ.
 */
final class Zipf {
    private static final int SUMMED_RANKS = 1000;

    private final SharedStateDiscreteSampler prototype;
    private final long count;
    private final double power;
    private final double tailShare;

    /** @param skew below 1 */
    Zipf(long count, double skew) {
        int head = (int) Math.min(count, Integer.MAX_VALUE);
        prototype = RejectionInversionZipfSampler.of(new SplittableRandom(0)::nextLong, head, skew);
        this.count = count;
        power = 1 - skew;
        double summed = IntStream.rangeClosed(1, SUMMED_RANKS)
                .mapToDouble(rank -> Math.pow(rank, -skew))
                .sum();
        tailShare = (integral(count) - integral(head)) / (summed + integral(count) - integral(SUMMED_RANKS));
    }

    long draw(SplittableRandom random) {
        if (tailShare > 0 && random.nextDouble() < tailShare) {
            double weight = random.nextDouble(integral(Integer.MAX_VALUE), integral(count));
            return Math.min(count, Math.round(Math.pow(power * weight, 1 / power))) - 1;
        }
        return prototype.withUniformRandomProvider(random::nextLong).sample() - 1L;
    }

    private double integral(long rank) {
        return Math.pow(rank + 0.5, power) / power;
    }
}
