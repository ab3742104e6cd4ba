package io.lhstore.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ZipfTest {
    @Test
    void ranksOnBothSidesOfTheLargestIntGetTheirShares() {
        long count = 1_000_000_000_000L;
        var zipf = new Zipf(count, 0.6);
        var random = new SplittableRandom(1);
        long[] drawn =
                LongStream.generate(() -> zipf.draw(random)).limit(400_000).toArray();

        for (long rank = 10_000_000; rank <= count; rank *= 10) {
            long limit = rank;
            double share =
                    (double) Arrays.stream(drawn).filter(id -> id < limit).count() / drawn.length;
            assertThat(share).isCloseTo(Math.pow((double) rank / count, 0.4), withinPercentage(5));
        }
    }
}
