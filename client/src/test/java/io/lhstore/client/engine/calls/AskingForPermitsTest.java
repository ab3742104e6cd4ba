package io.lhstore.client.engine.calls;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.key;
import static io.lhstore.client.engine.Script.writes;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Script;
import io.lhstore.client.engine.Txn;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AskingForPermitsTest {
    private Script script = new Script();

    @Test
    void aNewTransactionWaitsBeforeItTakesItsTimestamp() {
        leaderRations();
        var unused = script.engine.beginRerunnable().get(List.of(key("a")));
        script.pass(1500);
        grant(0);
        grant(1);
        script.expectOne("2 timestamps 1");
        assertThat(script.engine.statistics().delayedMillis()).isEqualTo(1500);
    }

    @Test
    void soDoesOneThatHasNamedNoKeyYet() {
        leaderRations();
        Txn txn = script.engine.begin();
        var unused = txn.start();
        grant(1);
        script.issueTimestamps();
        var unusedRead = txn.get(List.of(key("a")));
        script.expectOne("1 get a");
    }

    @Test
    void butNotIfMostTransactionsNeedNoneOfThoseNodes() {
        Table.Builder larger = script.table.toBuilder().setVersion(2);
        for (int id = 4; id <= 12; id++) {
            larger.addMembers(Member.newBuilder().setId(id).setAddress(String.valueOf(id)));
        }
        script.table = larger.build();
        script.pass(1000);
        leaderRations();
        var unused = script.engine.begin().start();
        script.expectOne("2 timestamps 1");
    }

    @Test
    void aSnapshotIsTakenAtOnce() {
        leaderRations();
        var unused = script.engine.snapshot().start();
        script.expectOne("2 timestamps 1");
    }

    @Test
    void oneThatHasWaitedToReadDoesNotWaitToLock() {
        leaderRations();
        Txn txn = script.engine.beginRerunnable();
        var read = txn.get(List.of(key("a")));
        grant(1);
        script.issueTimestamps();
        script.accept("1 get a");
        assertThat(read).isCompleted();
        var unused = txn.commit(writes("a"));
        script.expectPrewrites("1 prewrite a");
    }

    @Test
    void aBlindWriteWaitsToo() {
        leaderRations();
        var unused = script.engine.begin().commit(writes("a"));
        script.pass(499);
        script.expect("1 ask_permits");
    }

    @Test
    void aNodesWordIsForgotten() {
        leaderRations();
        script.pass(2500);
        var unused = script.engine.begin().get(List.of(key("a")));
        script.expectOne("2 timestamps 1");
    }

    @Test
    void aWaitEndsWithinTheTimeoutAndNamesTheNode() {
        script = new Script(new Options(1000, true, false, true, 4096));
        leaderRations();
        CompletableFuture<?> read = script.engine.begin().get(List.of(key("a")));
        script.pass(1000);
        assertThat(failureOf(read))
                .isInstanceOf(UnavailableException.class)
                .hasMessage("overloaded: 1 has no permits for so many new transactions");
        script.expect("1 ask_permits");
    }

    @Test
    void aNodeThatSaysItIsOverloadedIsGivenLongerToAnswer() {
        leaderRations();
        script.paused.add(1);
        var unused = script.engine.call(
                null,
                Calls.request(key("a"), 1)
                        .setGet(Request.Get.getDefaultInstance())
                        .build(),
                30_000);
        script.expectOne("1 get a");
        script.pass(1300);
        script.expect();
        script.pass(200);
        script.expectOne("2 get a");
    }

    @Test
    void closingEndsAWait() {
        leaderRations();
        CompletableFuture<?> read = script.engine.begin().get(List.of(key("a")));
        var unused = script.engine.close();
        script.pass(1);
        assertThat(failureOf(read)).hasMessage("the store is closed");
    }

    @Test
    void aBacklogAsksOnceAndIsLetOutOnlyAsPermitsCome() {
        leaderRations();
        for (int i = 0; i < 100; i++) {
            var unused = script.engine.beginRerunnable().get(List.of(key("a")));
        }
        grant(2);
        Script.Sent next = script.expect("2 timestamps 2", "1 ask_permits").get(1);
        script.answer(next, Response.newBuilder().setPermits(1000));
        script.expect("2 timestamps 6", "1 ask_permits");
    }

    @Test
    void aPermitServesOneTransactionAfterAnotherUntilItExpires() {
        leaderRations();
        List<Txn> three = List.of(script.engine.begin(), script.engine.begin(), script.engine.begin());
        for (Txn txn : three) {
            var unused = txn.get(List.of(key("a")));
        }
        grant(1);
        script.expect("2 timestamps 1", "1 ask_permits");
        three.get(0).close();
        script.expect("2 timestamps 1");
        script.pass(400);
        three.get(1).close();
        script.expect();
    }

    @Test
    void transactionsGoOnIfTheNodeDies() {
        leaderRations();
        var unused = script.engine.beginRerunnable().get(List.of(key("a")));
        script.expectOne("1 ask_permits");
        script.paused.add(1);
        script.engine.disconnected("1", "reset");
        script.pass(100);
        assertThat(script.sent()).map(Script.Sent::toString).contains("2 timestamps 1");
    }

    @Test
    void aStoreThatOnlyWaitsSeldomWakesButOutlastsASilentNode() {
        leaderRations();
        var unused = script.engine.beginRerunnable().get(List.of(key("a")));
        script.expectOne("1 ask_permits");
        Set<Long> alarms = new HashSet<>();
        for (int millis = 0; millis < 2000; millis++) {
            script.pass(1);
            alarms.add(script.engine.nextTick());
        }
        assertThat(alarms).hasSizeLessThan(8);
        script.pass(4000);
        assertThat(script.sent()).map(Script.Sent::toString).contains("2 timestamps 1");
    }

    private void grant(int permits) {
        script.answer(script.expectOne("1 ask_permits"), Response.newBuilder().setPermits(permits));
    }

    private void leaderRations() {
        script.rationed = -1;
        Txn snapshot = script.engine.begin();
        var unused = snapshot.get(List.of(key("a")));
        script.issueTimestamps();
        script.accept("1 get a");
        snapshot.close();
    }
}
