package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Generation;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.StrandedTransaction;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.Table;
import org.junit.jupiter.api.Test;

class RecoveryPlansTest {
    private static final StrandedTransaction DECIDED = StrandedTransaction.newBuilder()
            .setStart(1)
            .setCommit(2)
            .setDecided(true)
            .build();
    private static final SweepTask STOPPED =
            SweepTask.newBuilder().setName("rule").build();

    @Test
    void aPlanTakesOverWhatAnUnfinishedOneHasDecided() {
        RecoveryPlan next = after(Stage.SETTLING);
        assertThat(next.getTransactionsList()).containsExactly(DECIDED);
        assertThat(next.getStoppedList()).containsExactly(STOPPED);
        assertThat(next.getHold()).isEqualTo("recovery");
    }

    @Test
    void ofAFinishedOneItKeepsOnlyTheReport() {
        RecoveryPlan next = after(Stage.DONE);
        assertThat(next.getTransactionsList()).isEmpty();
        assertThat(next.getEarlier(0).getTransactionsList()).contains(DECIDED);
    }

    private static RecoveryPlan after(Stage stage) {
        RecoveryPlan.Builder last = RecoveryPlan.newBuilder()
                .setLineage(Lineage.newBuilder()
                        .addGenerations(Generation.newBuilder().setId(7)))
                .setStage(stage)
                .setHold("recovery")
                .addStopped(STOPPED)
                .addTransactions(DECIDED)
                .addTransactions(StrandedTransaction.newBuilder().setStart(3));
        Layout layout = new Layout();
        layout.apply(Table.newBuilder().setVersion(1).setRecovery(last).build());
        return RecoveryPlans.succeed(layout, RecoveryPlan.getDefaultInstance());
    }
}
