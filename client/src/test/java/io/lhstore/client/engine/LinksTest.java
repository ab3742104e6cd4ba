package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.key;
import static io.lhstore.client.engine.Script.writes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.wire.Enlist;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.TakeWork;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A connection that is slow, or leads to a node that is no help. */
class LinksTest {
    private static final int VALUE_BYTES = 600_000;

    private final Script script = new Script();

    @Test
    void renewalsDoNotQueueBehindLargeValues() {
        Writes writes = writes("a");
        writes.put(key("bb"), ByteString.copyFrom(new byte[1 << 20]));
        var unused = script.engine.begin().commit(writes);
        script.issueTimestamps();
        script.pass(300);
        assertThat(script.sentAside).map(Sent::toString).containsExactly("1 renew a");
    }

    @Test
    void aRenewalAlsoTakesTheFirstConnectionInCaseTheSecondIsRefused() {
        var unused = script.engine.begin().commit(writes("a", "bb"));
        script.issueTimestamps();
        download("1", 300);
        assertThat(script.sent()).filteredOn(sent -> sent.request().hasRenew()).hasSize(2);
    }

    @Test
    void renewalsDoNotWaitForALargeAnswer() {
        var unused = script.engine.begin().commit(writes("a", "bb"));
        script.issueTimestamps();
        download("1", 300);
        assertThat(script.sentAside).map(Sent::toString).containsExactly("1 renew a");
    }

    @Test
    void anOpenSnapshotIsReportedThoughEveryBatchOfTimestampsWaitsForALargeAnswer() {
        var unused = script.engine.begin().start();
        long start = script.issueTimestamps();
        for (int i = 0; i < 10; i++) {
            unused = script.engine.timestamp();
            download("2", 10);
        }
        for (int i = 0; i < 8; i++) {
            script.sentAside.clear();
            download("2", 3000);
            assertThat(script.sentAside)
                    .map(sent -> sent.request().getTimestamps().getOldestOpen())
                    .containsOnly(start);
        }
    }

    @Test
    void aWorkerKeepsItsTicketsAndItsPlaceBehindALargeValue() {
        startCommit("a");
        Request holding = Request.newBuilder()
                .setTakeWork(TakeWork.newBuilder().setObserver("o").setWorker(1).addHolding(5))
                .build();
        Request asking = Request.newBuilder()
                .setTakeWork(TakeWork.newBuilder().setObserver("o").setLimit(1))
                .build();
        Request enlisting = Request.newBuilder()
                .setEnlist(Enlist.newBuilder().setObserver("o").setWorker(1))
                .build();
        for (Request request : List.of(holding, asking, enlisting)) {
            Call call = new Call(request.toBuilder(), 5000, response -> {}, failure -> {});
            call.addressee = script.engine.peer("1");
            script.engine.calls.start(call);
        }
        script.pass(500);
        assertThat(script.sentAside)
                .map(Sent::request)
                .filteredOn(request -> !request.hasRenew())
                .containsExactlyInAnyOrder(holding, enlisting);
    }

    @Test
    void aReportNeedsNoSecondConnectionUnlessItIsLateBehindATransfer() {
        var unused = script.engine.begin().start();
        script.issueTimestamps();
        script.pass(1500);
        script.issueTimestamps();
        download("2", 800);
        script.issueTimestamps();
        assertThat(script.sentAside).isEmpty();
    }

    private void download(String from, int millis) {
        for (int i = 0; i < millis; i++) {
            script.engine.receiving(from);
            script.pass(1);
        }
    }

    @Test
    void aValueThatIsStillOnItsWayIsNotSentAgain() {
        sendValue();
        assertThat(millisUntilCopy(30, 20_000)).as("once it has arrived").isBetween(20_000L, 20_700L);
    }

    @Test
    void aConnectionThatDrainsIsNotClosedForAnotherAddress() {
        sendValue();
        assertThat(millisUntilCopy(100, 6000)).isGreaterThan(6000);
        assertThat(script.passedOver).isEmpty();
    }

    @Test
    void aValueLeavesALinkThatStops() {
        sendValue();
        assertThat(millisUntilCopy(30, 5000)).isBetween(5000L, 5700L);
    }

    @Test
    void aValueThatWouldComeTooLateLeavesInTimeForAnotherNode() {
        sendValue();
        assertThat(millisUntilCopy(1, 30_000)).isBetween(22_400L, 22_600L);
    }

    @Test
    void aValueLeavesAPausedNodeWhoseKernelTakesWhatFollows() {
        sendValue();
        script.pass(5);
        for (int i = 0; i < 9; i++) {
            startCommit("later" + i);
        }
        assertThat(millisUntilCopy(2000, 3000)).isLessThan(1100);
    }

    /** To a leader that answers nothing, as its pings wait behind the value. */
    private void sendValue() {
        script.paused.add(1);
        startCommit("a");
    }

    private void startCommit(String row) {
        Writes writes = new Writes();
        writes.put(key(row), ByteString.copyFrom(new byte[VALUE_BYTES]));
        var unused = script.engine.begin().commit(writes);
        script.issueTimestamps();
        script.expectPrewrites("1 prewrite " + row);
        script.backlogBytes += VALUE_BYTES;
    }

    /** The link carries data at that rate for so long. */
    private long millisUntilCopy(int bytesPerMilli, int carriesMillis) {
        for (int millis = 1; millis < 30_000; millis++) {
            script.backlogBytes -= millis <= carriesMillis ? bytesPerMilli : 0;
            script.pass(1);
            for (Sent sent : script.sent()) {
                if (sent.toString().endsWith("prewrite a")) {
                    return millis;
                }
                if (sent.node() != 1) {
                    script.answer(sent, Code.OK);
                }
            }
        }
        return Long.MAX_VALUE;
    }

    @Test
    void aSmallCommitNeedsNoSecondConnection() {
        var unused = script.engine.begin().commit(writes("a", "bb"));
        script.issueTimestamps();
        script.pass(300);
        assertThat(renewals()).hasSize(1);
        assertThat(script.sentAside).isEmpty();
    }

    @Test
    void renewalsThatGetNoAnswerTryEveryReplicaBeforeTheLockExpires() {
        var unused = script.engine.begin().commit(writes("a", "bb"));
        script.issueTimestamps();
        script.answer(script.expectPrewrites("1 prewrite a", "1 prewrite bb").get(0), Code.OK);
        script.pass(1200);
        assertThat(renewals()).map(Sent::node).contains(1, 2, 3);
    }

    @Test
    void aSilentAddressOfANameIsPassedOverEverLessOften() {
        script.paused.add(2);
        Call call = new Call(Calls.request(key("a"), 1), 60_000, response -> {}, failure -> {});
        call.addressee = script.engine.peer("2");
        script.engine.calls.start(call);
        script.pass(1500);
        assertThat(script.passedOver).isEmpty();
        script.pass(1000);
        assertThat(script.passedOver).containsExactly("2");
        script.pass(10_000);
        assertThat(script.passedOver).hasSize(3);
    }

    private List<Sent> renewals() {
        return script.sent().stream().filter(sent -> sent.request().hasRenew()).toList();
    }
}
