package io.lhstore.simulator.catchup;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a replica is sent when it has missed far more than the others keep in memory. */
class CatchUpFaultsTest extends Script {
    @BeforeEach
    void keepLittleInMemory() {
        controlNodes = 3;
        settings = settings.with(Setting.TAIL_BYTES, 20_000).with(Setting.BATCH_BYTES, 4096);
    }

    @Test
    void fiveMinutesAndTheirSplitsComeFromTheDiskWithNoSnapshot() {
        start(3, 1);
        Host away = followers(0).getFirst();
        away.crash();
        for (int second = 0; second < 300; second++) {
            put("row" + second + "/", ".".repeat(1000));
            seconds(1);
        }
        assertThat(counter("splits")).isPositive();

        away.start();
        awaitRest();
        assertThat(counter("snapshots_installed")).isZero();
        assertThat(counter("tail_entries_read")).isGreaterThan(300);
    }

    @Test
    void aNewLeaderHasTheEntriesToo() {
        start(3, 1);
        Host away = followers(0).getFirst();
        Runnable reconnect = isolate(away.port());
        overwrite(100);
        Runnable reconnectLeader = isolate(leader(0).port());
        reconnect.run();

        assertThat(get("row/")).startsWith("99");
        assertThat(counter("snapshots_installed")).isZero();
        reconnectLeader.run();
    }

    @Test
    void writersThatOutrunAReplicaAreHeldBackUntilItHasCaughtUp() {
        // So that it is not set aside as slow, as when all nodes are overloaded alike.
        settings = settings.with(Setting.SLOW_MILLIS, 0);
        start(3, 1);
        Host behind = followers(0).getFirst();
        Runnable cure = new Limps(cluster).slowDisk(behind, 100 * MILLI);
        LongSupplier lag = () -> replica(leader(0), 0).orElseThrow().getApplied()
                - replica(behind, 0).orElseThrow().getApplied();
        // This disk only just keeps up while nothing is missing, so the replica is first made to miss something.
        Runnable reconnect = isolate(behind.port());
        overwrite(100);
        reconnect.run();
        long longestLag = 0;
        for (long end = world.now() + 120 * SECOND; longestLag < 500 || lag.getAsLong() > 50; ) {
            assertThat(world.now()).as("it catches up under load").isLessThan(end);
            put("row" + world.now() % 2 + "/", world.now() + ".".repeat(3000));
            world.run(3 * MILLI);
            longestLag = Math.max(longestLag, lag.getAsLong());
        }
        assertThat(counter("snapshots_installed")).isZero();
        cure.run();
    }

    @Test
    void beyondTheDiskAllowanceItGetsASnapshot() {
        settings = settings.with(Setting.TAIL_DISK_BYTES, 30_000);
        assertOneSnapshotAfter(() -> overwrite(100));
    }

    @Test
    void aTailLongerThanItsBucketGivesWayToASnapshotOnceItTakesMuchOfTheAllowance() {
        settings = settings.with(Setting.TAIL_DISK_BYTES, 400_000);
        assertOneSnapshotAfter(() -> overwrite(100));
    }

    @Test
    void aDiskThatIsShortOfRoomTakesNoTail() {
        settings = settings.with(Setting.DISK_RESERVE_BYTES, 900_000);
        assertOneSnapshotAfter(() -> {
            cluster.running().forEach(host -> host.disk().log().setFull(true));
            overwrite(100);
            assertThat(counter("tail_bytes_spilled")).isZero();
        });
    }

    @Test
    void theEntriesAfterASnapshotAreKeptWhateverTheLimits() {
        settings = settings.with(Setting.TAIL_BYTES, 1).with(Setting.TAIL_DISK_BYTES, 1);
        start(3, 1);
        Host away = followers(0).getFirst();
        away.crash();
        overwrite(10);
        Hold<PeerMessage> lastPart =
                hold(PeerMessage.class, message -> message.getSnapshotPart().getLast());
        away.start();
        until("the snapshot is nearly whole", lastPart::hasCaught);
        Hold<RaftMessage> lost = hold(
                        RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() > 0)
                .to(away.port());
        lastPart.release();
        until("the first entry after the snapshot is lost", lost::hasCaught);
        lost.stopCatching();
        long snapshots = counter("snapshots_installed");
        awaitRest();

        assertThat(counter("snapshots_installed")).isPositive().isEqualTo(snapshots);
    }

    @Test
    void aNodeSaysThatItHasNoCopyUntilItsSnapshotIsWhole() {
        settings = settings.with(Setting.TAIL_DISK_BYTES, 30_000);
        start(3, 1);
        Host away = followers(0).getFirst();
        away.crash();
        overwrite(100);
        Hold<PeerMessage> rows = hold(
                PeerMessage.class,
                message -> message.hasSnapshotPart()
                        && !message.getSnapshotPart().getRows().isEmpty());
        away.start();
        until("it has begun to take the snapshot", rows::hasCaught);

        assertThat(away.inspect().getCondition().getCopyingMap()).containsOnlyKeys(0);

        rows.release();
        awaitRest();
        assertThat(away.inspect().getCondition().getCopyingMap()).isEmpty();
    }

    private void assertOneSnapshotAfter(Runnable absence) {
        start(3, 1);
        Host away = followers(0).getFirst();
        away.crash();
        absence.run();
        away.start();
        awaitRest();
        assertThat(counter("snapshots_installed")).isEqualTo(1);
    }

    private void overwrite(int times) {
        for (int i = 0; i < times; i++) {
            put("row/", i + ".".repeat(1000));
            world.run(50 * MILLI);
        }
    }
}
