package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What slow nodes and slow transactions lead to, with nothing broken. */
class OverloadTest extends Script {
    /** Only its announcement leaves the node. */
    @Test
    void aRequestOnItsLastForwardSurvivesTheHandingBackOfItsBucket() {
        start(5, 1);
        put("a/", "1");
        Host preferred = leader(0);
        Runnable resume = preferred.pause();
        world.run(2 * SECOND);
        long now = timestamp();
        Hold<RaftMessage> takeOver = hold(
                RaftMessage.class,
                message -> message.getGroup() == 0 && message.getKind() == RaftMessage.Kind.TAKE_OVER);
        resume.run();
        until("the bucket is being handed back", takeOver::hasCaught);

        CompletableFuture<Response> answer = ask(preferred, getAt("a/", now).setForwards(1));
        world.run(SECOND / 100);
        takeOver.release();

        assertThat(await(answer).getValue().toStringUtf8()).isEqualTo("1");
        assertThat(await(answer).getForwards()).isEqualTo(1);
    }

    @Test
    void aSlowTransactionThatIsInNobodysWayIsSeldomAskedAbout() {
        assertThat(questionsInSixSeconds(false)).isBetween(1, 10);
    }

    @Test
    void norIsOneThatAReaderWaitsFor() {
        assertThat(questionsInSixSeconds(true)).isBetween(1, 10);
    }

    private int questionsInSixSeconds(boolean inTheWay) {
        start(5, 5);
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        int[] questions = {0};
        cluster.wires.tap((from, to, frame) -> {
            questions[0] += (int)
                    frame.getRequestsList().stream().filter(Request::hasCheck).count();
            return frame;
        });
        CompletableFuture<Long> slow = write(someone, "1", keyIn(1, 5, "a"), keyIn(2, 5, "bb"));
        world.run(SECOND / 10);
        if (inTheWay) {
            var _ = read(client(), keyIn(2, 5, "bb"));
        }
        world.run(6 * SECOND - SECOND / 10);
        decision.release();
        await(slow);
        return questions[0];
    }
}
