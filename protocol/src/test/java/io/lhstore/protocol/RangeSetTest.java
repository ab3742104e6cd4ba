package io.lhstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RangeSetTest {
    private static final int LEVEL = 5;

    @Test
    void coversExactlyTheBucketsThatWereAddedInAnyOrderAndAtAnyLevel() {
        Random random = new Random(1);
        for (int run = 0; run < 200; run++) {
            RangeSet set = new RangeSet();
            BitSet added = new BitSet();
            while (added.cardinality() < 1 << LEVEL) {
                assertThat(set.covers(Range.ALL)).isFalse();
                int level = random.nextInt(2, LEVEL + 1);
                Range range = Range.of(random.nextInt(1 << level), level);
                set.add(range);
                for (int bucket = 0; bucket < 1 << LEVEL; bucket++) {
                    added.set(bucket, added.get(bucket) || range.overlaps(Range.of(bucket, LEVEL)));
                    assertThat(set.covers(Range.of(bucket, LEVEL))).isEqualTo(added.get(bucket));
                }
            }
            assertThat(set.ranges()).containsExactly(Range.ALL);
        }
    }
}
