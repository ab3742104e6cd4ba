package io.lhstore.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class WritesTest {
    @Test
    void aRowThatALargeTransactionMightDeleteTakesNoValue() {
        Writes writes = new Writes();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> writes.put(key("ff6c687072696dff0102030405060708"), ByteString.EMPTY));
        writes.put(key("ff6c687072696dff01"), ByteString.EMPTY);
        assertThat(writes.view()).hasSize(1);
    }

    private static ByteString key(String hexRow) {
        return Keys.encode(HexFormat.of().parseHex(hexRow), new byte[0]);
    }
}
