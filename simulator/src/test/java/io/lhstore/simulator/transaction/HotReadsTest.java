package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The reads of a hot key meet at relays, and share their questions to its leader. */
@NullMarked
class HotReadsTest extends Script {
    private static final String KEY = "hot/";

    private boolean stopped;
    private long pause;
    private int commits;

    @AfterEach
    void stopLoad() {
        stopped = true;
        seconds(3);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Each starts the next, however it ends.
    private void repeat(Supplier<CompletableFuture<?>> work) {
        if (!stopped) {
            work.get().whenComplete((_, _) -> world.after(pause, () -> repeat(work)));
        }
    }

    private void startCrowd(int readers, Options.Path path) {
        controlNodes = 3;
        start(4, 1);
        cluster.crowd = 100;
        for (int i = 0; i < readers; i++) {
            Client reader = client(Options.DEFAULT.with(path));
            repeat(() -> on(reader, () -> new Worker(reader, true).transact((_, txn) -> txn.get(List.of(KEY)), true)));
        }
        Client writer = client();
        repeat(() -> write(writer, "v" + world.now(), KEY).thenRun(() -> commits++));
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "COORDINATED"})
    void aCrowdSharesFewQuestionsWhileAWriterGetsThroughAndGoesDirectAfterwards(Options.Path path) {
        startCrowd(100, path);
        world.run(300 * MILLI);
        assertThat(cluster.running())
                .filteredOn(host -> host.inspect().getCountersOrThrow("relayed_reads") > 1000)
                .hasSize(3);
        assertThat(counter("relayed_read_questions")).isLessThan(counter("relayed_reads") / 4);
        assertThat(commits).isGreaterThan(50);

        stopLoad();
        assertThat(await(ask(leader(0), getAt(KEY, timestamp()))).getRelays()).isZero();
    }

    @Test
    void readersOutliveARelayAndThenTheLeader() {
        settings = settings.with(Setting.HOT_READS_PER_SECOND, 20);
        pause = 10 * MILLI;
        startCrowd(6, Options.Path.DIRECT);
        world.run(100 * MILLI);
        for (Host victim : List.of(followers(0).getFirst(), leader(0))) {
            victim.crash();
            seconds(1);
            long relayed = counter("relayed_reads");
            int committed = commits;
            world.run(100 * MILLI);
            assertThat(counter("relayed_reads")).isGreaterThan(relayed);
            assertThat(commits).isGreaterThan(committed);
            victim.start();
            seconds(1);
        }
    }

    @Test
    void aRelayedReadCountsForItsClientsName() {
        start(3, 1);
        put(KEY, "value");
        for (int i = 0; i < 30; i++) {
            readAs("direct", leader(0), 0);
            readAs("relayed", followers(0).getFirst(), 2);
            world.run(100 * MILLI);
        }
        Request.Builder inspect =
                Request.newBuilder().setInspect(Request.Inspect.newBuilder().setActivity(3));
        List<String> names = cluster.hosts().stream()
                .flatMap(host -> await(ask(host, inspect)).getInfo().getActivity().getClientsList().stream())
                .map(Activity.Client::getName)
                .toList();

        assertThat(counter("relayed_reads")).isPositive();
        assertThat(names).contains("direct");
        assertThat(names).as("the names that have read").contains("relayed");
    }

    private void readAs(String name, Host node, int relays) {
        Request.Builder read = request(KEY, timestamp())
                .setClient(new ClientTag(name, "", false).pack())
                .setGet(Request.Get.newBuilder().setRelays(relays));
        assertThat(valueOf(ask(node, read))).isEqualTo("OK value");
    }

    private List<CompletableFuture<Response>> relayTogether(long... snapshots) {
        Host relay = followers(0).getFirst();
        return LongStream.of(snapshots)
                .mapToObj(at -> ask(
                        relay, request(KEY, at).setGet(Request.Get.newBuilder().setRelays(2))))
                .toList();
    }

    private String valueOf(CompletableFuture<Response> answer) {
        return await(answer).getCode() + " " + await(answer).getValue().toStringUtf8();
    }

    @Test
    void eachReadGetsItsOwnVersionAndWaitsOnlyForAnOlderLock() {
        start(3, 1);
        long absent = timestamp();
        put(KEY, "first");
        long second = await(write(someone, "second", KEY));
        long start = timestamp();
        send(prewrite(KEY, start, KEY, "third"));
        long commit = timestamp();

        var answers = relayTogether(absent, second, second + 1, start, commit, timestamp());
        world.run(50 * MILLI);
        assertThat(answers).map(CompletableFuture::isDone).containsExactly(true, true, true, true, false, false);
        send(commit(KEY, start, commit));
        assertThat(answers)
                .map(this::valueOf)
                .containsExactly("OK ", "OK first", "OK second", "OK second", "OK second", "OK third");
    }

    @Test
    void aWriterMustCommitAboveEveryReadOfAQuestion() {
        start(3, 1);
        put(KEY, "first");
        seconds(1);
        long start = timestamp();
        long highest = timestamp();
        relayTogether(start, highest, start).forEach(this::await);
        assertThat(send(prewrite(KEY, start, KEY, "second")).getTimestamp()).isGreaterThanOrEqualTo(highest);
    }

    @Test
    void aReadThatIsTooOldDoesNotPassWithTheOthers() {
        retentionMillis = 1000;
        start(3, 1);
        put(KEY, "first");
        long old = timestamp();
        eventually("it is too old", () -> leader(0).inspect().getSafePoint() > old);
        assertThat(relayTogether(old, timestamp())).map(this::valueOf).containsExactly("TOO_OLD ", "OK first");
    }
}
