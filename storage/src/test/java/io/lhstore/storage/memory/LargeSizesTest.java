package io.lhstore.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Range;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LargeSizesTest {
    @Test
    void sumsRangesOfEveryWidth() {
        SplittableRandom random = new SplittableRandom(1);
        // The shift crowds them at both ends of the positions.
        long[] entries = random.longs(2000)
                .map(bits -> (bits >> random.nextInt(32) & -1L << 32) | random.nextInt(1, 1 << 20))
                .toArray();
        LargeSizes sizes = new LargeSizes(entries.clone());
        for (int i = 0; i < entries.length; i++) {
            long width = -1L >>> (i % 33);
            Range range = new Range(entries[i] & ~width, entries[i] | width);
            assertThat(sizes.bytesIn(range))
                    .isEqualTo(Arrays.stream(entries)
                            .filter(range::contains)
                            .map(entry -> (int) entry)
                            .sum());
        }
    }
}
