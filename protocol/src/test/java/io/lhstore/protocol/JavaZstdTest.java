package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JavaZstdTest {
    private final Random random = new Random(1);
    private final byte[] page = random.ints(5000, 0, 500)
            .mapToObj(i -> "<p>" + i)
            .collect(joining())
            .getBytes(UTF_8);
    private final byte[] frame = Zstd.compress(page);
    private final JavaZstd zstd = new JavaZstd();

    @Test
    void aFrameThatIsTooLargeOrNotWholeIsRefused() {
        ByteString sound = ByteString.copyFrom(frame);
        assertThat(zstd.expand(sound, page.length - 1)).isNull();
        assertThat(zstd.expand(sound.concat(sound), 2 * page.length)).isNull();
        for (int length = 0; length < frame.length; length += 1 + length / 16) {
            assertThat(zstd.expand(sound.substring(0, length), page.length)).isNull();
        }
        assertThat(zstd.expand(sound, page.length)).isEqualTo(page);
    }

    @Test
    void aFrameIsWrittenOnlyIfItFits() {
        assertThat(zstd.compress(ByteString.copyFrom(page), 3, ByteBuffer.allocate(100)))
                .isFalse();
        ByteBuffer into = ByteBuffer.allocate(page.length);
        assertThat(zstd.compress(ByteString.copyFrom(page), 3, into)).isTrue();
        assertThat(Zstd.decompress(Arrays.copyOf(into.array(), into.position()), page.length))
                .isEqualTo(page);
    }

    @Test
    void aGarbledFrameHarmsNoLaterOne() {
        for (int round = 0; round < 2000; round++) {
            byte[] garbled = frame.clone();
            garbled[random.nextInt(1 + random.nextInt(frame.length))] = (byte) random.nextInt();
            zstd.expand(ByteString.copyFrom(garbled), page.length);
            assertThat(Arrays.equals(zstd.expand(ByteString.copyFrom(frame), page.length), page))
                    .isTrue();
        }
    }
}
