package io.lhstore.client.engine.calls;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HostedCallsTest {
    private final List<Request> sent = new ArrayList<>();
    private final Engine engine = Engine.onNode(1, sent::add);

    private static Request.Builder get(String row) {
        return Calls.request(key(row), 1).setGet(Request.Get.getDefaultInstance());
    }

    private void passUntil(long millis) {
        engine.flush();
        while (engine.timers.now() < millis) {
            engine.tick(engine.timers.now() + 1);
            engine.flush();
        }
    }

    @Test
    void onlyARefusalBringsAnotherCopyAndTheDeadlineGivesItsReason() {
        CompletableFuture<Response> answer = engine.call(get("a"), 6000);
        passUntil(5000);
        assertThat(sent).hasSize(1);

        ((HostedCalls) engine.calls)
                .receive(
                        sent.get(0).getId(),
                        Response.newBuilder()
                                .setCode(Response.Code.RETRY)
                                .setDetail("no leader")
                                .build());
        passUntil(5999);
        assertThat(sent).containsExactly(sent.get(0), sent.get(0));
        assertThat(answer).isNotDone();

        passUntil(6025);
        assertThat(failureOf(answer)).hasMessage("timed out: no leader");
        assertThat(engine.nextTick()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void whatIsNotUrgentRidesWithTheNextRequestOrGoesWithinASecond() {
        engine.calls.post(get("a"), false);
        passUntil(500);
        assertThat(sent).isEmpty();

        engine.calls.post(get("b"), true);
        engine.flush();
        engine.calls.post(get("c"), false);
        passUntil(800);
        assertThat(sent).map(Request::getKey).containsExactly(key("a"), key("b"));

        passUntil(1500);
        assertThat(sent).map(Request::getKey).containsExactly(key("a"), key("b"), key("c"));
    }
}
