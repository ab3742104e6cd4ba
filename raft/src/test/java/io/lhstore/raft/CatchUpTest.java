package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The least rate here is a tenth of an entry for each heartbeat. */
class CatchUpTest {
    private static final int ENTRY_BYTES = 1000;
    private static final Tuning TUNING = new Tuning(100, 700, 1 << 20, () -> ENTRY_BYTES);

    private final CatchUp catchUp = new CatchUp();

    /** As the oracle's are, which proposes in the tick of its heartbeat. */
    @Test
    void aFollowerGainsOnProposalsThatComeJustBeforeEachBeat() {
        int sent = 0;
        for (int i = 0; i < 10; i++) {
            catchUp.proposed(ENTRY_BYTES);
            beat();
            for (; catchUp.allowedBytes() > 0; sent++) {
                catchUp.sent(ENTRY_BYTES);
            }
        }
        assertThat(sent).isBetween(20, 30);
    }

    @Test
    void aLongAbsenceSavesNothingUp() {
        for (int i = 0; i < 100; i++) {
            catchUp.proposed(ENTRY_BYTES);
            beat();
        }
        assertThat(catchUp.allowedBytes()).isLessThan(3 * ENTRY_BYTES);
    }

    private void beat() {
        catchUp.beat(true, 0, 100 * ENTRY_BYTES, 1, 1, TUNING);
    }
}
