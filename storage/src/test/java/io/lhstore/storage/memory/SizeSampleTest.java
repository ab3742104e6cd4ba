package io.lhstore.storage.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SizeSampleTest {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);
    private static final int KEYS = 1_000_000;
    private static final long SMALL_MEMORY = 32 << 20;

    @Test
    void manyBucketsAndKeysTakeOnlyAShareOfTheMemoryEvenOfANodeThatHadMore() {
        SizeSample small = filled(SMALL_MEMORY);
        assertThat(small.save()).hasSizeLessThan(2 << 20);
        assertThat(small.total()).isCloseTo(100L * KEYS, withinPercentage(2));

        byte[] saved = filled(2L << 30).save();
        assertThat(saved).hasSizeGreaterThan(8 << 20);
        SizeSample shrunk = new SizeSample(ByteBuffer.wrap(saved), NOTHING, SMALL_MEMORY);
        fill(shrunk, 100);
        assertThat(shrunk.save()).hasSizeLessThan(2 << 20);
        assertThat(shrunk.total()).isCloseTo(100L * KEYS, withinPercentage(2));
    }

    private static SizeSample filled(long memoryBytes) {
        SizeSample sample = new SizeSample(NOTHING, NOTHING, memoryBytes);
        List<Range> buckets = LongStream.range(0, 8192)
                .mapToObj(i -> new Range(i << 51, (i << 51) + (1L << 51) - 1))
                .toList();
        var _ = sample.sizes(buckets);
        fill(sample, KEYS);
        return sample;
    }

    private static void fill(SizeSample sample, int keys) {
        for (int i = 0; i < keys; i++) {
            sample.record(new FlatKey(Keys.encode(("row" + i).getBytes(UTF_8), new byte[0])), 100);
        }
    }
}
