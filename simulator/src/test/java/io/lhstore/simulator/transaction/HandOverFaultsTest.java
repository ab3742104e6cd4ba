package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.transaction.CoordinatorFaultsTest.commitOf;
import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A commit that leaves the short way must end as one does that never took it. The coordinator is a relay, which leads nothing. */
class HandOverFaultsTest extends Script {
    private static final String KEY = "a/";

    enum Way {
        SHORT,
        GENERAL;

        /** A ticket without turns changes nothing else. */
        Request.Builder take(Request.Builder request, int timeoutMillis) {
            request.getCoordinateBuilder().setTicket(this == SHORT ? 0 : 1).setTimeoutMillis(timeoutMillis);
            return request;
        }
    }

    private Host coordinator;

    private void start() {
        relays = 1;
        start(3, 1);
        coordinator = cluster.hosts().getLast();
        put(KEY, "old");
    }

    @ParameterizedTest
    @EnumSource
    void aCopyThatHasCommittedDoesNotSayThatItNeverTakesEffect(Way way) {
        retentionMillis = 1000;
        settings = settings.with(Setting.FENCE_MILLIS, 100);
        start();
        seconds(30);
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit).from(coordinator.port());
        CompletableFuture<Response> commit = ask(coordinator, way.take(commitOf(timestamp(), "new", KEY), 8000));
        until("it decides", decision::hasCaught);
        long decided = decision.caught.getFirst().message().getCommit().getCommit();
        Hold<Response> outcomes =
                hold(Response.class, answer -> answer.getTimestamp() == decided).to(coordinator.port());
        Hold<Request> repeats = hold(Request.class, Request::hasPrewrite).from(coordinator.port());
        decision.release();
        until("it has committed", outcomes::hasCaught);
        seconds(6);
        repeats.release();

        Response answer = await(commit);

        outcomes.stopCatching();
        assertThat(values()).containsExactly("new");
        assertThat(answer.getCode()).isEqualTo(Code.UNDECIDED);
        assertThat(answer.getCoordinated().getCopyTooOld()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aLostDecisionIsRepeatedOnFullDisks(Way way) {
        start();
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit).from(coordinator.port());
        CompletableFuture<Response> commit = ask(coordinator, way.take(commitOf(timestamp(), "new", KEY), 20_000));
        until("it decides", decision::hasCaught);
        decision.stopCatching();
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));

        seconds(5);

        boolean hasEnded = commit.isDone();
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
        assertThat(hasEnded).as("a commit that has all its locks needs no room").isTrue();
        assertThat(await(commit).getCode()).isEqualTo(Code.OK);
    }

    @ParameterizedTest
    @EnumSource
    void aCommitThatWasAbortedBlamesNoKey(Way way) {
        start();
        long start = timestamp();
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit).from(coordinator.port());
        CompletableFuture<Response> commit = ask(coordinator, way.take(commitOf(start, "new", KEY), 20_000));
        until("it decides", decision::hasCaught);
        send(request(KEY, start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS)));
        decision.release();

        Response answer = await(commit);

        assertThat(answer.getCode()).isEqualTo(Code.CONFLICT);
        assertThat(answer.getDetail()).contains("somebody has aborted it");
        assertThat(answer.getCoordinated().hasRefused()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void allThatAWaitingRequestKeepsInMemoryCounts(Way way) {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        start();
        Request.Builder read = way.take(CoordinatorFaultsTest.read(timestamp(), KEY), 20_000);
        read.setKey(ByteString.copyFrom(new byte[60_000]));
        Hold<Request> gets = hold(Request.class, Request::hasGet).from(coordinator.port());

        List<CompletableFuture<Response>> answers =
                IntStream.range(0, 10).mapToObj(_ -> ask(coordinator, read)).toList();
        world.run(50 * MILLI);
        gets.release();

        assertThat(answers.stream().map(answer -> await(answer).getCode()))
                .filteredOn(Code.OVERLOADED::equals)
                .hasSize(9);
    }

    private List<String> values() {
        return await(ask(leader(0), CoordinatorFaultsTest.read(0, KEY))).getCoordinated().getFoundList().stream()
                .map(found -> found.getValue().toStringUtf8())
                .toList();
    }
}
