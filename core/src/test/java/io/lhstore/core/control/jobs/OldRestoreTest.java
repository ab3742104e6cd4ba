package io.lhstore.core.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.Table;
import io.lhstore.protocol.wire.Table.RestoreMark;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OldRestoreTest {
    @ParameterizedTest
    @CsvSource({
        "DONE, OPENING, false, true",
        "DONE, OPENING, true, false",
        "FAILED, OPENING, false, true",
        "FAILED, UNDOING, false, false",
        "ABANDONED, UNDOING, false, false"
    })
    void aMarkMeansNothingOnlyAfterAWholeRestoreByALaterRelease(
            ClusterJob.State state, RestorePlan.Phase phase, boolean refill, boolean absent) {
        Table.Builder table = Table.newBuilder().setVersion(1);
        var plan = table.addJobsBuilder()
                .setState(state)
                .getRestoreBuilder()
                .setUrl("file:///backup")
                .setPhase(phase);
        if (refill) {
            plan.addRangesBuilder();
        }
        Layout layout = new Layout();
        layout.apply(table.build());
        AtomicBoolean asked = new AtomicBoolean();
        OldRestore old = new OldRestore(layout, _ -> asked.set(true));

        old.tick(0);

        assertThat(old.mark() == RestoreMark.ABSENT).isEqualTo(absent);
        assertThat(asked.get()).isEqualTo(!absent);
    }
}
