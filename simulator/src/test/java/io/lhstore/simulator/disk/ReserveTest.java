package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A full node keeps the room that it needs to free space, and deleting data is enough to get out. */
class ReserveTest extends Script {
    private static final int ROWS = 40;

    private final String value = new Random(1)
            .ints(50_000, '!', '~')
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();

    ReserveTest() {
        controlNodes = 3;
        settings = settings.with(Setting.REPAIR_MILLIS, 5000).with(Setting.BATCH_BYTES, 64 << 10);
    }

    private void putRows(int bytes) {
        for (int row = 0; row < ROWS; row++) {
            put("row" + row + "/", value.substring(0, bytes));
        }
    }

    private static long logged(Host host) {
        return host.inspect().getCountersOrThrow("log_bytes");
    }

    @Test
    void smallCommitsDoNotGrowTheLogBeyondItsBound() {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 400_000);
        start(3, 1);
        Host host = leader(0);
        host.disk().log().setBlockBytes(4096);
        for (int commit = 0; commit < 300; commit++) {
            put("k/", "v");
            assertThat(host.disk().log().bytes()).isLessThan(800_000);
        }
    }

    /** Takes locks until one is refused, and returns how many it has. */
    private int lockRows(long start, int most) {
        int row = 0;
        while (row < most
                && await(ask(leader(0), prewrite("row" + row + "/", start, "row0/", value)))
                                .getCode()
                        == Response.Code.OK) {
            row++;
        }
        return row;
    }

    private void unlockRows(long start, int count) {
        for (int row = 0; row < count; row++) {
            await(ask(leader(0), rollback("row" + row + "/", start)));
        }
    }

    @Test
    void locksLeaveRoomForTheirCommitsAndACheckpoint() {
        settings = settings.with(Setting.DISK_RESERVE_BYTES, 1_000_000).with(Setting.LOCK_BYTES, 4_000_000);
        start(3, 1);
        cluster.hosts().forEach(host -> host.disk().log().setFreeBytes(2_500_000));
        seconds(1);
        long start = timestamp();
        int locked = lockRows(start, ROWS);
        assertThat(locked * value.length()).isBetween(500_000, 1_200_000);

        unlockRows(start, locked);
        put("k/", "again");
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
    }

    @KnownIssue("the safe point has passed a commit that waits for room")
    void aCommitThatWaitsForRoomLetsOldVersionsGo() {
        retentionMillis = 5000;
        start(3, 1);
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        seconds(1);
        CompletableFuture<Long> waiting = write(client(impatient(120_000)), "v", "k/");
        seconds(1);
        long later = timestamp();
        seconds(40);
        long safePoint = cluster.layout.safePoint();
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
        await(waiting);

        assertThat(safePoint)
                .as("the safe point has passed a commit that waits for room")
                .isGreaterThan(later);
    }

    @Test
    void aFullDiskSoonDropsACheckpointWhoseLocksHaveEnded() {
        settings = settings.with(Setting.DISK_RESERVE_BYTES, 16_000_000).with(Setting.CHECKPOINT_BYTES, 1_000_000);
        start(3, 1);
        Host host = leader(0);
        long start = timestamp();
        int locked = lockRows(start, ROWS);
        cluster.hosts().forEach(each -> each.disk().log().setFull(true));
        seconds(1);
        assertThat(host.disk().rows().checkpoint().size()).isGreaterThan(1_000_000);

        unlockRows(start, locked);
        seconds(2);
        assertThat(host.disk().rows().checkpoint().size()).isLessThan(500_000);
        cluster.hosts().forEach(each -> each.disk().log().setFull(false));
    }

    @Test
    void theLogStaysUntilACheckpointFits() {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 400_000);
        start(3, 1);
        Host host = followers(0).getFirst();
        host.disk().rows().setCheckpointRoom(0);
        putRows(value.length());
        seconds(1);
        assertThat(host.disk().log().bytes()).isGreaterThan((long) ROWS * value.length());

        host.crash();
        host.start();
        seconds(1);
        assertThat(host.inspect().getCountersOrThrow("snapshots_installed")).isZero();
        host.disk().rows().setCheckpointRoom(Long.MAX_VALUE);
        seconds(4);
        assertThat(host.disk().log().bytes()).isLessThan(400_000);
    }

    @Test
    void deletionsWaitUntilTheEarlierOnesAreFreed() {
        start(3, 1);
        Host full = followers(0).getFirst();
        full.disk().rows().setFreeingSpace(true);
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        seconds(1);
        long before = logged(full);

        Response.Code code = Response.Code.OK;
        for (int row = 0; row < 200 && code == Response.Code.OK; row++) {
            code = tryToDelete(row + value.substring(0, 3000).replace('/', '-') + "/");
        }
        assertThat(code).isEqualTo(Response.Code.DISK_FULL);
        assertThat(logged(full) - before).isBetween(100_000L, 500_000L);

        full.disk().rows().setFreeingSpace(false);
        seconds(1);
        assertThat(tryToDelete("k/")).isEqualTo(Response.Code.OK);
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
    }

    private Response.Code tryToDelete(String key) {
        long start = timestamp();
        var deletion = prewrite(key, start, key, "");
        deletion.getPrewriteBuilder().clearValue();
        Response.Code code = await(ask(leader(0), deletion)).getCode();
        await(ask(leader(0), rollback(key, start)));
        return code;
    }

    @Test
    void rollbacksTakeNoMoreOfTheReserveThanDeletionsMay() {
        start(3, 1);
        Host full = followers(0).getFirst();
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        full.disk().rows().setFreeingSpace(true);
        seconds(1);
        long before = full.inspect().getCountersOrThrow("log_bytes");

        Random random = new Random(1);
        for (int row = 0; row < 400; row++) {
            StringBuilder key = new StringBuilder();
            random.ints(3000, 'A', 'z').forEach(key::appendCodePoint);
            await(ask(leader(0), rollback(key + "/", timestamp())));
        }
        long logged = full.inspect().getCountersOrThrow("log_bytes") - before;
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
        full.disk().rows().setFreeingSpace(false);

        assertThat(logged).as("the bytes logged on a full disk").isLessThan(500_000);
    }

    /** A commit that goes through a coordinator is given up by such a check, also when its put was refused. */
    @Test
    void checksThatFindNoLockTakeOnlyAShareOfTheReserve() {
        retentionMillis = 20_000;
        settings = settings.with(Setting.DISK_RESERVE_BYTES, 4_000_000);
        start(3, 1);
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        seconds(1);
        List<Response.Code> codes =
                IntStream.range(0, 200).mapToObj(this::giveUp).toList();
        seconds(30);
        Response.Code later = giveUp(200);
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));

        assertThat(codes.subList(0, 10)).containsOnly(Response.Code.ROLLED_BACK);
        assertThat(codes.subList(100, 200)).containsOnly(Response.Code.DISK_FULL);
        assertThat(later).isEqualTo(Response.Code.ROLLED_BACK);
    }

    private Response.Code giveUp(int row) {
        Request.Builder check = request(value.substring(0, 3000).replace('/', '-') + row + "/", timestamp())
                .setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS));
        return await(ask(leader(0), check)).getCode();
    }

    private void startWithRowsAndQuickExcuses() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500).with(Setting.REPAIR_MILLIS, 6000);
        start(3, 1);
        IntStream.range(0, 20).forEach(row -> put(row + "/", "v"));
    }

    @Test
    void aLostBucketMakesNoFullNodeWriteMarkers() {
        startWithRowsAndQuickExcuses();
        Host left = leader(0);
        List<Host> others = followers(0);
        left.disk().log().setFreeBytes(0);
        others.forEach(Host::crash);
        long before = markers(left);
        eventually("it is excused", () -> cluster.layout.excused().contains(0));
        seconds(5);
        long written = markers(left) - before;
        left.disk().log().setFull(false);
        others.forEach(Host::start);

        assertThat(written).as("the markers written on a disk without room").isNotPositive();
    }

    @Test
    void markersThatRanOutOfRoomAreFinishedBeforeCleanUpGoesOn() {
        startWithRowsAndQuickExcuses();
        Host left = leader(0);
        List<Host> others = followers(0);
        left.disk().log().setFreeBytes(1000);
        others.forEach(Host::crash);
        eventually("it is excused", () -> cluster.layout.excused().contains(0));
        seconds(5);
        long some = markers(left);
        left.disk().log().setFull(false);
        seconds(2);
        long all = markers(left);
        others.forEach(Host::start);

        assertThat(some).isBetween(1L, 10L);
        assertThat(all).isEqualTo(20);
    }

    @Test
    void aPrewriteThatComesAfterItsUnmarkedRollbackLeavesNothing() {
        start(3, 1);
        put("k/", "kept");
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        seconds(1);
        long start = timestamp();
        await(ask(leader(0), rollback("k/", start)));
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
        seconds(1);
        assertThat(await(ask(leader(0), prewrite("k/", start, "k/", "late"))).getCode())
                .isEqualTo(Response.Code.OK);

        eventually("the lock has expired", () -> locks() == 0);
        assertThat(get("k/")).isEqualTo("kept");
    }

    private static long markers(Host host) {
        return host.disk().rows().everything(Range.ALL).stream()
                .filter(RowChange.CommitMarker.class::isInstance)
                .count();
    }

    @Test
    void aFullFollowerIsNotSentMoreThanItHasRoomFor() {
        start(3, 1);
        Host full = followers(0).getFirst();
        Host dead = followers(0).getLast();
        full.disk().log().setFull(true);
        seconds(1);
        putRows(value.length());
        long before = logged(full);
        dead.crash();
        seconds(10);

        assertThat(logged(full) - before).isLessThan(1 << 20);
        full.disk().log().setFull(false);
        put("k/", "again");
        dead.start();
    }

    /** What the full node has deleted is freed only by clean-up, and the bucket may need that room for its new copy. */
    @Test
    void cleanUpGoesOnBesideALeaderThatWaitsForAFullFollower() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
        start(3, 1);
        Host full = followers(0).getFirst();
        Host dead = followers(0).getLast();
        putRows(1000);
        seconds(2);
        full.disk().log().setFull(true);
        seconds(11);
        for (int row = 0; row < ROWS / 2; row++) {
            await(on(someone, begin(someone).write("row" + row + "/", null)::commit));
        }
        eventually("it has given up its rows", () -> counter("replicas_discarded") == 1);
        full.disk().log().setFreeBytes(1000);
        seconds(1);
        dead.crash();
        long discardedAt = timestamp();
        seconds(30);
        long safePoint = cluster.layout.safePoint();
        long installed = full.inspect().getCountersOrThrow("snapshots_installed");

        assertItServesAgainWithRoom(full, dead);
        assertThat(installed).isZero();
        assertThat(safePoint).isGreaterThan(discardedAt);
    }

    @Test
    void soItDoesIfThatFollowerNeverHadRoomToKeepACopy() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
        start(3, 1);
        Host full = followers(0).getFirst();
        Host dead = followers(0).getLast();
        putRows(1000);
        seconds(2);
        full.disk().log().setFreeBytes(1000);
        seconds(11);
        IntStream.range(0, ROWS / 2).forEach(row -> put("row" + row + "/", null));
        seconds(6);

        dead.crash();
        long diedAt = timestamp();
        seconds(30);
        long safePoint = cluster.layout.safePoint();
        long discarded = counter("replicas_discarded");

        assertItServesAgainWithRoom(full, dead);
        assertThat(discarded).isZero();
        assertThat(safePoint).isGreaterThan(diedAt);
    }

    private void assertItServesAgainWithRoom(Host full, Host dead) {
        full.disk().log().setFull(false);
        put("k/", "again");
        assertThat(get("row0/")).isNull();
        assertThat(get("row" + (ROWS - 1) + "/")).hasSize(1000);
        eventually("it is waited for again", () -> !cluster.layout.excused().isInForce());
        dead.start();
    }

    @Test
    void aFullFollowerGivesUpItsRowsOnlyOnceTheOthersHaveDeletedThem() {
        start(3, 1);
        putRows(1000);
        Host full = followers(0).getFirst();
        seconds(2);
        full.disk().log().setFull(true);
        seconds(1);
        put("k/", "written without it");
        seconds(10);
        assertThat(counter("replicas_discarded")).isZero();

        for (int row = 0; row < ROWS / 2; row++) {
            await(on(someone, begin(someone).write("row" + row + "/", null)::commit));
        }
        seconds(5);
        assertThat(full.inspect().getCountersOrThrow("replicas_discarded")).isOne();

        full.disk().log().setFull(false);
        eventually("it has a new copy", () -> full.inspect().getCountersOrThrow("snapshots_installed") > 0);
    }

    @Test
    void itKeepsThemIfTheyAreTheLastSoundCopyOfAKey() {
        retentionMillis = 5000;
        start(3, 1);
        putRows(1000);
        put("a/", "kept");
        Host full = followers(0).getFirst();
        seconds(2);
        full.disk().log().setFull(true);
        seconds(11);
        for (Host host : List.of(leader(0), followers(0).getLast())) {
            host.disk().rows().rot(Span.of(Recorded.encode("a/")), 1);
        }
        Hold<PeerMessage> requests = hold(PeerMessage.class, PeerMessage::hasMendRequest);
        for (int row = 0; row < ROWS / 2; row++) {
            put("row" + row + "/", null);
        }
        seconds(10);
        long discarded = counter("replicas_discarded");
        requests.release();
        full.disk().log().setFull(false);
        put("a/", "again");

        assertThat(discarded).isZero();
    }

    /** The full follower of a bucket that has since shrunk by half, once it has given up its replica. */
    private Host shrinkBesideAFullFollower() {
        retentionMillis = 5000;
        start(3, 1);
        putRows(1000);
        put("a/", "kept");
        Host full = followers(0).getFirst();
        seconds(2);
        full.disk().log().setFull(true);
        seconds(11);
        IntStream.range(0, ROWS / 2).forEach(row -> put("row" + row + "/", null));
        eventually("it has given up its rows", () -> counter("replicas_discarded") == 1);
        return full;
    }

    @Test
    void aKeyThatGoesBadOnBothOthersAfterwardsIsNotLost() {
        Host full = shrinkBesideAFullFollower();
        seconds(10);
        rotEverywhere("a/");

        assertThat(get("a/")).isEqualTo("kept");
        assertThat(counter("mends")).isPositive();
        full.disk().log().setFull(false);
    }

    @Test
    void whatItKeepsInTheirPlaceShrinksWithTheBucket() {
        Host full = shrinkBesideAFullFollower();
        assertThat(isKept(full, "row39/")).isTrue();
        IntStream.range(ROWS / 2, ROWS).forEach(row -> put("row" + row + "/", null));
        eventually("the deleted keys are gone", () -> !isKept(full, "row39/"));
        assertThat(isKept(full, "a/")).isTrue();

        full.crash();
        put("a/", null);
        full.start();
        eventually("also after a restart", () -> !isKept(full, "a/"));
        full.disk().log().setFull(false);
    }

    private static boolean isKept(Host host, String key) {
        KeptRows kept = host.disk().rows().kept();
        return kept.list().stream().anyMatch(copy -> {
            try (var rows = kept.read(copy, Span.of(Recorded.encode(key)))) {
                return !rows.next(1).isEmpty();
            }
        });
    }

    @Test
    void itKeepsThemAfterATenthIsDeleted() {
        start(3, 1);
        putRows(1000);
        Host full = followers(0).getFirst();
        seconds(2);
        full.disk().log().setFull(true);
        seconds(11);
        for (int row = 0; row < ROWS / 10; row++) {
            await(on(someone, begin(someone).write("row" + row + "/", null)::commit));
        }
        seconds(5);
        long discarded = counter("replicas_discarded");
        full.disk().log().setFull(false);

        assertThat(discarded).isZero();
    }

    @Test
    void itKeepsThemWhileAHoldWouldKeepTheirSpace() {
        start(3, 1);
        putRows(1000);
        Host full = followers(0).getFirst();
        HoldOrder.Builder hold =
                HoldOrder.newBuilder().setName("held").setTimestamp(timestamp()).setMillis(3_600_000);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(hold)));
        seconds(2);
        full.disk().log().setFull(true);
        seconds(11);
        for (int row = 0; row < ROWS / 2; row++) {
            await(on(someone, begin(someone).write("row" + row + "/", null)::commit));
        }
        seconds(5);
        long discarded = counter("replicas_discarded");
        full.disk().log().setFull(false);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(hold.clearMillis())));

        assertThat(discarded).isZero();
    }

    @Test
    void damagedDataStaysOnAFullDiskUntilItsBucketsHaveOtherCopies() {
        start(3, 1);
        putRows(1000);
        Host full = followers(0).getFirst();
        full.crash();
        startEmptyAndFull(full);
        for (int second = 0; second < 20; second++) {
            seconds(1);
            assertThat(full.refill().isSafe()).isFalse();
        }
        assertThat(full.refill().needsRoom()).isTrue();
        assertThat(full.inspect().getRefilling()).isTrue();

        full.disk().log().setFull(false);
        eventually("it is refilled", () -> full.refill().isSafe());
    }

    @Test
    void aNodeWhoseWritesAllWaitForRoomAsksForItAndKeepsItsDamagedData() {
        controlNodes = 0;
        Host full = runOutOfRoomInARefill(3);
        for (int second = 0; second < 20; second++) {
            seconds(1);
            assertThat(full.refill().isSafe()).isFalse();
        }
        assertThat(full.refill().needsRoom()).isTrue();
        assertThat(full.refill().generation()).isNotZero();

        full.disk().log().setOutOfRoom(false);
        full.hang(List.of());
        eventually("it is refilled", () -> full.refill().isSafe());
    }

    @Test
    void damagedDataGivesWayToThoseWritesOnceItsBucketsHaveMoved() {
        Host full = runOutOfRoomInARefill(4);

        eventually("it may go", () -> full.refill().isSafe() && full.refill().needsRoom());
        full.disk().log().setOutOfRoom(false);
        full.hang(List.of());
    }

    private Host runOutOfRoomInARefill(int nodes) {
        start(nodes, 1);
        putRows(1000);
        Host full = followers(0).getFirst();
        restartEmpty(full);
        until("the refill begins", () -> full.inspect().getRefilling());
        full.observeDamagedAge(1);
        full.hang(List.of(Lane.LOG, Lane.WRITE, Lane.BULK));
        full.disk().log().setOutOfRoom(true);
        return full;
    }

    @Test
    void aBucketDoesNotLeaveDamagedDataThatMayHaveItsLostKey() {
        retentionMillis = 5000;
        start(4, 1);
        put("a/", "kept");
        awaitRest();
        seconds(1);
        Host full = followers(0).getFirst();
        full.crash();
        rotEverywhere("a/");
        startEmptyAndFull(full);
        seconds(40);
        boolean wasSafe = full.refill().isSafe();

        put("a/", "again");
        eventually("the bucket has moved", () -> full.refill().isSafe());
        full.disk().log().setFull(false);
        assertThat(wasSafe).isFalse();
    }

    private void rotEverywhere(String key) {
        for (Host host : cluster.running()) {
            host.disk().rows().rot(Span.of(Recorded.encode(key)), 1);
            host.disk().rows().scrub();
        }
    }

    private void startEmptyAndFull(Host host) {
        host.replaceDisk(Disk.empty());
        host.disk().log().setFreeBytes(0);
        host.start();
        until("it runs", host::isUp);
        host.observeDamagedAge(1);
    }

    @Test
    void damagedDataStaysWhileTheOthersHaveLostAKey() {
        retentionMillis = 5000;
        start(3, 1);
        putRows(1000);
        put("a/", "kept");
        awaitRest();
        Host full = followers(0).getFirst();
        full.crash();
        rotEverywhere("a/");
        full.replaceDisk(Disk.empty());
        full.disk().log().setFreeBytes(0);
        full.start();
        seconds(20);
        boolean wasSafe = full.refill().isSafe();
        full.disk().log().setFull(false);
        seconds(20);
        boolean isSafeOnceRefilled = full.refill().isSafe();

        put("a/", "again");
        eventually("it may go", () -> full.refill().isSafe());
        assertThat(List.of(wasSafe, isSafeOnceRefilled)).containsOnly(false);
    }

    @Test
    void damagedDataStaysWhileNobodyElseHasOneOfItsBuckets() {
        start(3, 1);
        putRows(100);
        Host host = leader(0);
        List<Host> others = followers(0);
        others.forEach(Host::crash);
        restartEmpty(host);
        seconds(20);
        assertThat(host.refill().generation()).isNotZero();
        assertThat(host.refill().isSafe()).isFalse();

        others.forEach(Host::start);
        trustBesideEmptied(others::contains);
        eventually("it is refilled", () -> host.refill().isSafe());
    }
}
