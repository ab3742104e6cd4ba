package io.lhstore.core.control.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.oracle.Pins;
import io.lhstore.protocol.wire.HoldOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldsTest {
    private static final long HOUR = 3600_000;
    private static final long NOON = 500_000 * HOUR;

    private final Holds holds = new Holds(List.of(), () -> 0);

    HoldsTest() {
        holds.grant(
                HoldOrder.newBuilder()
                        .setName("audit")
                        .setTimestamp(7)
                        .setMillis(HOUR)
                        .build(),
                0,
                NOON);
    }

    @Test
    void aHoldLastsItsTimeWhereverTheClockJumps() {
        holds.expire(10_000, NOON + 24 * HOUR);
        assertThat(holds.all().getFirst().getUntilMillis()).isEqualTo(NOON + 25 * HOUR - 10_000);
        holds.expire(HOUR - 1, NOON - HOUR);
        assertThat(Pins.oldest(holds.all(), List.of())).isEqualTo(7);
        holds.expire(HOUR, NOON - HOUR);
        assertThat(holds.all()).isEmpty();
    }

    @Test
    void aNewLeaderGoesOnWithWhatIsLeftWhateverItsClockSays() {
        holds.expire(HOUR / 2, NOON + HOUR / 2);
        Holds next = new Holds(holds.all(), () -> 0);
        next.expire(5, NOON + 24 * HOUR);
        next.expire(HOUR / 2, NOON + 24 * HOUR);
        assertThat(next.all()).hasSize(1);
        next.expire(HOUR / 2 + 5, NOON + 24 * HOUR);
        assertThat(next.all()).isEmpty();
    }
}
