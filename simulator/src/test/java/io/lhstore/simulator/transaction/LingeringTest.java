package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.ConflictException;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secondary's commit waits for a frame that goes to its node anyway, and holds nobody up meanwhile. */
class LingeringTest extends Script {
    private static final String PRIMARY = keyIn(0, 2, "p");
    private static final String SECONDARY = keyIn(1, 2, "secondary");

    private Client owner;

    @BeforeEach
    void learnTheLeaders() {
        controlNodes = 3;
        start(3, 2);
        assertThat(leader(0)).isNotEqualTo(leader(1));
        owner = client();
        await(write(owner, "old", PRIMARY, SECONDARY));
        assertThat(get(SECONDARY)).isEqualTo("old");
        seconds(2);
    }

    private void commitAndLinger() {
        await(write(owner, "new", PRIMARY, SECONDARY));
        world.run(300 * MILLI);
        assertThat(locks()).isEqualTo(1);
    }

    private <T> T quickly(CompletableFuture<T> answer) {
        world.run(10 * MILLI);
        assertThat(answer).isDone();
        return await(answer);
    }

    @Test
    void itGoesAloneWithinASecond() {
        long resolved = counter("locks_rolled_forward");
        commitAndLinger();
        // The lock counts until the next heartbeat has logged its commit.
        world.run(850 * MILLI);
        assertThat(locks()).isZero();
        assertThat(counter("locks_rolled_forward")).isEqualTo(resolved);
    }

    @Test
    void itRidesWithTheNextRequest() {
        long resolved = counter("locks_rolled_forward");
        commitAndLinger();
        assertThat(quickly(read(owner, SECONDARY))).isEqualTo("new");
        assertThat(counter("locks_rolled_forward")).isEqualTo(resolved);
    }

    @Test
    void aLargeValueDoesNotLinger() {
        Hold<Request> commit =
                hold(Request.class, request -> request.getCommit().getSecondary());
        await(write(owner, ".".repeat(20_000), PRIMARY, SECONDARY));
        world.run(10 * MILLI);
        assertThat(commit.hasCaught()).isTrue();
        commit.release();
        // The next heartbeat logs it, and the one after brings the acknowledgement.
        world.run(250 * MILLI);
        assertThat(locks()).isZero();
    }

    @Test
    void aReaderHasThePrimaryAskedAtOnce() {
        commitAndLinger();
        assertThat(quickly(read(someone, SECONDARY))).isEqualTo("new");
    }

    @Test
    void soDoesAWriterWhoWouldOtherwiseBeRefused() {
        commitAndLinger();
        quickly(write(someone, "newer", SECONDARY));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 50, 95, 150, 730})
    void aReaderThatWaitsGoesOnWithTheDecisionAndAWriterDoesNotWait(int millis) {
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        CompletableFuture<Long> commit = write(owner, "new", PRIMARY, SECONDARY);
        until("the commit is sent", decision::hasCaught);
        CompletableFuture<String> read = read(someone, SECONDARY);
        assertThatThrownBy(() -> quickly(write(someone, "newer", SECONDARY))).isInstanceOf(ConflictException.class);
        world.run(millis * MILLI);
        assertThat(read).isNotDone();

        decision.release();
        assertThat(quickly(read)).isEqualTo("new");
        await(commit);
    }

    @Test
    void aLaterWriterMeetsNoConflictWhileThePrimaryHasNoLeader() {
        hold(Request.class, request -> request.getCommit().getSecondary()).from(owner.port);
        await(write(owner, "new", PRIMARY, SECONDARY));
        Hold<RaftMessage> silence = hold(
                RaftMessage.class, message -> message.getGroup() == 0 && message.getKind() != RaftMessage.Kind.BEAT);
        Host dead = leader(0);
        dead.kill();
        CompletableFuture<Long> later = write(someone, "newer", SECONDARY);
        seconds(5);

        silence.stopCatching();
        dead.start();
        await(later);
        assertThat(get(SECONDARY)).isEqualTo("newer");
    }
}
