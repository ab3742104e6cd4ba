package io.lhstore.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoverageTest {
    @Test
    void theSpaceIsCoveredByItsLastBucketAndNotBefore() {
        for (int seed = 0; seed < 100; seed++) {
            List<Range> buckets = new ArrayList<>(
                    IntStream.range(0, 16).mapToObj(i -> Range.of(i, 4)).toList());
            Collections.shuffle(buckets, new Random(seed));
            Coverage coverage = new Coverage();
            for (Range bucket : buckets) {
                assertThat(coverage.covers(bucket)).isFalse();
                assertThat(coverage.covers(Range.ALL)).isFalse();
                coverage.add(bucket);
                coverage.addEncoded(coverage.encode());
            }
            assertThat(coverage.encode()).containsExactly(0L, -1L);
        }
    }

    @Test
    void aParentSwallowsItsHalves() {
        Coverage coverage = new Coverage();
        coverage.add(Range.of(3, 2));
        coverage.add(Range.of(1, 1));
        coverage.add(Range.of(1, 3));

        assertThat(coverage.encode()).containsExactly(Long.MIN_VALUE, -1L);
    }
}
