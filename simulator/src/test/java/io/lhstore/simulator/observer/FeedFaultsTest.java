package io.lhstore.simulator.observer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.feed.FeedHealth;
import io.lhstore.core.oracle.Ages;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.FeedLag;
import io.lhstore.protocol.wire.FeedLease.Standing;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import io.lhstore.protocol.wire.FeedReading.Step;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the seeds' reader of a feed seldom meets: clean-up that has passed it, and its limits. */
class FeedFaultsTest extends Script {
    private static final long HOUR = 3_600_000;
    private static final Range LOWER = Range.of(0, 1);
    private static final Range UPPER = Range.of(1, 1);

    @BeforeEach
    void shortenTheRetention() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
    }

    @Test
    void theSlowestPartKeepsItsDeletionsThroughCleanUpAndCrashes() {
        start(3, 1);
        put("k/", "old");
        long since = timestamp();
        create(since, HOUR, false);
        await(write(someone, null, "k/"));
        long later = timestamp();
        acknowledge(LOWER, since, later);
        cluster.running().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        eventually("the safe point passes it", () -> cluster.layout.safePoint() > later);
        seconds(2);

        acknowledge(LOWER, since, since + 1);
        assertThat(positions()).containsExactly(later, since);
        assertThat(changes(since).getEntriesList())
                .map(Response.Entry::getDeleted)
                .containsExactly(true);
        assertThat(send(getAt("k/", since)).getCode()).isEqualTo(Code.TOO_OLD);

        acknowledge(UPPER, since, later);
        seconds(2);
        assertThat(positions()).containsExactly(later);
        assertThat(changes(since).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void aForgottenOneEndsAtItsLimitWhateverOneClockSays() {
        start(3, 1);
        long since = timestamp();
        create(since, 20_000, false);
        followers(Groups.ORACLE).getFirst().clock().shiftWall(HOUR);
        seconds(5);
        assertThat(warning()).isEmpty();
        seconds(10);
        assertThat(warning()).contains("ends in");
        FeedLag shown = leader(Groups.CONTROL).inspect().getCondition().getFeeds(0);
        assertThat(shown.getLeftMillis()).isBetween(1L, shown.getLagMillis());
        assertThat(positions()).containsExactly(since);
        seconds(10);

        assertThat(read().getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(acknowledge(Range.ALL, since, timestamp()).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(changes(since).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(warning()).contains("too old", "limit");
    }

    @Test
    void oneThatIsBehindGivesWayWhenManyDisksAreNearlyFull() {
        start(3, 1);
        create(timestamp(), 100 * HOUR, false);
        long tight = settings.get(Setting.DISK_RESERVE_BYTES) * 3 / 2;
        cluster.hosts().getFirst().disk().log().setFreeBytes(tight);
        pass(2 * HOUR);
        pass(HOUR);
        assertThat(warning()).isEmpty();

        cluster.hosts().getLast().disk().log().setFreeBytes(tight);
        seconds(10);
        assertThat(warning()).contains("ends in", "nearly full");
        pass(HOUR / 6);
        assertThat(read().getDetail()).contains("too old", "nearly full");
    }

    @Test
    void theLagIsRightWhileTimestampsAreAhead() {
        start(3, 1);
        long ahead = timestamp() + Timestamps.ofMillis(HOUR);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
        long since = timestamp();
        create(since, HOUR, false);
        long later = timestamp();
        seconds(20);
        assertThat(acknowledge(Range.ALL, since, later).getCode()).isEqualTo(Code.OK);
        seconds(2);

        assertThat(lag()).as("the lag of a reader that is 20 s behind").isBetween(15_001L, 23_000L);

        acknowledge(Range.ALL, later, timestamp());
        seconds(1);
        assertThat(lag()).as("once it has caught up").isLessThan(2000);
    }

    @Test
    void soItIsOnceTheTimeHasPassedThemAndAllNodesHaveRestarted() {
        start(3, 1);
        long since = timestamp();
        create(since, HOUR, false);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setAdvanceOracle(since + Timestamps.ofMillis(30_000))));
        long later = timestamp();
        seconds(40);
        cluster.running().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);

        assertThat(acknowledge(Range.ALL, since, later).getCode()).isEqualTo(Code.OK);
        assertThat(lag()).isBetween(30_000L, 45_000L);
    }

    @Test
    void andForAFeedThatIsCreatedAtAnEarlierSnapshot() {
        retentionMillis = HOUR;
        start(3, 1);
        long ahead = timestamp() + Timestamps.ofMillis(HOUR / 2);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(ahead)));
        long since = timestamp();
        seconds(20);

        assertThat(create(since, HOUR, false).getCode()).isEqualTo(Code.OK);
        assertThat(lag()).isBetween(14_000L, 21_000L);
    }

    @Test
    void anAcknowledgementGoesThroughOnceTheOracleIsBack() {
        start(3, 1);
        long since = timestamp();
        create(since, HOUR, false);
        seconds(2);
        long later = timestamp();
        Hold<RaftMessage> oracle = hold(RaftMessage.class, sent -> sent.getGroup() == Groups.ORACLE);
        seconds(8);
        assertThat(positions()).as("a question needs no oracle").containsExactly(since);

        world.after(10_000 * World.MILLI, oracle::stopCatching);
        assertThat(acknowledge(Range.ALL, since, later).getCode()).isEqualTo(Code.OK);
        assertThat(positions()).containsExactly(later);
        assertThat(lag()).isBetween(17_000L, 25_000L);
    }

    @Test
    void belowTheFeatureLevelOfAgesNobodyAsksForThem() {
        featureLevel = Ages.FEATURE_LEVEL - 1;
        start(3, 1);
        long since = timestamp();
        long later = timestamp();
        Hold<RaftMessage> oracle = hold(RaftMessage.class, sent -> sent.getGroup() == Groups.ORACLE);
        seconds(3);

        assertThat(create(since, HOUR, false).getCode()).isEqualTo(Code.OK);
        assertThat(acknowledge(Range.ALL, since, later).getCode()).isEqualTo(Code.OK);
        assertThat(positions()).containsExactly(later);
        oracle.stopCatching();
    }

    private long lag() {
        return leader(Groups.CONTROL).inspect().getCondition().getFeeds(0).getLagMillis();
    }

    @Test
    void clocksThatJumpEndNone() {
        start(3, 1);
        long since = timestamp();
        create(since, 60_000, false);
        for (long jump : new long[] {-2 * HOUR, 2 * HOUR, 2 * HOUR}) {
            cluster.hosts().forEach(host -> host.clock().shiftWall(jump));
            seconds(5);
            assertThat(positions()).containsExactly(since);
        }
        Host control = leader(Groups.CONTROL);
        control.crash();
        cluster.hosts().forEach(host -> host.clock().shiftWall(HOUR));
        control.start();
        seconds(30);
        assertThat(positions()).containsExactly(since);

        seconds(30);
        assertThat(read().getDetail()).contains("too old", "limit");
    }

    @Test
    void aLateAcknowledgementSkipsNothingOfANewFeedWithThatName() {
        start(3, 1);
        long since = timestamp();
        create(since, HOUR, false);
        order(FeedOrder.newBuilder().setDrop(true));
        create(timestamp(), HOUR, true);

        assertThatThrownBy(() -> acknowledge(Range.ALL, since, timestamp())).hasMessageContaining("read it again");
        assertThat(positions()).containsExactly(0L);
    }

    @Test
    void aRecoveryEndsIt() {
        start(5, 1);
        create(timestamp(), HOUR, false);
        seconds(1);
        List<Host> lost = followers(Groups.CONTROL);
        lost = lost.subList(0, lost.size() / 2 + 1);
        List<Integer> ids = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        new Rescuer(cluster).recover(ids);
        ids.forEach(_ -> cluster.add(Member.Role.ANY));

        assertThat(read().getDetail()).contains("too old", "recovered");
    }

    @Test
    void aLeaseOutlastsTheControlGroupsLeaderButNotItsReadersSilence() {
        start(3, 1);
        create(timestamp(), HOUR, false);
        assertThat(lease(1, Step.OPEN)).isEqualTo(Standing.UNBROKEN);
        long leasedAt = world.now();
        restartControlLeader();

        assertThat(lease(2, Step.OPEN)).isEqualTo(Standing.UNBROKEN);
        assertThat(world.now() - leasedAt).isGreaterThan(10_000 * World.MILLI);
        for (int renewal = 0; renewal < 5; renewal++) {
            seconds(5);
            assertThat(lease(2, Step.GO_ON)).isEqualTo(Standing.UNBROKEN);
            assertThat(lease(1, Step.GO_ON)).isEqualTo(Standing.REFUSED);
        }
        seconds(12);
        assertThat(lease(3, Step.OPEN)).isEqualTo(Standing.UNBROKEN);
        assertThat(lease(2, Step.CLOSE)).isEqualTo(Standing.BROKEN);
        assertThat(lease(1, Step.GO_ON)).isEqualTo(Standing.REFUSED);
    }

    @Test
    void itGoesBackForAPausedReaderForAnHourAndThenTellsIt() {
        start(3, 1);
        put("k/", "old");
        create(timestamp(), 100 * HOUR, false);
        long slow = timestamp();
        await(write(someone, null, "k/"));
        long fast = timestamp();
        acknowledgeAs(1, 0, fast);
        eventually("the safe point passes it", () -> cluster.layout.safePoint() > fast);
        seconds(2);

        acknowledgeAs(2, 0, slow);
        assertThat(positions()).containsExactly(slow);
        assertThat(changes(slow).getEntriesList())
                .map(Response.Entry::getDeleted)
                .containsExactly(true);
        acknowledgeAs(1, 1, timestamp());
        assertThat(positions()).as("a batch from before that moves nothing").containsExactly(slow);

        pass(2 * HOUR);
        long later = timestamp();
        acknowledgeAs(1, 3, later);
        assertThat(acknowledgeAs(3, 0, fast).getDetail()).contains("may have older values");
        assertThat(positions()).containsExactly(later);
    }

    @Test
    void itFollowsAProgramThatAcknowledgesEachBatchOnlyAfterReadingMore() {
        start(3, 1);
        create(timestamp(), 100 * HOUR, false);
        // Each batch is another reader's, and is opened two acknowledgements before its own.
        List<Long> snapshots = Stream.generate(this::timestamp).limit(8).toList();
        for (int i = 0; i < snapshots.size(); i++) {
            acknowledgeAs(i + 1, Math.max(0, i - 2), snapshots.get(i));
            assertThat(positions())
                    .as("as far as all that were open together have come")
                    .containsExactly(snapshots.get(Math.max(0, i - 2)));
        }
    }

    @Test
    void anOlderClientLeavesAWayBackForAReaderThatIsUnderWay() {
        start(3, 1);
        create(timestamp(), 100 * HOUR, false);
        lease(1, Step.OPEN);
        long leased = timestamp();
        acknowledge(Range.ALL, 0, timestamp());
        acknowledgeAs(1, 0, leased);
        assertThat(positions()).containsExactly(leased);

        lease(1, Step.CLOSE);
        long saved = timestamp();
        acknowledge(Range.ALL, 0, timestamp());
        acknowledgeAs(2, 2, saved);
        assertThat(positions()).containsExactly(saved);
    }

    @Test
    void aBatchThatIsNeverClosedComesAgainAMinuteAfterItsRowsWereTaken() {
        long paused = overtakePausedReader();
        seconds(50);
        assertThat(positions().getFirst()).isGreaterThan(paused);

        seconds(12);
        assertThat(positions()).containsExactly(paused);
        long later = take(3);
        seconds(100);
        assertThat(positions()).as("it comes again only once").containsExactly(later);
    }

    @Test
    void oneWhoseReaderWakesLaterComesAgainOnceThatFallsSilent() {
        long paused = overtakePausedReader();
        seconds(100);
        long later = take(3);
        restartControlLeader();
        for (int renewal = 0; renewal < 5; renewal++) {
            assertThat(lease(1, Step.GO_ON, paused)).isEqualTo(Standing.REFUSED);
            seconds(4);
            assertThat(positions()).as("while it may still write").containsExactly(later);
        }

        seconds(8);
        assertThat(positions()).containsExactly(paused);
    }

    @Test
    void andOnceMoreAMinuteLaterSinceItMayOnlyBePausedAgain() {
        long paused = overtakePausedReader();
        lease(1, Step.GO_ON, paused);
        seconds(12);
        assertThat(positions()).containsExactly(paused);
        long later = take(3);
        seconds(50);
        assertThat(positions()).containsExactly(later);

        seconds(12);
        assertThat(positions()).containsExactly(paused);
        long last = take(4);
        seconds(100);
        assertThat(positions()).containsExactly(last);
    }

    @Test
    void aLostBatchOutlastsTheControlGroupsLeaders() {
        long paused = overtakePausedReader();
        restartControlLeader();
        take(3);
        seconds(20);
        restartControlLeader();
        long later = take(4);
        seconds(50);
        assertThat(positions()).containsExactly(later);

        seconds(20);
        assertThat(positions()).containsExactly(paused);
        long last = take(5);
        seconds(12);
        restartControlLeader();
        seconds(100);
        assertThat(positions()).as("all batches were closed").containsExactly(last);
    }

    @Test
    void soDoesOneThatWasOnlyJustOpened() {
        start(3, 1);
        create(timestamp(), HOUR, false);
        lease(1, Step.OPEN);
        restartControlLeader();
        long paused = timestamp();
        take(2);

        seconds(70);
        assertThat(positions().getFirst()).isLessThanOrEqualTo(paused);
    }

    @Test
    void aLongBatchKeepsItsRowsAndItsWorkThoughItsPredecessorIsLostAndLeadersChange() {
        start(3, 1);
        create(timestamp(), HOUR, true);
        lease(1, Step.OPEN);
        long killed = timestamp();
        lease(1, Step.GO_ON, killed);
        lease(2, Step.OPEN);
        long snapshot = timestamp();
        for (int renewal = 1; renewal <= 60; renewal++) {
            assertThat(lease(2, Step.GO_ON, snapshot)).isNotEqualTo(Standing.REFUSED);
            seconds(4);
            if (renewal % 20 == 0) {
                restartControlLeader();
            }
        }

        acknowledgeAs(2, 0, snapshot);
        assertThat(positions()).containsExactly(killed);
    }

    /** A reader whose clock stood still may have taken its snapshot after the pause, and not know of that. */
    @Test
    void oneThatIsClosedComesAgainFromBeforeThePause() {
        start(3, 1);
        long since = timestamp();
        create(since, HOUR, false);
        lease(1, Step.OPEN);
        seconds(12);
        lease(2, Step.OPEN);
        long spare = timestamp();
        long woken = timestamp();
        lease(2, Step.CLOSE, spare);
        acknowledgeAs(1, 0, woken);
        lease(1, Step.CLOSE, woken);

        seconds(1);
        assertThat(positions().getFirst()).isBetween(since, spare);
    }

    @Test
    void aBatchThatAnotherHasAcknowledgedOverIsToldSoThoughItHadTheLease() {
        start(3, 1);
        create(timestamp(), HOUR, false);
        lease(1, Step.OPEN);
        acknowledgeAs(2, 0, timestamp());

        assertThat(lease(1, Step.GO_ON)).isEqualTo(Standing.BROKEN);
        assertThat(lease(1, Step.CLOSE)).isEqualTo(Standing.BROKEN);
    }

    @Test
    void batchesThatAreClosedInTimeNeverComeAgain() {
        start(3, 1);
        create(timestamp(), HOUR, false);
        take(1);
        seconds(20);
        long last = take(2);

        seconds(100);
        assertThat(positions()).containsExactly(last);
    }

    @Test
    void noReaderMovesItBackOverASkip() {
        long paused = overtakePausedReader();
        long skipped = timestamp();
        order(FeedOrder.newBuilder()
                .setSkips(true)
                .setAcknowledge(FeedPart.newBuilder().setLast(-1).setTimestamp(skipped)));
        take(3);

        acknowledgeAs(1, 0, paused);
        assertThat(positions()).containsExactly(skipped);
        seconds(100);
        assertThat(positions()).containsExactly(skipped);
    }

    private void restartControlLeader() {
        Host control = leader(Groups.CONTROL);
        control.crash();
        control.start();
    }

    /** Gives the snapshot of the batch of reader 1, which has fallen silent. */
    private long overtakePausedReader() {
        start(3, 1);
        create(timestamp(), HOUR, false);
        lease(1, Step.OPEN);
        long snapshot = timestamp();
        lease(1, Step.GO_ON, snapshot);
        seconds(12);
        take(2);
        return snapshot;
    }

    /** Gives the snapshot of a batch that it opens, acknowledges and closes. */
    private long take(long reader) {
        lease(reader, Step.OPEN);
        long seen = FeedStates.lastAcknowledgement(read().getFeeds(0).getPartsList());
        long snapshot = timestamp();
        acknowledgeAs(reader, seen, snapshot);
        lease(reader, Step.CLOSE);
        return snapshot;
    }

    private Standing lease(long reader, Step step) {
        return lease(reader, step, 0);
    }

    private Standing lease(long reader, Step step, long snapshot) {
        return order(FeedOrder.newBuilder()
                        .setRead(FeedPart.newBuilder().setLast(-1))
                        .setReading(FeedReading.newBuilder()
                                .setReader(reader)
                                .setStep(step)
                                .setSnapshot(snapshot)))
                .getFeeds(0)
                .getLease()
                .getStanding();
    }

    private Response acknowledgeAs(long reader, long seen, long timestamp) {
        return order(FeedOrder.newBuilder()
                .setAcknowledge(FeedPart.newBuilder().setLast(-1).setTimestamp(timestamp))
                .setReading(FeedReading.newBuilder().setReader(reader).setSeen(seen)));
    }

    private void pass(long millis) {
        world.run(millis * World.MILLI);
        seconds(10);
    }

    private String warning() {
        long now = leader(Groups.ORACLE).clock().wallMillis();
        return FeedHealth.of(cluster.layout.feeds(), now).getFirst().warning().orElse("");
    }

    private Response create(long timestamp, long limit, boolean fromEmpty) {
        return order(FeedOrder.newBuilder()
                .setCreate(FeedOrder.Create.newBuilder()
                        .setTimestamp(timestamp)
                        .setLimitMillis(limit)
                        .setFromEmpty(fromEmpty)));
    }

    private Response acknowledge(Range range, long since, long timestamp) {
        return order(FeedOrder.newBuilder()
                .setSince(since)
                .setAcknowledge(FeedPart.newBuilder()
                        .setFirst(range.first())
                        .setLast(range.last())
                        .setTimestamp(timestamp)));
    }

    private Response read() {
        return order(FeedOrder.newBuilder().setRead(FeedPart.newBuilder().setLast(-1)));
    }

    private List<Long> positions() {
        return read().getFeeds(0).getPartsList().stream()
                .map(FeedPart::getTimestamp)
                .toList();
    }

    private Response order(FeedOrder.Builder order) {
        order.setName("search").setGeneration(cluster.layout.parameters().getCluster());
        return send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setFeed(order)));
    }

    private Response changes(long since) {
        return send(Request.newBuilder()
                .setKey(Keys.startOf(0))
                .setTimestamp(timestamp())
                .setChanges(Request.Scan.newBuilder().setSince(since)));
    }
}
