package io.lhstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Loops;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopsTest {
    @Test
    void anAddressNamesItsProcessAndItsLoop() {
        for (String process : List.of("db1:7400", "[::1]:7", "10.0.0.1:74")) {
            for (int loop = 0; loop < Loops.MOST; loop++) {
                assertThat(Loops.process(Loops.address(process, loop))).isEqualTo(process);
                assertThat(Loops.index(Loops.address(process, loop))).isEqualTo(loop);
            }
        }
    }

    @Test
    void anyOtherTextIsLeftAsItIs() {
        for (String text : List.of("", "7", "/", "/7", "a/", "a/0", "a/-1", "a/99999999999")) {
            assertThat(Loops.index(text)).isZero();
            assertThat(Loops.process(text)).isEqualTo(text);
        }
    }
}
