package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.transaction.CoordinatorFaultsTest.commitOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A peer's answer that is well-formed but impossible. */
class GarbledStepsTest extends Script {
    private static final int BUCKETS = 2;
    private static final String PRIMARY = keyIn(0, BUCKETS, "a");
    private static final String OTHER = keyIn(1, BUCKETS, "b");

    @Test
    void aCommitBelowItsStartNeverGetsIntoALog() {
        start(3, BUCKETS);
        Host coordinator = leader(1);
        Host primary = leader(0);
        assertThat(primary).isNotSameAs(coordinator);
        long start = timestamp();
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit).from(coordinator.port());
        CompletableFuture<Response> commit = ask(coordinator, commitOf(start, "new", PRIMARY, OTHER));
        until("it decides", decision::hasCaught);
        long decided = decision.caught.getFirst().message().getCommit().getCommit();
        Hold<Response> outcome =
                hold(Response.class, answer -> answer.getTimestamp() == decided).to(coordinator.port());
        decision.release();
        until("it has committed", outcome::hasCaught);
        outcome.stopCatching();

        Frame.Builder garbled = outcome.caught.getFirst().frame().toBuilder();
        garbled.getResponsesBuilder(0).setTimestamp(start - 1);
        cluster.wires.inject(primary.port(), coordinator.port(), garbled.build());
        await(commit);

        Response read = send(getAt(OTHER, timestamp()));
        assertThat(read.getValue().toStringUtf8()).isEqualTo("new");
    }
}
