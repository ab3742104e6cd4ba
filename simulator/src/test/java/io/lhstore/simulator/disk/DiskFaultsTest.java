package io.lhstore.simulator.disk;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SnapshotPart;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.MemoryLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are old, empty, damaged, failing, full or hung. The real log and rows have tests of their own. */
@Tag("quick")
class DiskFaultsTest extends Script {
    /** With two buckets, the old disk makes the child again when it replays the split. */
    @ParameterizedTest(name = "empty: {0}, buckets: {1}")
    @CsvSource({"true, 1", "false, 1", "false, 2"})
    void aBucketWaitsForTheOnlyHolderOfAWrite(boolean empty, int buckets) {
        controlNodes = 3;
        start(3, 1);
        growTo(buckets);
        awaitRest();
        int bucket = buckets - 1;
        String key = keyIn(bucket, buckets, "k");
        put(key, "old");
        Host holder = leader(bucket);
        Host forgetful = followers(bucket).getFirst();
        Disk oldDisk = empty ? Disk.empty() : forgetful.disk().copy();
        Runnable reconnect = isolate(followers(bucket).getLast().port());
        put(key, "acknowledged");
        holder.crash();
        forgetful.crash();
        forgetful.replaceDisk(oldDisk);
        forgetful.start();
        reconnect.run();

        assertThatThrownBy(() -> await(read(client(impatient(10_000)), key))).isInstanceOf(UnavailableException.class);
        holder.start();
        trustBesideEmptied(holder::equals);
        assertThat(get(key)).isEqualTo("acknowledged");
    }

    @ParameterizedTest(name = "crash at part {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void anInstallCutShortIsFetchedAgain(int part) {
        for (long delay : new long[] {0, 400, 2 * MILLI}) {
            Host receiver = emptyAFollower();
            Hold<PeerMessage> step = hold(PeerMessage.class, message -> isPart(message, part));
            until("the part is sent", step::hasCaught);
            step.release();
            world.run(delay);
            receiver.crash();
            receiver.start();
            awaitRest();
        }
        assertThat(get("k2/")).startsWith("kept");
    }

    @Test
    void aDamagedSnapshotIsFetchedAgain() {
        Host receiver = emptyAFollower();
        Hold<PeerMessage> rows = hold(
                PeerMessage.class,
                message -> !message.getSnapshotPart().getRows().isEmpty());
        until("rows are sent", rows::hasCaught);
        rows.stopCatching();
        Hold.Caught<PeerMessage> caught = rows.caught.getFirst();
        byte[] bytes = caught.message().getSnapshotPart().getRows().toByteArray();
        bytes[bytes.length / 2] ^= 1;
        Frame.Builder damaged = caught.frame().toBuilder();
        damaged.getPeerBuilder(0).getSnapshotPartBuilder().setRows(ByteString.copyFrom(bytes));
        cluster.wires.inject(caught.from(), caught.to(), damaged.build());

        Hold<PeerMessage> again =
                hold(PeerMessage.class, caught.message()::equals).to(receiver.port());
        until("the part is sent again", again::hasCaught);
        again.release();
    }

    @Test
    void aLeaderWithADamagedLogStartsOverAndIsRefilled() {
        start(3, 1);
        put("k/", "kept");
        Host damaged = leader(0);
        damaged.damageLog();
        damaged.crash();
        damaged.start();
        seconds(1);

        assertThat(get("k/")).isEqualTo("kept");
        assertThat(world.counts()).containsEntry("damage detected", 1L);
        eventually(
                "it is refilled",
                () -> damaged.isUp()
                        && replica(damaged, 0)
                                .filter(NodeInfo.Replica::getProven)
                                .isPresent());
    }

    @ParameterizedTest
    @EnumSource
    void aCommitWhoseSyncsFailIsNotAcknowledgedFromThoseLogs(MemoryLog.Failure failure) {
        controlNodes = 3;
        start(3, 1);
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        CompletableFuture<Long> commit = write(someone, "v", "k/");
        until("the commit is sent", decision::hasCaught);
        List<Host> followers = followers(0);
        followers.forEach(host -> host.disk().log().failNextAppend(failure));
        decision.release();
        until("both followers stop", () -> followers.stream().noneMatch(Host::isUp));
        world.run(100 * MILLI);
        assertThat(commit).isNotDone();

        await(commit);
        assertThat(get("k/")).isEqualTo("v");
    }

    @Test
    void fullDisksRefuseWritesEarlyAndRecoverByThemselves() {
        start(3, 2);
        put("k/", "old");
        Recorded orphan = begin(someone).write("orphan/", "v");
        await(on(someone, () -> orphan.dieAt(CommitStage.ALL_LOCKS)));
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        awaitRest();

        assertThatThrownBy(() -> await(write(client(impatient(2000)), "refused", "k/")))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("disk");
        assertThat(get("k/")).isEqualTo("old");
        assertThat(locks()).as("clean-up went on").isZero();

        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
        put("k/", "new");
    }

    @Test
    void anIdleLeaderWhoseDiskHangsIsReplacedWithinSeconds() {
        controlNodes = 3;
        start(3, 1);
        seconds(10);
        Host hung = leader(0);
        hung.hang(List.of(Lane.values()));
        long began = world.now();

        eventually("another leads", () -> !leader(0).equals(hung));
        assertThat(world.now() - began).isLessThan(5 * SECOND);
        put("k/", "v");
        hung.hang(List.of());
    }

    /** Its bucket then needs a snapshot of several parts. */
    private Host emptyAFollower() {
        if (cluster == null) {
            settings = settings.with(Setting.BATCH_BYTES, 1000);
            start(3, 1);
            IntStream.range(0, 4).forEach(i -> put("k" + i + "/", "kept" + ".".repeat(1000)));
        }
        Host follower = followers(0).getFirst();
        restartEmpty(follower);
        return follower;
    }

    private static boolean isPart(PeerMessage message, int number) {
        SnapshotPart part = message.getSnapshotPart();
        return message.hasSnapshotPart() && part.getGroup() == 0 && part.getNumber() == number;
    }
}
