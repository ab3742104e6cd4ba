package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Script.Sent;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OracleTest {
    private final Script script = new Script();

    @Test
    void aRequestNeverJoinsABatchInFlight() {
        CompletableFuture<Long> first = script.engine.timestamp();
        CompletableFuture<Long> second = script.engine.timestamp();
        Sent batch = script.expectOne("2 timestamps 2");
        CompletableFuture<Long> late = script.engine.timestamp();
        long issued = script.issue(batch);
        assertThat(first).isCompletedWithValue(issued);
        assertThat(second).isCompletedWithValue(issued + 1);
        assertThat(late).isNotDone();
        assertThat(script.issueTimestamps()).isEqualTo(late.join());
    }

    @Test
    void anOpenSnapshotIsReportedUntilItCloses() {
        Txn snapshot = script.engine.begin();
        var unused = snapshot.start();
        long start = script.issueTimestamps();
        for (int i = 0; i < 10; i++) {
            script.pass(i == 0 ? 200 : 2000);
            Sent report = script.expectOne("2 timestamps 1");
            assertThat(report.request().getTimestamps().getOldestOpen()).isEqualTo(start);
            script.issue(report);
        }
        snapshot.close();
        script.pass(10_000);
        script.expect();
    }

    @Test
    void aSnapshotInTheFutureIsRefused() {
        CompletableFuture<Txn> future = script.engine.snapshotAt(102);
        assertThat(script.issueTimestamps()).isEqualTo(101);
        assertThat(failureOf(future)).isInstanceOf(IllegalArgumentException.class);
        CompletableFuture<Txn> present = script.engine.snapshotAt(102);
        script.issueTimestamps();
        Sent report = script.expectOne("2 timestamps 1");
        assertThat(report.request().getTimestamps().getOldestOpen()).isEqualTo(102);
        assertThat(present).isNotDone();
        script.issue(report);
        assertThat(present.join().start()).isCompletedWithValue(102L);
    }

    @Test
    void everyWaiterKeepsItsOwnDeadlineWhileTheOracleIsAway() {
        for (int i = 0; i < 10; i++) {
            var unused = script.engine.timestamp();
            script.pass(1000);
        }
        CompletableFuture<Long> last = script.engine.timestamp();
        script.pass(29_900);
        assertThat(last).isNotDone();
        script.pass(200);
        assertThat(last).isCompletedExceptionally();
    }
}
