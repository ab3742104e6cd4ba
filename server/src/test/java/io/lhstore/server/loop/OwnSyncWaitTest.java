package io.lhstore.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnSyncWaitTest {
    private long now;
    private final OwnSyncWait wait = new OwnSyncWait(() -> now);

    @Test
    void anotherLeadersEntryEndsTheWaitForIt() {
        assertThat(wait.untilSync(true)).isEqualTo(OwnSyncWait.NANOS);
        now += 1000;
        assertThat(wait.untilSync(true)).isEqualTo(OwnSyncWait.NANOS - 1000);
        assertThat(wait.untilSync(false)).isZero();
    }

    @Test
    void itEndsByItselfAndBeginsAgainForTheNextEntry() {
        now += wait.untilSync(true);
        assertThat(wait.untilSync(true)).isZero();
        assertThat(wait.untilSync(true)).isEqualTo(OwnSyncWait.NANOS);
    }
}
