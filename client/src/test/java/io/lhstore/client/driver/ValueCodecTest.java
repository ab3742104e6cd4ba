package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Limits;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueCodecTest {
    @Test
    void everyValueComesBackAndGrowsByAtMostOneByte() {
        Random random = new Random(1);
        for (int size : new int[] {0, 1, 255, 256, 257, 2500, 65_536, Limits.VALUE_BYTES}) {
            for (int noise : new int[] {0, size / 2, size}) {
                byte[] value = new byte[size];
                for (int i = 0; i < noise; i++) {
                    value[i] = (byte) random.nextInt();
                }
                ByteString packed = ValueCodec.pack(ByteString.copyFrom(value));
                assertThat(ValueCodec.unpack(packed)).isEqualTo(value);
                assertThat(packed.size()).isLessThanOrEqualTo(size >= 2500 && noise < size ? size * 6 / 10 : size + 1);
            }
        }
    }

    @Test
    void anUnknownFormIsRefused() {
        assertThatThrownBy(() -> ValueCodec.unpack(ByteString.copyFromUtf8("raw bytes")))
                .hasMessageContaining("does not know");
    }
}
