package io.lhstore.simulator.observer;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the seeds' {@link io.lhstore.simulator.load.Mirror} seldom meets, since the safe point hardly moves in a short run. */
class ChangesFaultsTest extends Script {
    @BeforeEach
    void shortenTheRetention() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
    }

    @ParameterizedTest(name = "a checkpoint every {0} bytes")
    @ValueSource(longs = {1000, 1L << 30})
    void aHoldKeepsDeletionsThroughSplitsMovesAndRestarts(long checkpointBytes) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        start(3, 1);
        await(write(someone, "old", "k-gone/", "k-kept/"));
        long since = timestamp();
        holdDeletions("feed", since, 3_600_000);
        await(write(someone, null, "k-gone/"));
        put("k-new/", "new");
        outliveNow();
        assertThat(send(getAt("k-gone/", since)).getCode()).isEqualTo(Code.TOO_OLD);

        growTo(2);
        List<Host> first = List.copyOf(cluster.hosts());
        first.forEach(_ -> cluster.add(Member.Role.ANY));
        awaitRest();
        first.forEach(this::drain);
        eventually(
                "all has moved",
                () -> first.stream().allMatch(host -> host.inspect().getReplicaCount() == 0));
        awaitRest();
        cluster.running().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        awaitRest();
        assertThat(allChanges(since)).containsExactlyInAnyOrder("k-gone/ deleted", "k-new/ new");

        assertThatThrownBy(() -> holdDeletions("earlier", since - 1, 1000)).hasMessageContaining("too old");
        holdDeletions("later", since + 1, 3_600_000);
        holdDeletions("feed", 0, 0);
        seconds(2);
        assertThat(send(changes(since, timestamp())).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(allChanges(since + 1)).contains("k-new/ new");
    }

    @Test
    void withoutAHoldTheyAreTooOldAndNeverShort() {
        start(3, 1);
        put("k/", "old");
        long since = timestamp();
        await(write(someone, null, "k/"));
        assertThat(allChanges(since)).containsExactly("k/ deleted");

        outliveNow();

        assertThat(send(changes(since, timestamp())).getCode()).isEqualTo(Code.TOO_OLD);
        assertThatThrownBy(() -> holdDeletions("late", since, 1000)).hasMessageContaining("too old");
    }

    @Test
    void theyWaitForAnOlderLockAndLeaveAReadMark() {
        start(3, 1);
        // Until the mark that a new leader starts with lies behind.
        seconds(5);
        long since = timestamp();
        long start = timestamp();
        send(prewrite("k/", start, "k/", "late"));
        long commit = timestamp();
        long snapshot = timestamp();
        CompletableFuture<Response> answer = ask(leader(0), changes(since, snapshot));
        world.run(100 * MILLI);
        assertThat(answer).isNotDone();

        send(commit("k/", start, commit));

        assertThat(await(answer).getEntriesList())
                .map(Response.Entry::getCommit)
                .containsExactly(commit);
        assertThat(send(prewrite("other/", start, "k/", "")).getTimestamp()).isGreaterThanOrEqualTo(snapshot);
    }

    @Test
    void aDeposedLeaderGivesNone() {
        start(3, 1);
        long since = timestamp();
        Host deposed = leader(0);
        Runnable repair = isolate(deposed.port());
        Runnable resume = deposed.pause();
        put("k/", "new");
        CompletableFuture<Response> answer = ask(deposed, changes(since, timestamp()));
        resume.run();

        assertThat(await(answer).getCode()).isEqualTo(Code.RETRY);
        repair.run();
    }

    @Test
    void aRecoveryThatLosesAWriteMakesEarlierOnesTooOld() {
        controlNodes = 3;
        retentionMillis = 600_000;
        start(5, 1);
        Host survivor = followers(0).getFirst();
        List<Host> lost = List.of(leader(0), followers(0).getLast());
        Runnable repair = isolate(survivor.port());
        long start = timestamp();
        send(prewrite("k/", start, "k/", "lost"));
        send(commit("k/", start, timestamp()));
        long since = timestamp();
        lost.forEach(Host::destroy);
        repair.run();

        new Rescuer(cluster).recover(lost.stream().map(this::id).toList());

        assertThat(allChanges(0)).isEmpty();
        assertThat(send(changes(since, timestamp())).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void aFollowerMakesIdleBucketsTakeNoLease() {
        start(3, 4);
        long since = timestamp();
        for (int round = 0; round < 5; round++) {
            assertThat(allChanges(since)).isEmpty();
            world.run(100 * MILLI);
        }
        assertThat(counter("leased_reads")).isZero();
    }

    private void outliveNow() {
        long now = timestamp();
        eventually("the safe point passes it", () -> cluster.layout.safePoint() > now);
        seconds(2);
    }

    private void holdDeletions(String name, long timestamp, long millis) {
        HoldOrder.Builder order = HoldOrder.newBuilder()
                .setName(name)
                .setTimestamp(timestamp)
                .setMillis(millis)
                .setDeletionsOnly(true);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(order)));
    }

    /** Of the rows that start with k. */
    private static Request.Builder changes(long since, long timestamp) {
        return Request.newBuilder()
                .setKey(Keys.startOf(0))
                .setTimestamp(timestamp)
                .setChanges(Request.Scan.newBuilder()
                        .setSince(since)
                        .setFilter(ScanFilter.newBuilder().setRowPrefix(ByteString.copyFromUtf8("k"))));
    }

    private List<String> allChanges(long since) {
        List<String> all = new ArrayList<>();
        for (Request.Builder next = changes(since, timestamp()); !next.getKey().isEmpty(); ) {
            Response page = send(next);
            assertThat(page.getCode()).as(page.getDetail()).isEqualTo(Code.OK);
            page.getEntriesList()
                    .forEach(entry -> all.add(FrameText.key(entry.getKey()) + " "
                            + (entry.getDeleted() ? "deleted" : entry.getValue().toStringUtf8())));
            next.setKey(page.getResume());
        }
        return all;
    }
}
