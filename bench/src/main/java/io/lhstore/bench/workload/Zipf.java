package io.lhstore.bench.workload;

import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Draws from 0 (the most frequent) to {@code count - 1}, in constant time and memory. */
final class Zipf {
    private final SharedStateDiscreteSampler prototype;

    Zipf(int count, double skew) {
        prototype = RejectionInversionZipfSampler.of(new SplittableRandom(0)::nextLong, count, skew);
    }

    int draw(SplittableRandom random) {
        return prototype.withUniformRandomProvider(random::nextLong).sample() - 1;
    }
}
