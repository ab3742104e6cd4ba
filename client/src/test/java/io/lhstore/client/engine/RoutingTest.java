package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class RoutingTest {
    private Script script = new Script();

    private CompletableFuture<Response> get(String row) {
        Request get = Calls.request(key(row), 1)
                .setGet(Request.Get.getDefaultInstance())
                .build();
        return script.engine.call(null, get, 5000);
    }

    private static Response.Builder forwarded(int leader, int adjustedImage) {
        return Response.newBuilder()
                .setForwards(1)
                .setRoute(Response.Route.newBuilder().setLeader(leader).setAdjustedImage(adjustedImage));
    }

    @Test
    void requestsForOneNodeShareAFrameAndFollowTheLeader() {
        long frames = script.engine.statistics().frames();
        get("a");
        get("b");
        script.expect("1 get a", "1 get b").forEach(sent -> script.answer(sent, forwarded(3, 0)));
        assertThat(script.engine.statistics().frames()).isEqualTo(frames + 1);
        get("c");
        script.expect("3 get c");
    }

    @Test
    void aPausedNodeIsLeftAndAvoidedUntilItAnswers() {
        script.paused.add(1);
        CompletableFuture<Response> first = get("a");
        script.expect("1 get a");
        script.pass(450);
        script.answer(script.expectOne("2 get a"), forwarded(1, 0));
        assertThat(first).isCompleted();
        script.paused.clear();
        script.pass(1000);
        get("b");
        script.answer(script.expectOne("2 get b"), forwarded(1, 0));
        get("c");
        script.expect("1 get c");
    }

    @Test
    void aFalseAlarmMakesTheClientMorePatientForAWhile() {
        script.paused.add(1);
        get("a");
        Sent slow = script.expectOne("1 get a");
        script.pass(450);
        script.expect("2 get a");
        script.answer(slow, Code.OK);

        get("b");
        slow = script.expectOne("1 get b");
        script.pass(500);
        script.expect();
        script.answer(slow, Code.OK);

        script.pass(2000);
        get("c");
        script.expect("1 get c");
        script.pass(450);
        script.expect("2 get c");
    }

    @Test
    void aNodeThatHungUpAndIsBackWasNoFalseAlarm() {
        script.paused.add(1);
        get("a");
        Sent first = script.expectOne("1 get a");
        script.engine.disconnected("1", "no answer");
        script.pass(2);
        script.expect("2 get a");
        script.answer(first, Code.OK);

        get("b");
        script.expect("1 get b");
        script.pass(450);
        script.expect("2 get b");
    }

    @Test
    void aNodeThatHoldsARequestAndAnswersPingsIsNotAskedTwice() {
        get("a");
        script.expect("1 get a");
        script.pass(2000);
        script.expect();
    }

    @Test
    void aLongAnswerOnASlowLinkIsNotAskedForAgain() {
        get("a");
        script.expect("1 get a");
        script.paused.add(1);
        for (int i = 0; i < 40; i++) {
            script.pass(100);
            script.engine.receiving("1");
        }
        script.expect();
    }

    @Test
    void readsWhoseAnswersAreHeldBackAreNotAskedForAgain() {
        get("a");
        get("b");
        script.expect("1 get a", "1 get b");
        script.pass(25);
        script.engine.receiving("1");
        script.pass(2000);
        script.expect();
    }

    @Test
    void aPageThatANodeCouldNotReadInTimeShrinks() {
        Request.Builder scan =
                Calls.request(key("a"), 1).setScan(Request.Scan.newBuilder().setLimit(4096));
        script.engine.call(null, scan.build(), 5000);
        Sent first = script.expectOne("1 scan a");
        script.pass(1000);
        script.answer(first, forwarded(1, 0).setCode(Code.RETRY));
        assertThat(script.expectOne("1 scan a").request().getScan().getLimit()).isEqualTo(1024);
    }

    @Test
    void theClientsOwnPauseIsNotBlamedOnTheNode() {
        get("a");
        script.expect("1 get a");
        script.paused.add(1);
        script.now += 3000;
        script.pass(50);
        script.expect();
    }

    @Test
    void aBrokenConnectionMovesItsRequests() {
        get("a");
        script.expect("1 get a");
        script.engine.disconnected("1", "reset");
        script.paused.add(1);
        script.pass(2);
        script.expect("2 get a");
    }

    @Test
    void anotherClustersAnswerIsNoAnswer() {
        CompletableFuture<Response> answer = get("a");
        Sent sent = script.expectOne("1 get a");
        script.cluster++;
        script.buckets = 50;
        script.answer(sent, Code.OK);
        assertThat(answer).isNotDone();
        assertThat(script.engine.statistics().image()).isEqualTo(1);
    }

    @Test
    void theDeadlineErrorCarriesTheNodesReasonAndRetriesSlowDown() {
        CompletableFuture<Response> answer = get("a");
        for (int i = 0; i < 5100; i++) {
            script.sent()
                    .forEach(sent -> script.answer(
                            sent, Response.newBuilder().setCode(Code.DISK_FULL).setDetail("node 1 is full")));
            script.pass(1);
        }
        assertThat(failureOf(answer)).isInstanceOf(UnavailableException.class).hasMessageContaining("node 1 is full");
        assertThat(script.engine.statistics().retries()).isBetween(20L, 100L);
    }

    @Test
    void hintsAndAdjustmentsGrowTheImageAsTheOptionsAllow() {
        assertThat(List.of(imageAfter(true, false), imageAfter(false, false), imageAfter(true, true)))
                .containsExactly(40, 5, 1);
    }

    private int imageAfter(boolean hints, boolean frozen) {
        script = new Script(new Options(1000, hints, frozen, true, 1));
        get("a");
        script.buckets = 40;
        script.answer(script.expectOne("1 get a"), forwarded(1, 5));
        return script.engine.statistics().image();
    }

    @Test
    void aFinishedTransactionLeavesNothingToWakeTheEngineFor() {
        CompletableFuture<Long> commit = script.engine.begin().commit(Script.writes("a"));
        script.issueTimestamps();
        script.grant(script.expectPrewrites("1 prewrite a").get(0));
        script.accept("1 commit a");
        script.expect();

        assertThat(commit).isCompleted();
        assertThat(script.engine.nextTick()).isGreaterThan(10_000);
    }

    @Test
    void anIdleEngineClosesItsConnectionsAndWantsNoTicks() {
        script.pass(80_000);
        assertThat(script.closed).containsExactly("2");
        assertThat(script.engine.nextTick()).isEqualTo(Long.MAX_VALUE);
    }
}
