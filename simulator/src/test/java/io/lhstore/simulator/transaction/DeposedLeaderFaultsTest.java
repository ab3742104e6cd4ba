package io.lhstore.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Casualty;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A leader sleeps with a secondary lock while its successor commits that, and the record of the commit is cleaned up. The
 * primary then tells whoever claims to hold a lock that the transaction was rolled back.
 */
class DeposedLeaderFaultsTest extends Script {
    private static final int BUCKETS = 32;

    private List<Host> down;
    private Host sleeper;
    private int bucket;
    private String secondary;
    private long start;
    private Runnable wake;
    private CompletableFuture<Response> read;

    @BeforeEach
    void askThePrimaryFromADeposedLeader() {
        controlNodes = 3;
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500)
                .with(Setting.REPAIR_MILLIS, 6000)
                .with(Setting.BALANCE_PERCENT, 1000);
        start(9, BUCKETS);
        down = followers(0);
        bucket = bucketWithout(down);
        down.forEach(Host::crash);
        eventually("a bucket is excused", () -> cluster.layout.excused().contains(0));
        seconds(10);
        sleeper = leader(bucket);
        int primaryBucket = bucketWithout(List.of(down.getFirst(), down.getLast(), sleeper));
        String primary = keyIn(primaryBucket, BUCKETS, "p");
        secondary = keyIn(bucket, BUCKETS, "secondary");

        Hold<Request> questions = hold(Request.class, Request::hasCheck);
        start = timestamp();
        send(prewrite(secondary, start, primary, "committed"));
        commitAlone(primary, start);
        long snapshot = timestamp();
        // These earn a lease that covers the snapshot.
        for (int i = 0; i < 3; i++) {
            send(getAt(keyIn(bucket, BUCKETS, "other"), timestamp()));
            world.run(50_000);
        }
        sleeper.clock().setRate(0);
        Runnable reconnect = isolate(sleeper.port());
        questions.stopCatching();
        commitAlone(primary, timestamp());
        eventually("the commit is forgotten", () -> isForgottenBy(leader(primaryBucket)));

        Wires.Port teller = leader(primaryBucket).port();
        Wires.Tap link = (from, to, frame) -> {
            if (from.equals(sleeper.port()) && frame.getRequestsCount() > 0) {
                var asked = frame.toBuilder().clearRaft().clearPeer().build();
                world.after(200, () -> cluster.wires.inject(from, teller, asked));
            } else if (to.equals(sleeper.port()) && frame.getResponsesCount() > 0) {
                var told = frame.toBuilder().clearRaft().clearPeer().build();
                world.after(200, () -> cluster.wires.inject(from, to, told));
            }
            return frame;
        };
        cluster.wires.tap(link);
        Hold<Response> rollbacks = hold(Response.class, response -> response.getCode() == Code.ROLLED_BACK);
        read = ask(sleeper, getAt(secondary, snapshot));
        until("the primary says that it was rolled back", rollbacks::hasCaught);
        rollbacks.stopCatching();
        sleeper.clock().setRate(100);
        seconds(3);
        cluster.wires.untap(link);
        wake = reconnect;
    }

    @Test
    void itShowsNoHalfOfTheTransaction() {
        wake.run();
        down.forEach(Host::start);

        Response answer = await(read);
        if (answer.getCode() != Code.TOO_OLD) {
            assertValueOrRetry(answer, "committed");
        }
        assertThat(send(getAt(secondary, timestamp())).getValue().toStringUtf8())
                .isEqualTo("committed");
    }

    @Test
    void aRecoveryFromItsLogTearsNothingUnlisted() {
        List<Host> others = cluster.running().stream()
                .filter(host -> !host.equals(sleeper) && replica(host, bucket).isPresent())
                .toList();
        others.forEach(Host::destroy);
        wake.run();
        eventually(
                "its bucket is excused too",
                () -> cluster.layout
                        .excused()
                        .contains(Range.of(bucket, Lh.level(BUCKETS)).first()));
        down.forEach(Host::start);
        others.forEach(_ -> cluster.add(Member.Role.ANY));
        seconds(1);
        down.forEach(host -> cluster.admin(host, AdminRequest.newBuilder().setTrust(true)));

        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        assertThat(rescuer.casualties).extracting(Casualty::start).containsExactly(start);
    }

    private int bucketWithout(List<Host> hosts) {
        return IntStream.range(1, BUCKETS)
                .filter(each -> hosts.stream()
                        .noneMatch(host -> cluster.layout.replicas(each).contains(id(host))))
                .findFirst()
                .orElseThrow();
    }

    private void commitAlone(String key, long at) {
        Response locked = send(prewrite(key, at, key, "committed"));
        Request.Builder commit = commit(key, at, timestamp());
        commit.getCommitBuilder().setExcusal(locked.getExcusal());
        assertThat(send(commit).getCode()).isEqualTo(Code.OK);
    }

    private boolean isForgottenBy(Host host) {
        return host.disk().rows().everything(Range.ALL).stream()
                .noneMatch(row -> row instanceof RowChange.Version version
                        && version.start() == start
                        && !version.key().equals(Recorded.encode(secondary)));
    }
}
