package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.ImportHolds;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order may arrive after its command has been killed, and the operator has let programs write again. */
@NullMarked
class LateSweepOrderTest extends SweepScript {
    private static final List<String> EARLIER = keys("site-earlier", 10);
    private static final List<String> LATER = keys("site-later", 10);

    @Test
    void aDeletionTakesNothingThatWasWrittenAfterItWasOrdered() {
        start(3, 2);
        arriveLate(task(Action.DELETE));
        assertThat(values(EARLIER)).containsOnly(ABSENT);
        assertThat(values(LATER)).containsOnly("precious");
    }

    @Test
    void norDoesARewind() {
        start(3, 2);
        store("good", EARLIER);
        store("good", LATER.subList(0, 5));
        arriveLate(task(Action.REWIND).setTo(timestamp()));
        assertThat(values(EARLIER)).containsOnly("good");
        assertThat(values(LATER)).containsOnly("precious");
    }

    @Test
    void anOrderFromTheFutureTakesNothingThatIsWrittenAfterItBegan() {
        start(3, 2);
        store("bad", EARLIER);
        Hold<Request> starts = holdStarts();
        ClusterJob job = submit(task(Action.DELETE), Long.MAX_VALUE);
        reach(job, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        store("precious", LATER);
        starts.release();
        end(job);
        assertThat(values(EARLIER)).containsOnly(ABSENT);
        assertThat(values(LATER)).containsOnly("precious");
    }

    @Test
    void aDeletionIsRefusedIfAnImportHasBegunMeanwhile() {
        start(3, 2);
        store("kept", EARLIER);
        long ordered = timestamp();
        holdForImport(timestamp(), 20_000);

        assertThatThrownBy(() -> submit(task(Action.DELETE), ordered)).hasStackTraceContaining("nothing was deleted");
        assertThat(values(EARLIER)).containsOnly("kept");

        // The import has died.
        seconds(25);
        assertThat(order(deletion())).hasSize(1).allSatisfy(this::end);
        assertThat(values(EARLIER)).containsOnly(ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatAWholeImportHasOvertakenDoesNotBegin(boolean withNewLeader) {
        start(3, 2);
        JobOrder.Builder late = deletion();
        importWhole();
        if (withNewLeader) {
            changeLeader();
        }

        assertThat(order(late)).isEmpty();

        assertThat(order(deletion())).hasSize(1).allSatisfy(this::end);
        assertThat(values(LATER)).containsOnly(ABSENT);
    }

    @Test
    void norDoesThatOfAnEarlierRelease() {
        start(3, 2);
        JobOrder.Builder late = deletion().clearMadeAfter();
        importWhole();

        assertThatThrownBy(() -> order(late)).hasStackTraceContaining("only just ended");

        seconds(1);
        assertThat(order(deletion().clearMadeAfter())).hasSize(1).allSatisfy(this::end);
        assertThat(values(LATER)).containsOnly(ABSENT);
    }

    @Test
    void norDoesThatOfAnEarlierReleaseAMinuteLater() {
        assertSparesNoImportedKey(() -> seconds(61));
    }

    @Test
    void norDoesThatOfAnEarlierReleaseUnderANewLeader() {
        assertSparesNoImportedKey(this::changeLeader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatWasOrderedInTheMiddleOfAnImportThatDied(boolean withNewLeader) {
        start(3, 2);
        holdForImport(timestamp(), 20_000);
        JobOrder.Builder late = deletion().clearMadeAfter();
        store("imported", LATER);
        if (withNewLeader) {
            changeLeader();
        }
        seconds(90);

        assertIsRefusedUntilRepeated(late);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierReleasesDeletionOutlastsAChangeOfLeader(boolean afterAnImport) {
        start(3, 2);
        if (afterAnImport) {
            importWhole();
            seconds(1);
        }
        store("bad", EARLIER);
        JobOrder.Builder late = deletion().clearMadeAfter();
        changeLeader();

        assertThat(order(late)).hasSize(1).allSatisfy(this::end);
        assertThat(values(EARLIER)).containsOnly(ABSENT);
    }

    private void assertSparesNoImportedKey(Runnable delay) {
        start(3, 2);
        JobOrder.Builder late = deletion().clearMadeAfter();
        importWhole();
        delay.run();

        assertIsRefusedUntilRepeated(late);
    }

    private void assertIsRefusedUntilRepeated(JobOrder.Builder late) {
        assertThatThrownBy(() -> order(late)).hasStackTraceContaining("nothing was deleted");
        assertThat(order(JobOrder.newBuilder())).isEmpty();
        assertThat(values(LATER)).containsOnly("imported");

        assertThat(order(deletion().clearMadeAfter())).hasSize(1).allSatisfy(this::end);
        assertThat(values(LATER)).containsOnly(ABSENT);
    }

    private void changeLeader() {
        Host former = leader(Groups.CONTROL);
        former.crash();
        seconds(10);
        former.start();
    }

    private void importWhole() {
        holdForImport(timestamp(), 600_000);
        store("imported", LATER);
        holdForImport(0, 0);
    }

    private void holdForImport(long timestamp, long millis) {
        HoldOrder.Builder hold = HoldOrder.newBuilder()
                .setName(ImportHolds.prefix(TableIds.DEFAULT) + "1")
                .setTimestamp(timestamp)
                .setDeletionsOnly(true)
                .setMillis(millis);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(hold)));
    }

    /** As a client makes it. */
    private JobOrder.Builder deletion() {
        Request.FetchTable.Builder fetch = Request.FetchTable.newBuilder().setConfirmed(true);
        return JobOrder.newBuilder()
                .setMadeAfter(send(Request.newBuilder().setFetchTable(fetch))
                        .getTable()
                        .getVersion())
                .setSubmit(ClusterJob.newBuilder()
                        .setSweep(SweepPlan.newBuilder()
                                .setTask(task(Action.DELETE))
                                .setWrittenBefore(timestamp())));
    }

    private void arriveLate(SweepTask.Builder task) {
        store("bad", EARLIER);
        long ordered = timestamp();
        store("precious", LATER);
        // Longer than a lease.
        seconds(10);
        end(submit(task, ordered));
    }

    private ClusterJob submit(SweepTask.Builder task, long ordered) {
        return submit(ClusterJob.newBuilder()
                .setSweep(SweepPlan.newBuilder().setTask(task).setWrittenBefore(ordered)));
    }
}
