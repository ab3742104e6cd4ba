package io.lhstore.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VigilTest {
    private long now;
    private long othersRun = 1000;
    private final Vigil vigil = new Vigil(() -> now, () -> now += othersRun);

    private long pollsAfterATurn() {
        long began = now;
        vigil.turnEnded();
        while (vigil.polls()) {
            assertThat(now - began).isLessThan(Vigil.COMMIT_NANOS);
        }
        return now - began;
    }

    private void logOwnEntry() {
        for (long wait = vigil.untilSync(true); wait > 0; wait = vigil.untilSync(true)) {
            now += wait;
        }
    }

    @Test
    void itPollsOnlyWhileACommitIsUnderWay() {
        vigil.untilSync(false);
        assertThat(pollsAfterATurn()).isZero();
        logOwnEntry();
        assertThat(pollsAfterATurn()).isEqualTo(Vigil.POLL_NANOS);
        now += Vigil.COMMIT_NANOS;
        assertThat(pollsAfterATurn()).isZero();
    }

    @Test
    void itLeavesACoreThatIsWantedAndLaterForgets() {
        othersRun = 1_000_000;
        logOwnEntry();
        pollsAfterATurn();
        othersRun = 1000;
        assertThat(vigil.untilSync(true)).isZero();
        assertThat(pollsAfterATurn()).isZero();
        now += 1_000_000_000;
        logOwnEntry();
        assertThat(pollsAfterATurn()).isEqualTo(Vigil.POLL_NANOS);
    }

    @Test
    void anotherLeadersEntryEndsTheWaitForIt() {
        assertThat(vigil.untilSync(true)).isEqualTo(Vigil.LINGER_NANOS);
        now += 1000;
        assertThat(vigil.untilSync(true)).isEqualTo(Vigil.LINGER_NANOS - 1000);
        assertThat(vigil.untilSync(false)).isZero();
    }
}
