package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders that don't know that they were deposed, wrong clocks, and an oracle or control group that is gone. */
class LeaderFaultsTest extends Script {
    private static final Request.Builder ONE_TIMESTAMP =
            Request.newBuilder().setTimestamps(Request.Timestamps.newBuilder().setCount(1));

    @Test
    void anOracleThatLeadsAgainDoesNotReuseItsRange() {
        start(3, 1);
        Host first = leader(Groups.ORACLE);
        cluster.hosts().stream()
                .filter(host -> !host.equals(first))
                .forEach(host -> host.clock().shiftWall(60_000));
        List<Long> timestamps = new ArrayList<>(List.of(timestamp()));
        do {
            Host deposed = leader(Groups.ORACLE);
            Runnable reconnect = isolate(deposed.port());
            eventually("another leads", () -> !leader(Groups.ORACLE).equals(deposed));
            timestamps.add(timestamp());
            reconnect.run();
            seconds(2);
        } while (!leader(Groups.ORACLE).equals(first));
        timestamps.add(timestamp());

        assertThat(timestamps).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void anOraclePausedBeforeItSavesItsCeilingServesNothingWhenItResumes() {
        start(3, 1);
        Host paused = leader(Groups.ORACLE);
        Hold<RaftMessage> ceiling = hold(
                        RaftMessage.class,
                        message -> message.getGroup() == Groups.ORACLE && message.getEntriesCount() > 0)
                .from(paused.port());
        while (!ceiling.hasCaught()) {
            var _ = ask(paused, ONE_TIMESTAMP);
            world.run(10 * MILLI);
        }
        Runnable resume = paused.pause();
        Runnable reconnect = isolate(paused.port());
        timestamp();
        CompletableFuture<Response> answer = ask(paused, ONE_TIMESTAMP);
        resume.run();
        ceiling.release();

        assertThat(await(answer).getCode()).isEqualTo(Code.RETRY);
        reconnect.run();
    }

    @ParameterizedTest(name = "all clocks: {0}")
    @ValueSource(booleans = {false, true})
    void timestampsGrowWhenTheOraclesClockGoesHoursAheadAndBack(boolean all) {
        start(3, 1);
        List<Long> timestamps = new ArrayList<>();
        for (long hours : new long[] {0, 5, -5, -5}) {
            shiftClocks(all, hours);
            seconds(1);
            timestamps.add(await(write(someone, "at " + timestamps.size(), "k/")));
        }
        Host oracle = leader(Groups.ORACLE);
        oracle.crash();
        timestamps.add(timestamp());
        oracle.start();

        assertThat(timestamps).isSorted().doesNotHaveDuplicates();
        assertThat(get("k/")).isEqualTo("at 3");
    }

    @ParameterizedTest(name = "all clocks: {0}")
    @ValueSource(booleans = {false, true})
    void historyIsKeptForTheTimeThatPassesThroughClockJumpsAndFailovers(boolean all) {
        retentionMillis = 60_000;
        start(3, 1);
        put("k/", "old");
        long snapshot = timestamp();
        put("k/", "new");
        for (int jumps = 0; jumps < 2; jumps++) {
            Host oracle = leader(Groups.ORACLE);
            shiftClocks(all, 10);
            seconds(2);
            oracle.crash();
            timestamp();
            oracle.start();
            seconds(23);
            assertThat(send(getAt("k/", snapshot)).getValue().toStringUtf8()).isEqualTo("old");
        }

        seconds(40);
        assertThat(send(getAt("k/", snapshot)).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void theJumpsOfManyFailoversDoNotAddUp() {
        retentionMillis = 60_000;
        start(3, 1);
        put("k/", "old");
        long snapshot = timestamp();
        long end = world.now() + 52 * SECOND;
        put("k/", "new");
        for (int failovers = 0; failovers < 26; failovers++) {
            Runnable resume = leader(Groups.ORACLE).pause();
            world.run(1100 * MILLI);
            resume.run();
            timestamp();
        }
        world.run(end - world.now());

        assertThat(send(getAt("k/", snapshot)).getValue().toStringUtf8()).isEqualTo("old");
    }

    @ParameterizedTest(name = "all clocks: {0}")
    @ValueSource(booleans = {false, true})
    void anOpenSnapshotOutlastsAJumpOfMoreThanItsLimit(boolean all) {
        retentionMillis = 1000;
        start(3, 1);
        put("k/", "old");
        Client holder = client();
        Recorded txn = begin(holder);
        put("k/", "new");
        shiftClocks(all, 10);
        seconds(30);

        assertThat(await(on(holder, () -> txn.get(List.of("k/"))))).containsEntry("k/", "old");
    }

    @Test
    void anOpenSnapshotOutlastsAFailoverHoweverShortTheRetention() {
        retentionMillis = 300;
        settings = settings.with(Setting.FENCE_MILLIS, 300);
        start(3, 1);
        put("k/", "old");
        Client holder = client();
        Recorded txn = begin(holder);
        put("k/", "new");
        seconds(3);

        // Its next report is late, though well within the time for which the last one counts.
        Hold<Request> reports = hold(Request.class, Request::hasTimestamps).from(holder.port);
        Host oracle = leader(Groups.ORACLE);
        oracle.crash();
        seconds(2);
        oracle.start();
        seconds(4);
        reports.release();
        seconds(15);
        assertThat(await(on(holder, () -> txn.get(List.of("k/"))))).containsEntry("k/", "old");
    }

    @Test
    void anEmptyOracleServesNothingForExistingData() {
        controlNodes = 3;
        start(3, 1);
        put("k/", "kept");
        List<Host> oracles = cluster.hosts().subList(0, 3);
        oracles.forEach(Host::crash);
        List<Disk> disks = oracles.stream().map(Host::disk).toList();
        oracles.forEach(host -> host.replaceDisk(Disk.empty()));
        oracles.forEach(Host::start);

        assertThatThrownBy(this::timestamp).isInstanceOf(UnavailableException.class);

        oracles.forEach(Host::crash);
        IntStream.range(0, 3).forEach(i -> oracles.get(i).replaceDisk(disks.get(i)));
        oracles.forEach(Host::start);
        assertThat(get("k/")).isEqualTo("kept");
    }

    @Test
    void oldConfirmationsConfirmNoNewRead() {
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        Host deposed = leader(0);
        Hold<RaftMessage> confirmations = hold(RaftMessage.class, message -> message.getKind() == Kind.CONFIRMED)
                .to(deposed.port());
        var _ = ask(deposed, getAt("k/", timestamp()));
        until("a follower confirms", confirmations::hasCaught);
        Runnable resume = deposed.pause();
        Runnable reconnect = isolate(deposed.port());
        put("k/", "new");
        CompletableFuture<Response> answer = ask(deposed, getAt("k/", timestamp()));
        resume.run();
        world.run(MILLI);
        confirmations.release();

        assertValueOrRetry(await(answer), "new");
        reconnect.run();
    }

    @Test
    void throughputReturnsByItselfAfterTheOracleWasGoneForThirtySeconds() {
        controlNodes = 3;
        start(5, 1);
        int[] commits = {0};
        List<Client> workers = Stream.generate(this::client).limit(2000).toList();
        workers.stream().map(worker -> read(worker, "k/")).toList().forEach(this::await);
        growTo(8);
        workers.forEach(worker -> keepWriting(worker, commits));
        seconds(3);
        int before = commitsInASecond(commits);

        List<Runnable> resumes = cluster.hosts().subList(0, 3).stream()
                .map(host -> isolate(host.port()))
                .toList();
        seconds(29);
        assertThat(commitsInASecond(commits)).isZero();
        resumes.forEach(Runnable::run);
        seconds(5);

        assertThat(commitsInASecond(commits)).isGreaterThan(before * 9 / 10).isGreaterThan(1500);
        workers.forEach(worker -> worker.loop.end());
    }

    private int commitsInASecond(int[] commits) {
        commits[0] = 0;
        seconds(1);
        return commits[0];
    }

    private void keepWriting(Client worker, int[] commits) {
        var _ = write(worker, "at " + world.now(), worker.name() + "/")
                .thenRun(() -> commits[0]++)
                .whenComplete((done, failure) -> world.after(SECOND, () -> keepWriting(worker, commits)));
    }

    @Test
    void withTheControlGroupStoppedTransactionsGoOn() {
        start(5, 8);
        Hold<RaftMessage> control = hold(RaftMessage.class, message -> message.getGroup() == Groups.CONTROL);
        eventually(
                "the control group has no leader",
                () -> cluster.leader(Groups.CONTROL).isEmpty());
        Host crashed = leader(Groups.ORACLE);
        crashed.crash();

        for (int bucket = 0; bucket < 8; bucket++) {
            await(write(client(), "v" + bucket, keyIn(bucket, 8, "k"), "shared/"));
            assertThat(await(read(client(), keyIn(bucket, 8, "k")))).isEqualTo("v" + bucket);
            seconds(5);
        }

        assertThat(cluster.leader(Groups.CONTROL)).isEmpty();
        control.stopCatching();
        crashed.start();
    }

    /** All, or only the oracle's. Timestamps jump only with all. */
    private void shiftClocks(boolean all, long hours) {
        List<Host> wrong = all ? cluster.hosts() : List.of(leader(Groups.ORACLE));
        wrong.forEach(host -> host.clock().shiftWall(hours * 3_600_000));
    }
}
