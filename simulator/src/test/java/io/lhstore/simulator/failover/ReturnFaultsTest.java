package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.CommitStage;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node's going and coming back may cost the others. */
class ReturnFaultsTest extends Script {
    private static final int BUCKETS = 12;

    @Test
    void everyBucketOfADeadNodeIsLedAgainAtTheFirstHeartbeatAfterTheElectionTime() {
        start(3, 4 * BUCKETS);
        Host dead = leader(0);
        dead.crash();
        world.run((settings.get(Setting.ELECTION_MILLIS) + settings.get(Setting.HEARTBEAT_MILLIS) + 20) * MILLI);

        assertThat(IntStream.range(0, 4 * BUCKETS))
                .allMatch(bucket -> cluster.leader(bucket).isPresent());
        dead.start();
    }

    @Test
    void theBucketsOfADeadNodeAreSharedOutEvenly() {
        start(3, 4 * BUCKETS);
        Host dead = leader(0);
        List<Integer> orphans = IntStream.range(0, 4 * BUCKETS)
                .filter(bucket -> leader(bucket).equals(dead))
                .boxed()
                .toList();
        dead.crash();
        seconds(2);

        assertThat(orphans.stream()
                        .collect(groupingBy(this::leader, counting()))
                        .values())
                .hasSize(2)
                .allMatch(inherited -> Math.abs(2 * inherited - orphans.size()) <= 3);
        dead.start();
    }

    @Test
    void aReplicaCatchesUpAtAPace() {
        start(3, 1);
        Host returned = followers(0).getFirst();
        Host other = followers(0).getLast();
        returned.crash();
        for (int row = 0; row < 80; row++) {
            put("row" + row + "/", row + ".".repeat(500_000));
        }
        seconds(2);
        long missed = replica(other, 0).orElseThrow().getApplied();
        LongSupplier applied = () -> replica(returned, 0).orElseThrow().getApplied();
        returned.start();
        seconds(1);
        assertThat(applied.getAsLong()).isBetween(missed / 8, missed * 3 / 4);

        eventually("it has caught up", () -> applied.getAsLong() >= missed);
    }

    @ParameterizedTest(name = "the leader dies: {0}")
    @ValueSource(booleans = {true, false})
    void aBucketOutlivesADeathWhileARestartedReplicaCatchesUp(boolean leaderDies) {
        controlNodes = 3;
        start(3, 1);
        Host returned = followers(0).getFirst();
        returned.crash();
        for (int row = 0; row < 80; row++) {
            put("row" + row + "/", row + ".".repeat(500_000));
        }
        seconds(2);
        returned.start();
        world.run(600 * MILLI);
        assertThat(replica(returned, 0).orElseThrow().getProven()).isFalse();
        Host dead = leaderDies
                ? leader(0)
                : followers(0).stream()
                        .filter(host -> !host.equals(returned))
                        .findFirst()
                        .orElseThrow();
        dead.crash();

        assertThat(await(read(client(impatient(5_000)), "row79/"))).startsWith("79");
        dead.start();
    }

    @Test
    void aQuestionAboutALockDoesNotWaitLongForAPausedNodeThatSharesNoBucket() {
        controlNodes = 3;
        start(6, BUCKETS);
        put("k/", "so that the reader knows the table");
        Host paused = leader(0);
        int far = IntStream.range(1, BUCKETS)
                .filter(bucket -> !cluster.layout.replicas(0).contains(id(leader(bucket))))
                .findFirst()
                .orElseThrow();
        String secondary = keyIn(far, BUCKETS, "secondary");
        Client owner = client();
        Recorded txn = begin(owner).write(keyIn(0, BUCKETS, "p"), "done").write(secondary, "done");
        await(on(owner, () -> txn.dieAt(CommitStage.PRIMARY_COMMITTED)));
        Runnable resume = paused.pause();
        seconds(1);
        long asked = world.now();

        assertThat(get(secondary)).isEqualTo("done");
        assertThat(world.now() - asked).isLessThan(settings.get(Setting.ELECTION_MILLIS) * MILLI);
        resume.run();
    }

    @Test
    void aNodeLeadsNothingWhileAnyOfItsReplicasIsBehind() {
        start(3, BUCKETS);
        put(keyIn(1, BUCKETS, "k"), "missed");
        Host returned = leader(0);
        Hold<PeerMessage> snapshot = hold(
                        PeerMessage.class, message -> message.getSnapshotPart().getGroup() == 1)
                .to(returned.port());
        restartEmpty(returned);
        seconds(8);
        assertThat(replica(returned, 0).orElseThrow().getProven()).isTrue();
        assertThat(returned.inspect().getLeadsList()).isEmpty();

        snapshot.release();
        eventually("it leads again", () -> leader(0).equals(returned));
    }

    @Test
    void allTheGroupsThatLagOnANodeShareOneWindow() {
        int batch = 4096;
        settings = settings.with(Setting.BATCH_BYTES, batch);
        start(3, BUCKETS);
        Host returned = leader(0);
        returned.crash();
        IntStream.range(0, 60 * BUCKETS).forEach(row -> put("row" + row + "/", ".".repeat(500)));
        seconds(2);
        Hold<RaftMessage> appends = hold(RaftMessage.class, message -> message.getEntriesCount() > 0)
                .to(returned.port());
        Hold<RaftMessage> refusals = hold(RaftMessage.class, message -> message.getKind() == RaftMessage.Kind.REFUSED)
                .from(returned.port());
        returned.start();
        seconds(1);
        refusals.release();
        world.run(20 * MILLI);

        int windowsOfTwoLeaders = 2 * 8 * batch;
        int lastAppends = BUCKETS * batch;
        assertThat(appends.caught.stream()
                        // Held entries count as lost, and a heartbeat has them sent again with a newer commit index.
                        .map(held -> held.message().toBuilder().clearCommit().build())
                        .distinct()
                        .mapToInt(RaftMessage::getSerializedSize)
                        .sum())
                .isBetween(batch, windowsOfTwoLeaders + lastAppends);
        appends.release();
    }

    @Test
    void requestsThatPiledUpInAPauseAreSentBackAndNotForwarded() {
        start(3, 1);
        put("k/", "value");
        Host paused = leader(0);
        long snapshot = timestamp();
        Runnable resume = paused.pause();
        CompletableFuture<Response> answer = ask(paused, getAt("k/", snapshot));
        seconds(3);
        resume.run();

        assertThat(await(answer).getCode()).isEqualTo(Response.Code.RETRY);
        assertThat(answer.join().getRoute().getLeader()).isEqualTo(id(leader(0)));
    }
}
