package io.lhstore.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node comes back to more locks than it has room for, and those that it has wait for the bucket that it puts off. */
class LockIntakeTest extends Script {
    private static final int BUCKETS = 2;
    private static final String VALUE = ".".repeat(2_000_000);

    @Test
    void aBucketThatNeedsTheNodeForAQuorumGetsItsEntries() {
        settings = settings.with(Setting.TAIL_BYTES, 1 << 30);
        startWithLittleRoom(3);
        Host late = followers(0).getFirst();
        Runnable reconnect = isolate(late.port());
        long ended = timestamp();
        lockMany(0, ended, keyIn(0, BUCKETS, "ended")).forEach(key -> send(rollback(key, ended)));

        aPrimaryEndsOnceAnotherNodeIsDown(late, reconnect);
        assertThat(counter("snapshots_sent")).isZero();
    }

    /** The other has more locks here, and its writes need no help from this node. */
    @Test
    void soItDoesBesideOneThatNeverCatchesUp() {
        settings = settings.with(Setting.TAIL_BYTES, 1 << 30);
        startWithLittleRoom(3);
        Host late = followers(0).getFirst();
        Runnable reconnect = isolate(late.port());
        IntStream.range(0, 3).forEach(i -> put(keyIn(0, BUCKETS, "missed" + i), VALUE));
        Hold<RaftMessage> old = hold(
                        RaftMessage.class,
                        message -> message.getGroup() == 1
                                && !message.getMissed()
                                && message.getEntriesCount() > 0
                                && message.getCommit() > message.getIndex() + message.getEntriesCount())
                .to(late.port());

        aPrimaryEndsOnceAnotherNodeIsDown(late, () -> {
            reconnect.run();
            until("it is sent old entries", old::hasCaught);
            repeat(old.caught.getFirst(), 400);
            old.release();
        });
    }

    private void repeat(Hold.Caught<RaftMessage> sent, int times) {
        for (int i = 1; i <= times; i++) {
            world.after(100 * World.MILLI * i, () -> cluster.wires.inject(sent.from(), sent.to(), sent.frame()));
        }
    }

    @Test
    void aBucketThatNeedsTheNodeForAQuorumGetsItsSnapshot() {
        settings = settings.with(Setting.TAIL_BYTES, 0).with(Setting.TAIL_DISK_BYTES, 0);
        startWithLittleRoom(5);
        List<Host> shared = cluster.layout.replicas(0).stream()
                .filter(cluster.layout.replicas(1)::contains)
                .map(cluster::host)
                .toList();
        assertThat(shared).hasSize(1);
        Runnable reconnect = isolate(shared.getFirst().port());
        long unfinished = timestamp();
        List<String> keys = lockMany(0, unfinished, keyIn(0, BUCKETS, "unfinished"));

        aPrimaryEndsOnceAnotherNodeIsDown(shared.getFirst(), reconnect);
        keys.forEach(key -> send(rollback(key, unfinished)));
    }

    private void aPrimaryEndsOnceAnotherNodeIsDown(Host late, Runnable reconnect) {
        long start = timestamp();
        String primary = keyIn(0, BUCKETS, "p");
        send(prewrite(primary, start, primary, "v"));
        List<String> waiting = lockMany(1, start, primary);
        List<Hold<?>> slow = List.of(
                hold(RaftMessage.class, message -> message.getGroup() == 0).to(late.port()),
                hold(
                        PeerMessage.class,
                        message -> message.hasSnapshotPart()
                                && message.getSnapshotPart().getGroup() == 0));
        reconnect.run();
        eventually("it has the waiting locks", () -> applied(late, 1) == applied(leader(1), 1));
        Host other = followers(0).stream()
                .filter(host -> !host.equals(late))
                .findFirst()
                .orElseThrow();
        other.crash();
        slow.forEach(Hold::stopCatching);

        assertThat(send(rollback(primary, start)).getCode()).isEqualTo(Code.OK);
        waiting.forEach(key -> send(rollback(key, start)));
        other.start();
    }

    private void startWithLittleRoom(int nodes) {
        settings = settings.with(Setting.LOCK_BYTES, 20 << 20)
                .with(Setting.LOCK_EXPIRY_MILLIS, 600_000)
                .with(Setting.REPAIR_MILLIS, 3_600_000);
        controlNodes = 3;
        start(nodes, BUCKETS);
    }

    private static long applied(Host host, int group) {
        return replica(host, group).map(NodeInfo.Replica::getApplied).orElse(0L);
    }

    /** About as much as a transaction may have. */
    private List<String> lockMany(int bucket, long start, String primary) {
        List<String> keys = IntStream.range(0, 33)
                .mapToObj(i -> keyIn(bucket, BUCKETS, "large" + i + "-"))
                .toList();
        keys.forEach(key ->
                assertThat(send(prewrite(key, start, primary, VALUE)).getCode()).isEqualTo(Code.OK));
        return keys;
    }
}
