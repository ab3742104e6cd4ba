package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Script.Sent;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A page waits on a slow link behind the others that its scan has asked for. */
class SlowPagesTest {
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int SHORT_MILLIS = 300;

    private final Script script = new Script();
    private final CompletableFuture<Response> page = askForPage(TIMEOUT_MILLIS);
    private final Sent sent = script.expectOne("1 scan a");

    @Test
    void itIsAwaitedWhileAnswersArrive() {
        receiveFor(3 * TIMEOUT_MILLIS);
        script.answer(sent, Response.Code.OK);
        assertThat(page).isCompleted();
    }

    @Test
    void itFailsOnceNothingArrives() {
        receiveFor(2 * TIMEOUT_MILLIS);
        script.pass(2600);
        assertThat(failureOf(page)).hasMessageContaining("timed out");
    }

    @Test
    void itFailsInTimeIfItsNodeRefusesIt() {
        receiveFor(TIMEOUT_MILLIS - 1000);
        script.answer(sent, Response.Code.RETRY);
        receiveFor(1100);
        assertThat(failureOf(page)).hasMessageContaining("timed out");
    }

    @Test
    void otherAnswersDoNotKeepItWaitingForEver() {
        receiveFor(16 * TIMEOUT_MILLIS + 100);
        assertThat(failureOf(page)).hasMessageContaining("timed out");
    }

    @Test
    void aConnectionThatStallsOnAFullLinkIsLeftOnlyAfterAsLongAsItHadStreamed() {
        var unused = script.engine.timestamp();
        script.expect("2 timestamps 1");
        receiveFor(2000);
        script.paused.add(1);
        receiveFor(2000, "2");
        assertThat(script.sent()).noneMatch(copy -> copy.request().hasScan());
        receiveFor(1500, "2");
        Sent copy = script.sent().stream()
                .filter(one -> one.request().hasScan())
                .findFirst()
                .orElseThrow();
        script.answer(copy, Response.Code.OK);
        assertThat(page).isCompleted();
    }

    @Test
    void answersFromOtherNodesDoNotStretchAShortTimeout() {
        var unused = script.engine.timestamp();
        script.expect("2 timestamps 1");
        CompletableFuture<Response> hurried = askForPage(SHORT_MILLIS);
        receiveFor(SHORT_MILLIS + 100, "2");
        assertThat(hurried).isCompletedExceptionally();
    }

    @Test
    void norDoLargeAnswersThatItsOwnNodeSendsQuickly() {
        CompletableFuture<Response> hurried = askForPage(SHORT_MILLIS);
        for (int passed = 0; passed < SHORT_MILLIS + 100; passed += 20) {
            script.engine.receiving("1");
            script.pass(2);
            script.answer(sent, Response.Code.OK);
            script.pass(18);
        }
        assertThat(hurried).isCompletedExceptionally();
    }

    @Test
    void aShortTimeoutIsStretchedBehindSlowAnswersOfItsOwnNode() {
        CompletableFuture<Response> hurried = askForPage(SHORT_MILLIS);
        Sent behind = script.expectOne("1 scan a");
        receiveFor(2 * SHORT_MILLIS);
        script.answer(sent, Response.Code.OK);
        receiveFor(10 * SHORT_MILLIS);
        script.answer(behind, Response.Code.OK);
        assertThat(hurried).isCompleted();
    }

    private CompletableFuture<Response> askForPage(int timeoutMillis) {
        Request.Builder scan =
                Calls.request(key("a"), 1).setScan(Request.Scan.newBuilder().setLimit(64));
        return script.engine.call(null, scan.build(), timeoutMillis);
    }

    private void receiveFor(int millis) {
        receiveFor(millis, "1");
    }

    private void receiveFor(int millis, String node) {
        for (int passed = 0; passed < millis; passed += 100) {
            script.pass(100);
            script.engine.receiving(node);
        }
    }
}
