package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.StandbyPlan;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandbySnapshotsTest {
    private final StandbyPlan.Builder plan = StandbyPlan.newBuilder().setOldest(10);

    @Test
    void aFullListKeepsThoseInUse() {
        LongStream.rangeClosed(1, StandbySnapshots.MOST + 2).forEach(round -> copy(10 * round, 0));

        assertThat(plan.getListedList()).hasSize(StandbySnapshots.MOST);
        assertThat(shown()).containsExactly(20L, 40L, 50L);
        assertThat(StandbySnapshots.lack(plan.build(), 30)).endsWith("Use 20 or 40");
        assertThat(StandbySnapshots.lack(plan.build(), 10)).endsWith("Use 20");
    }

    @Test
    void thoseThatWereCleanedUpAreForgotten() {
        copy(10, 0);
        copy(20, 0);
        copy(30, 20);

        assertThat(shown()).containsExactly(20L, 30L);
    }

    @Test
    void thoseFromBeforeAnUpgradeStayReadable() {
        plan.addGapsBuilder().setFrom(12).setTo(19);
        copy(20, 0);
        copy(30, 0);

        assertThat(shown()).containsExactly(10L, 11L, 19L, 20L, 30L);
    }

    private void copy(long snapshot, long keptFrom) {
        plan.getWholeBuilder().setTimestamp(snapshot);
        StandbySnapshots.addWhole(plan, keptFrom, any -> any == 20);
    }

    private LongStream shown() {
        return LongStream.rangeClosed(1, 50).filter(any -> StandbySnapshots.has(plan.build(), any));
    }

    @Test
    void aHeldSnapshotFromBeforeTheListIsKeptToo() {
        StandbyPlan.Builder plan = StandbyPlan.newBuilder().setOldest(5);
        plan.getWholeBuilder().setTimestamp(20);
        StandbySnapshots.addWhole(plan, 0, any -> false);
        List<NamedHold> holds = Stream.of(20, 3, 10)
                .map(timestamp -> NamedHold.newBuilder().setTimestamp(timestamp).build())
                .toList();

        assertThat(StandbySnapshots.held(plan.build(), holds)).containsExactly(10L, 20L);
    }
}
