package io.lhstore.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LedgerTest {
    @Test
    void itRecordsTheHighestIds() {
        Ledger ledger = new Ledger();
        long id = (1L << Ledger.ID_BITS) - 9;
        ledger.record(id, 0);
        ledger.record(id, 1);
        long[] heads = ledger.checkChains(true, Long::toString, new Checks());
        assertThat(heads).hasSize(1);
        assertThat(Ledger.head(heads[0])).isEqualTo(new Ledger.Head(id, 2));
    }
}
