package io.lhstore.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node's name leads to an address that another node has taken over. */
class WrongNodeTest {
    private final Script script = new Script();

    @Test
    void anotherNodesAnswerClosesTheConnectionAndTheCallGoesOn() {
        CompletableFuture<Long> timestamp = script.engine.timestamp();
        Script.Sent asked = script.expectOne("2 timestamps 1");

        Response.Builder answer =
                Response.newBuilder().setId(asked.request().getId()).setTimestamp(500);
        script.engine.receive(
                "2",
                Frame.newBuilder()
                        .setCluster(script.cluster)
                        .setFrom(3)
                        .addResponses(answer)
                        .build());

        assertThat(script.closed).containsExactly("2");
        assertThat(timestamp).isNotDone();
        script.pass(100);
        script.answer(script.sent().get(0), Response.newBuilder().setTimestamp(600));
        assertThat(timestamp).isCompletedWithValue(600L);
    }

    @Test
    void aNodeInNoClusterHasItsNameLookedUpAgain() {
        var unused = script.engine.timestamp();
        Response.Builder answer = Response.newBuilder()
                .setId(script.expectOne("2 timestamps 1").request().getId())
                .setCode(Response.Code.NOT_INITIALIZED);

        script.engine.receive("2", Frame.newBuilder().addResponses(answer).build());

        assertThat(script.passedOver).containsExactly("2");
    }
}
