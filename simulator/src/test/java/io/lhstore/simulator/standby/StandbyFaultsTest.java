package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.standby.StandbyStatus;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.simulator.Campaign;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.TwoSites;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The script's cluster is the source. {@link Sites#promote} checks all that the standby has shown, and what it keeps. */
class StandbyFaultsTest extends Script {
    private static final String LOW = keyIn(0, 2, "k");
    private static final String HIGH = keyIn(1, 2, "k");

    private Cluster standby;
    private Sites sites;
    private Client reader;

    @BeforeEach
    void foundBoth() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
        start(4, 3);

        standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY, featureLevel));
        standby.init(cluster.layout.parameters().toBuilder().setInitialBuckets(2));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        sites = new Sites(cluster, standby, 40 * World.MILLI);
        reader = new Client(standby, new History(), "reader", Options.DEFAULT);
        await(write(someone, "old", LOW, HIGH));
    }

    @Test
    void theFirstSeedsPass() {
        List<String> failures = new ArrayList<>();
        Campaign campaign = new Campaign(1, failures::add);
        campaign.run(TwoSites.FIRST_SEED, 16, 4);

        assertThat(failures).isEmpty();
        assertThat(List.of(
                        "standby scans checked",
                        "promotions in the middle of a snapshot",
                        "notifications that came with a promotion"))
                .allSatisfy(
                        path -> assertThat(campaign.totals().get(path)).as(path).isPositive());
    }

    @Test
    void aPromotionTakesBackHalfATransactionHoweverLongItHasWaited() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        seconds(30);
        assertThat(await(read(reader, LOW))).isEqualTo("old");
        assertThatThrownBy(() -> await(write(reader, "mine", HIGH))).hasMessageContaining("takes no writes");
        Recorded straddling = begin(reader);
        straddling.write(LOW, "from the standby's snapshot");

        sites.cut = _ -> true;
        long began = world.now();
        long kept = sites.promote();

        assertThat(world.now() - began).isLessThan(3 * World.SECOND);
        assertThatThrownBy(() -> await(on(reader, straddling::commit))).isInstanceOf(SnapshotTooOldException.class);
        seconds(1);
        assertThat(await(write(reader, "mine", HIGH))).isGreaterThan(kept);
        sites.cut = _ -> false;
        await(write(someone, "from the old source", LOW, HIGH));
        seconds(15);
        assertThat(List.of(await(read(reader, LOW)), await(read(reader, HIGH)))).containsExactly("old", "mine");
    }

    @Test
    void soItDoesHalfOfADeletion() {
        follow();
        copyOnlyTheLowerHalfOf(null);

        sites.cut = _ -> true;
        sites.promote();

        assertThat(await(read(reader, LOW))).isEqualTo("old");
    }

    @Test
    void itsSnapshotHasTheTrueTimeThoughTimestampsAreAheadAndAClockIsSlow() {
        send(anHourAhead());
        follow();
        sites.cut = _ -> true;
        seconds(1);
        long cut = Clock.trueMillis(world);
        standby.hosts().getFirst().clock().shiftWall(-3_600_000);
        seconds(70);

        assertThat(status().takenMillis()).isBetween(cut - 10_000, cut);
        assertThat(status().problem()).isPresent();
        assertThat(standby.hosts())
                .allSatisfy(host -> assertThat(host.inspect().getCondition().getStandbyLagMillis())
                        .isBetween(70_000L, 80_000L));
    }

    @Test
    void itsRetentionTimeCountsBackFromItsSnapshotThoughItsOwnTimestampsAreAhead() {
        await(on(
                reader,
                () -> reader.engine.call(
                        null,
                        Request.newBuilder()
                                .setAdmin(AdminRequest.newBuilder()
                                        .setConfigure(AdminRequest.Configure.newBuilder()
                                                .setRetentionMillis(20_000)))
                                .build(),
                        30_000)));
        follow();
        Request ahead = anHourAhead().build();
        await(on(reader, () -> reader.engine.call(null, ahead, 30_000)));
        seconds(30);
        Request old = getAt(LOW, status().timestamp()).build();
        seconds(15);

        assertThat(await(on(reader, () -> reader.engine.call(null, old, 30_000)))
                        .getCode())
                .isEqualTo(Response.Code.OK);
        seconds(20);
        assertThat(await(on(reader, () -> reader.engine.call(null, old, 30_000)))
                        .getCode())
                .isEqualTo(Response.Code.TOO_OLD);
    }

    @Test
    void soItDoesForANewOracleThatHasNotShownThatSnapshot() {
        standby.admin(
                standby.hosts().getFirst(),
                AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(60_000)));
        sites.start();
        sites.awaitCaughtUp();
        askStandby(anHourAhead());
        seconds(70);
        Request.Builder old = getAt(LOW, status().timestamp());
        seconds(5);
        standby.leader(Groups.ORACLE).orElseThrow().kill();
        seconds(45);

        assertThat(askStandby(old).getCode()).isEqualTo(Response.Code.OK);
        seconds(45);
        assertThat(askStandby(old).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    private Request.Builder anHourAhead() {
        return Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setAdvanceOracle(timestamp() + Timestamps.ofMillis(3_600_000)));
    }

    @Test
    void aPromotedClusterServesHoweverMuchItHasYetToTakeBack() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        standby.hosts().forEach(host -> host.hang(List.of(Lane.BULK)));
        long began = world.now();
        sites.beginPromotion();
        while (!status().state().equals("promoted") && world.now() - began < 3 * World.SECOND) {
            world.run(100 * World.MILLI);
        }
        seconds(1);

        assertThat(await(read(reader, LOW))).isEqualTo("old");
        await(write(reader, "mine", LOW, HIGH));
        assertThat(world.now() - began).isLessThan(3 * World.SECOND);
        assertThat(status().trouble()).contains("still taking back");

        standby.hosts().forEach(host -> host.hang(List.of()));
        standby.hosts().forEach(Host::crash);
        standby.hosts().forEach(Host::start);
        eventually("it has settled", () -> sites.job().getState() == ClusterJob.State.DONE);
        assertThat(List.of(await(read(reader, LOW)), await(read(reader, HIGH)))).containsOnly("mine");

        sites.start();
        eventually("it is refused", () -> sites.job().getState() == ClusterJob.State.FAILED);
        assertThat(await(read(reader, LOW))).isEqualTo("mine");
    }

    @Test
    void importsAndSerializableListingsGoOnWhileItTakesBack() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        standby.hosts().forEach(host -> host.hang(List.of(Lane.BULK)));
        sites.beginPromotion();
        eventually("it is promoted", () -> status().state().equals("promoted"));
        seconds(1);

        Recorded txn = begin(reader).serializable();
        RowSpan row = new RowSpan(Recorded.encode(LOW), ByteString.EMPTY);
        assertThat(await(on(reader, () -> txn.page(row, true, 10))))
                .singleElement()
                .matches(entry -> entry.getValue().equals("old"));
        await(on(reader, txn.write(HIGH, "mine")::commit));
        assertThat(status().trouble()).contains("still taking back");

        standby.hosts().forEach(host -> host.hang(List.of()));
    }

    @Test
    void noTimestampShowsHalfOfASnapshotThatWasGivenUp() {
        keepVersionsForLong();
        follow();
        long half = copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        await(write(someone, null, LOW));
        eventually("the source cleans it up", () -> cluster.layout.safePoint() > half);
        sites.cut = _ -> false;
        sites.awaitCaughtUp();

        Response answer =
                await(on(reader, () -> reader.engine.call(null, getAt(LOW, half).build(), 10_000)));
        assertThat(answer.getCode()).isEqualTo(Response.Code.TOO_OLD);
        sites.promote();
    }

    @Test
    void aHoldCarriesTheFirstCopyOverACutAndWithoutItTheCopyStartsOver() {
        sites.cut = StandbyFaultsTest::isUpperHalf;
        sites.start();
        seconds(3);
        sites.cut = _ -> true;
        await(write(someone, null, LOW));
        seconds(40);
        NamedHold hold = cluster.layout.holds().getFirst();
        assertThat(cluster.layout.safePoint()).isEqualTo(hold.getTimestamp());
        send(Request.newBuilder()
                .setAdmin(
                        AdminRequest.newBuilder().setHold(HoldOrder.newBuilder().setName(hold.getName()))));
        seconds(10);

        sites.cut = _ -> false;
        sites.awaitCaughtUp();
        eventually("the holds are released", () -> cluster.layout.holds().isEmpty());
        sites.promote();
    }

    @Test
    void itStaysUnderTwoSecondsBehindOverEightyMilliseconds() {
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("watch"))));
        follow();
        seconds(3);
        long worst = 0;
        for (int i = 0; i < 200; i++) {
            put(LOW, "v" + i);
            world.run(50 * World.MILLI);
            worst = Math.max(worst, Timestamps.millis(timestamp() - await(on(reader, reader.engine::timestamp))));
        }
        assertThat(worst).isLessThan(2000);
    }

    @Test
    void aSnapshotThatFollowsOneThatWasGivenUpHasAHold() {
        follow();
        long first = copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        eventually("the source cleans it up", () -> cluster.layout.safePoint() > first);
        sites.cut = StandbyFaultsTest::isUpperHalf;
        eventually("it holds the next", () -> !cluster.layout.holds().isEmpty());
        sites.cut = _ -> false;
        eventually("it releases that", () -> cluster.layout.holds().isEmpty());
        sites.promote();
    }

    @Test
    void aSnapshotStaysReadableWhenALaterOneIsGivenUp() {
        keepVersionsForLong();
        follow();
        long half = copyOnlyTheLowerHalfOf("new");
        long shown = await(on(reader, reader.engine::timestamp));
        sites.cut = _ -> true;
        eventually("the source cleans it up", () -> cluster.layout.safePoint() > half);
        sites.cut = _ -> false;
        sites.awaitCaughtUp();
        seconds(1);

        Response answer = await(on(
                reader, () -> reader.engine.call(null, getAt(LOW, shown).build(), 10_000)));
        assertThat(answer.getValue().toStringUtf8()).contains("old");
        sites.promote();
    }

    @Test
    void noSnapshotIsOlderThanAnEarlierOneFromAnyNode() {
        follow();
        seconds(1);
        List<Long> shown = new ArrayList<>();
        Request one = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1))
                .build();
        for (int i = 0; i < 300; i++) {
            String node = standby.hosts().get(i % 3).self().getAddress();
            shown.add(await(on(reader, () -> reader.engine.call(node, one, 10_000)))
                    .getTimestamp());
            shown.add(await(
                    on(reader, () -> reader.engine.timestamp().thenCombine(reader.engine.timestamp(), Math::max))));
            world.run(10 * World.MILLI);
        }
        assertThat(shown).isSorted();
        assertThat(shown.getLast()).isGreaterThan(shown.getFirst());
    }

    @Test
    void nodesThatAreCutOffFromTheSourceAskThroughAnother() {
        follow();
        for (Host connected : standby.hosts()) {
            standby.cutOffFromSource = host -> !host.equals(connected);
            await(write(someone, "through " + connected.self().getAddress(), LOW, HIGH));
            sites.awaitCaughtUp();
        }
        sites.promote();
    }

    @Test
    void aRecoveredSourceIsRefused() {
        follow();
        sites.cut = _ -> true;
        seconds(2);
        loseTwoReplicasOf(cluster, 0);
        sites.cut = _ -> false;
        eventually("it stops", () -> status().state().equals("stopped"));
        assertThat(status().trouble()).contains("the source was recovered");
        sites.promote();
    }

    @Test
    void itsOwnRecoveryKeepsItsSnapshot() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        loseTwoReplicasOf(standby, 0);
        eventually("it says so", () -> status().trouble().contains("it was recovered"));
        sites.promote();
    }

    @Test
    void anAbandonedOneIsEmptyAndCanStartAgain() {
        sites.start();
        sites.awaitCaughtUp();
        sites.order(JobOrder.newBuilder().setRound(sites.job().getRound()).setAbandon(true));
        eventually("it ends", () -> sites.job().getState() == ClusterJob.State.ABANDONED);
        seconds(1);
        assertThat(await(read(reader, LOW))).isNull();
        assertThat(cluster.layout.feeds()).isEmpty();
        follow();
        sites.promote();
    }

    @Test
    void itAnswersOnlyAtTheSnapshotsThatItHasCopied() {
        keepVersionsForLong();
        follow();
        long earlier = status().timestamp();
        long commit = await(write(someone, "new", LOW));
        sites.awaitCaughtUp();
        seconds(3);

        for (long between : List.of(earlier + 1, commit + 1)) {
            Response answer = askStandby(getAt(LOW, between));
            assertThat(answer.getCode()).isEqualTo(Response.Code.TOO_OLD);
            assertThat(answer.getDetail()).contains("standby");
        }
        assertThat(askStandby(getAt(LOW, earlier)).getValue().toStringUtf8()).contains("old");
    }

    @Test
    void itListsNoChangesFromBeforeItsFirstCopy() {
        keepVersionsForLong();
        seconds(1);
        long before = timestamp();
        await(write(someone, null, LOW));
        follow();
        long first = status().timestamp();
        put(LOW, "again");
        sites.awaitCaughtUp();

        Request.Builder changes = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(status().timestamp());
        changes.getChangesBuilder().setSince(before).getFilterBuilder().setLast(Range.ALL.last());
        assertThat(askStandby(changes).getCode()).isEqualTo(Response.Code.TOO_OLD);
        changes.getChangesBuilder().setSince(first);
        assertThat(askStandby(changes).getEntriesList()).hasSize(1);
    }

    @Test
    void aNewOracleWithAnOlderTableGivesNoOlderSnapshot() {
        follow();
        long next = copyOnlyTheLowerHalfOf("new");
        Host oracle = standby.leader(Groups.ORACLE).orElseThrow();
        Host control = standby.leader(Groups.CONTROL).orElseThrow();
        Host heir = standby.hosts().stream()
                .filter(host -> !host.equals(oracle) && !host.equals(control))
                .findFirst()
                .orElseThrow();
        List<Hold<?>> holds = new ArrayList<>();
        holds.add(new Hold<>(standby.wires, RaftMessage.class, sent -> sent.getGroup() == Groups.CONTROL)
                .to(heir.port()));
        holds.add(new Hold<>(standby.wires, PeerMessage.class, PeerMessage::hasDirective).to(heir.port()));
        sites.cut = _ -> false;
        eventually("it is shown", () -> await(on(reader, reader.engine::timestamp)) >= next);

        standby.hosts().stream()
                .filter(host -> !host.equals(heir))
                .forEach(rival -> holds.add(new Hold<>(
                                standby.wires, RaftMessage.class, sent -> sent.getKind() == RaftMessage.Kind.PRE_VOTE)
                        .from(rival.port())));
        oracle.kill();
        eventually("the heir leads", () -> standby.leader(Groups.ORACLE).equals(Optional.of(heir)));

        assertThat(await(on(reader, reader.engine::timestamp))).isBetween(next, next + Timestamps.ofMillis(60_000));
        holds.forEach(Hold::release);
        oracle.start();
        assertThat(await(read(reader, LOW))).isEqualTo("new");
    }

    @Test
    void aSurvivorThatMissedThePromotionKeepsItsKeys() {
        follow();
        seconds(1);
        Host survivor = standby.host(standby.layout.replicas(0).get(2));
        survivor.kill();
        sites.cut = _ -> true;
        sites.promote();
        Hold<RaftMessage> news = new Hold<>(standby.wires, RaftMessage.class, sent -> Groups.isBucket(sent.getGroup()))
                .to(survivor.port());
        long ended = standby.leader(Groups.CONTROL).orElseThrow().inspect().getTableVersion();
        survivor.start();
        seconds(1);
        eventually("only its table is current", () -> survivor.inspect().getTableVersion() >= ended);
        news.stopCatching();
        loseTwoReplicasOf(standby, 0);

        assertThat(valuesAtStandby()).containsOnly("old");
    }

    @Test
    void itTakesBackItsPartOfALaterSnapshotThoughCleanUpHasPassedThat() {
        follow();
        long later = copyOnlyTheLowerHalfOf("new");
        Host survivor = standby.host(standby.layout.replicas(0).get(2));
        Hold<RaftMessage> news = promoteAndCleanUpWithout(survivor, later);
        survivor.kill();
        survivor.start();
        seconds(3);
        news.stopCatching();
        loseTwoReplicasOf(standby, 0);

        assertThat(valuesAtStandby()).containsOnly("old");
    }

    @Test
    void aRecoveredOneIsPromotedWithTheLastSnapshotThatAllBucketsHave() {
        setBackTheLowerHalf();

        assertThat(valuesAtStandby()).containsOnly("old");
        assertThat(status().trouble()).contains("gone back");
    }

    @Test
    void itHasWholeTransactionsThoughTheSurvivorIsSlowToSettle() {
        follow();
        long later = copyOnlyTheLowerHalfOf("new");
        Host survivor = standby.host(standby.layout.replicas(0).get(2));
        Hold<RaftMessage> news = promoteAndCleanUpWithout(survivor, later);
        news.stopCatching();
        survivor.hang(List.of(Lane.READ));
        loseTwoReplicasOf(standby, 0);
        // Time enough for a new replica to take over, if it may.
        seconds(120);
        survivor.hang(List.of());

        assertThat(valuesAtStandby()).containsOnly("old");
        eventually("it is repaired", () -> standby.layout.replicas(0).size() == 3);
    }

    private Hold<RaftMessage> promoteAndCleanUpWithout(Host survivor, long later) {
        Hold<RaftMessage> news = leaveBehind(survivor);
        sites.cut = _ -> true;
        sites.beginPromotion();
        eventually("clean-up passes both", () -> survivor.inspect().getSafePoint() > later);
        seconds(3);
        return news;
    }

    /** Promotes a standby that lost a majority long before, and whose survivor had lagged in one bucket. */
    private void setBackTheLowerHalf() {
        standby.admin(
                standby.hosts().getFirst(),
                AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(20_000)));
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.CONTROL));
        eventually(
                "clean-up will outlive the loss",
                () -> Stream.of(Groups.CONTROL, Groups.ORACLE)
                        .allMatch(
                                group -> standby.layout.replicas(group).stream().allMatch(id -> id > 3)));
        sites.start();
        sites.awaitCaughtUp();
        seconds(30);
        Host leader = standby.leader(0).orElseThrow();
        List<Host> lost = new ArrayList<>(standby.hosts().subList(0, 3));
        Host survivor = lost.remove(lost.getLast().equals(leader) ? 0 : 2);
        Hold<RaftMessage> news = new Hold<>(
                        standby.wires, RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getEntriesCount() > 0)
                .to(survivor.port());
        Hold<PeerMessage> copies =
                new Hold<>(standby.wires, PeerMessage.class, PeerMessage::hasSnapshotPart).to(survivor.port());
        await(write(someone, "new", LOW, HIGH));
        sites.awaitCaughtUp();
        seconds(1);
        sites.cut = _ -> true;
        lost.forEach(Host::destroy);
        news.stopCatching();
        copies.stopCatching();
        seconds(90);
        new Rescuer(standby).recover();
        lost.forEach(_ -> standby.add(Member.Role.ANY));
        seconds(60);
        sites.beginPromotion();
        eventually("it is promoted", () -> sites.job().getState() == ClusterJob.State.DONE);
    }

    /** It restarts, and hears no more of its buckets. */
    private Hold<RaftMessage> leaveBehind(Host host) {
        host.kill();
        Hold<RaftMessage> news =
                new Hold<>(standby.wires, RaftMessage.class, sent -> Groups.isBucket(sent.getGroup())).to(host.port());
        host.start();
        return news;
    }

    private List<String> valuesAtStandby() {
        seconds(1);
        Client later = new Client(standby, new History(), "later", Options.DEFAULT);
        return List.of(await(read(later, LOW)), await(read(later, HIGH)));
    }

    @Test
    void aRecoveredOneServesItsSnapshot() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        recoverStandby();

        assertThat(List.of(await(read(reader, LOW)), await(read(reader, HIGH)))).containsOnly("old");
    }

    @Test
    void aBucketThatARecoverySetBackRefusesTheSnapshotsThatItLacks() {
        keepVersionsForLong();
        follow();
        long earlier = status().timestamp();
        seconds(1);
        Host survivor = standby.host(standby.layout.replicas(0).get(2));
        Hold<RaftMessage> news = leaveBehind(survivor);
        put(LOW, "new");
        sites.awaitCaughtUp();
        seconds(1);
        news.stopCatching();
        recoverStandby();

        assertThatThrownBy(() -> await(read(reader, LOW))).hasMessageContaining("a recovery");
        assertThat(askStandby(getAt(LOW, earlier)).getValue().toStringUtf8()).contains("old");
    }

    @Test
    void aRecoveredOneThatIsAbandonedDropsItsFeed() {
        follow();
        seconds(2);
        recoverStandby();
        sites.cut = _ -> false;
        sites.order(JobOrder.newBuilder().setRound(sites.job().getRound()).setAbandon(true));

        eventually("its feed is dropped", () -> cluster.layout.feeds().isEmpty());
    }

    @Test
    void oneThatStopsInItsFirstCopyReleasesItsHoldAndIsNotToBePromoted() {
        sites.cut = StandbyFaultsTest::isUpperHalf;
        sites.start();
        eventually("it holds the snapshot", () -> !cluster.layout.holds().isEmpty());
        Request.Builder drop = Request.newBuilder();
        drop.getAdminBuilder()
                .getFeedBuilder()
                .setName(cluster.layout.feeds().getFirst().getName())
                .setDrop(true);
        send(drop);
        seconds(5);

        assertThat(cluster.layout.holds()).isEmpty();
        assertThat(status().problem().orElseThrow()).contains("abandon").doesNotContain("Promote");
    }

    @Test
    void theOldSourceKeepsTheChangesThatAPromotedOneLacks() {
        follow();
        long kept = sites.promote();
        await(write(someone, null, LOW));
        seconds(30);

        Request.Builder changes = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(timestamp());
        changes.getChangesBuilder().setSince(kept).getFilterBuilder().setLast(Range.ALL.last());
        assertThat(send(changes).getEntriesList()).singleElement().matches(Response.Entry::getDeleted);
    }

    @Test
    void aPromotedOneFinishesTheBackfillThatItsSourceHadBegun() {
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("watch"))));
        follow();
        sites.cut = Request::hasTimestamps;
        seconds(2);
        cluster.hosts().forEach(host -> host.hang(List.of(Lane.BULK)));
        JobOrder.Builder backfill = JobOrder.newBuilder();
        backfill.getSubmitBuilder()
                .getSweepBuilder()
                .getTaskBuilder()
                .setAction(SweepTask.Action.BACKFILL)
                .setName("watch");
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(backfill)));
        long submitted = timestamp();
        sites.cut = _ -> false;
        eventually("it begins", () -> sites.job().getRestore().getStandby().getNewest() > submitted);
        seconds(2);
        sites.cut = Request::hasTimestamps;
        cluster.hosts().forEach(host -> host.hang(List.of()));
        eventually("it has that snapshot", () -> status().timestamp() > submitted);
        sites.beginPromotion();
        seconds(10);

        for (String key : List.of(LOW, HIGH)) {
            Request.Builder list = Request.newBuilder()
                    .setKey(Keys.startOf(Keys.position(Recorded.encode(key))))
                    .setTimestamp(await(on(reader, reader.engine::timestamp)));
            list.getAskBacklogBuilder().setList(true).setPaged(true);
            assertThat(askStandby(list).getBacklog().getNoticesList())
                    .contains(Notices.notice("watch", Recorded.encode(key)));
        }
    }

    @Test
    void itCopiesNothingThatAPromotionWouldHaveNoRoomToTakeBack() {
        put(LOW, Base64.getEncoder().encodeToString(noise(60_000)));
        follow();
        setRoomBeyondReserve(30_000);
        long deleted = await(write(someone, null, LOW));
        seconds(5);
        assertThat(status().timestamp()).isLessThan(deleted);
        setRoomBeyondReserve(1L << 40);
        sites.awaitCaughtUp();
        sites.promote();
    }

    @Test
    void everyReplicaKeepsThatRoomUntilTheSnapshotIsWhole() {
        put(LOW, Base64.getEncoder().encodeToString(noise(60_000)));
        follow();
        copyOnlyTheLowerHalfOf("new");
        setRoomBeyondReserve(30_000);
        assertThat(standby.hosts()).allMatch(host -> host.inspect().getDiskFull());

        setRoomBeyondReserve(1L << 40);
        sites.cut = _ -> false;
        sites.awaitCaughtUp();
        seconds(1);
        setRoomBeyondReserve(30_000);
        assertThat(standby.hosts()).noneMatch(host -> host.inspect().getDiskFull());
    }

    @Test
    void aPromotionLeavesTheLastOfADiskAlone() {
        sites.start();
        sites.awaitCaughtUp();
        long half = copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        standby.hosts().forEach(host -> host.hang(List.of(Lane.BULK)));
        sites.beginPromotion();
        eventually("it is promoted", () -> status().state().equals("promoted"));
        standby.hosts().forEach(host -> host.disk().log().setFreeBytes(0));
        seconds(3);
        standby.hosts().forEach(host -> host.hang(List.of()));
        seconds(5);
        assertThat(standby.hosts())
                .allMatch(host -> host.disk()
                                .rows()
                                .read(Recorded.encode(LOW), Long.MAX_VALUE)
                                .commit()
                        < half);

        setRoomBeyondReserve(1L << 40);
        eventually("it has settled", () -> sites.job().getState() == ClusterJob.State.DONE);
        assertThat(await(read(reader, LOW))).isEqualTo("old");
    }

    private static byte[] noise(int bytes) {
        byte[] noise = new byte[bytes];
        new SplittableRandom(1).nextBytes(noise);
        return noise;
    }

    private void setRoomBeyondReserve(long bytes) {
        standby.hosts()
                .forEach(host -> host.disk().log().setFreeBytes(settings.get(Setting.DISK_RESERVE_BYTES) + bytes));
        seconds(1);
    }

    @ParameterizedTest
    @CsvSource({
        "old value, false",
        "old value, true",
        "new value, false",
        "new value, true",
        "stretch, false",
        "stretch, true"
    })
    void aPromotionPassesALostKeyWhichFailsUntilItIsWritten(String lost, boolean isAskedForFirst) {
        sites.start();
        sites.awaitCaughtUp();
        long half = copyOnlyTheLowerHalfOf("new");
        sites.cut = _ -> true;
        ByteString key = Recorded.encode(LOW);
        Span span = lost.equals("stretch") ? Span.of(Span.of(key).positions()) : Span.of(key);
        long before = lost.equals("old value") ? status().timestamp() : half;
        for (Host host : standby.hosts()) {
            Rows rows = host.disk().rows();
            RowChange.Version gone = rows.read(key, before);
            List<RowChange> left = new ArrayList<>(host.disk().rows().everything(span.positions()));
            left.set(left.indexOf(gone), new RowChange.Hole(span, gone.commit()));
            rows.write(0, List.of(new RowChange.Mend(span, left)));
        }
        seconds(3);
        standby.hosts().forEach(host -> host.hang(isAskedForFirst ? List.of(Lane.BULK) : List.of()));
        sites.beginPromotion();
        eventually("it is promoted", () -> status().state().equals("promoted"));
        seconds(1);
        var early = read(reader, LOW);
        seconds(1);
        standby.hosts().forEach(host -> host.hang(List.of()));

        assertThatThrownBy(() -> await(early)).hasMessageContaining("no replica has a sound copy");
        eventually("it has settled", () -> sites.job().getState() == ClusterJob.State.DONE);
        standby.hosts().forEach(Host::crash);
        standby.hosts().forEach(Host::start);
        seconds(30);
        assertThatThrownBy(() -> await(read(reader, LOW))).hasMessageContaining("no replica has a sound copy");
        await(write(reader, "cured", LOW));
        assertThat(List.of(await(read(reader, LOW)), await(read(reader, HIGH)))).containsExactly("cured", "old");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStuckOneLetsItsSourceCleanUpAndCatchesUpLater(boolean hasHold) {
        follow();
        long first = copyOnlyTheLowerHalfOf("new");
        if (hasHold) {
            sites.cut = _ -> true;
            eventually("the source cleans it up", () -> cluster.layout.safePoint() > first);
            sites.cut = StandbyFaultsTest::isUpperHalf;
            eventually("it holds the next", () -> !cluster.layout.holds().isEmpty());
        }
        long stuck = sites.job().getRestore().getStandby().getNewest();
        seconds(70);
        long commit = await(write(someone, "newer", LOW, HIGH));
        seconds(30);

        assertThat(cluster.layout.safePoint()).isGreaterThan(commit);
        assertThat(sites.job().getRestore().getStandby().getNewest()).isEqualTo(stuck);
        assertThat(status().trouble()).contains("not copying");
        sites.cut = _ -> false;
        sites.awaitCaughtUp();
        sites.promote();
    }

    @Test
    void aHeldSnapshotOutlastsThePromotionForReadersOnly() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        long held = holdAtStandby();
        Recorded straddling = begin(reader);
        straddling.write(LOW, "from the standby's snapshot");
        sites.cut = _ -> true;
        sites.promote();
        seconds(1);
        await(write(reader, "mine", HIGH));
        seconds(30);

        Request.Builder scan = Request.newBuilder()
                .setKey(Keys.startOf(0))
                .setTimestamp(held)
                .setScan(Request.Scan.getDefaultInstance());
        assertThat(askStandby(scan).getEntriesList())
                .singleElement()
                .matches(entry -> entry.getValue().toStringUtf8().contains("old"));
        assertThat(askStandby(getAt(HIGH, held)).getValue().toStringUtf8()).contains("old");
        assertThat(askStandby(getAt(HIGH, held + 1)).getCode()).isEqualTo(Response.Code.TOO_OLD);
        assertThatThrownBy(() -> await(on(reader, straddling::commit))).isInstanceOf(SnapshotTooOldException.class);
    }

    @Test
    void noBucketOpensWhileTheOracleGivesAHeldSnapshotForThePresent() {
        follow();
        copyOnlyTheLowerHalfOf("new");
        holdAtStandby();
        Hold<RaftMessage> news = new Hold<>(
                standby.wires,
                RaftMessage.class,
                sent -> sent.getGroup() == Groups.ORACLE && sent.getEntriesCount() > 0);
        sites.order(JobOrder.newBuilder().setRound(sites.job().getRound()).setPromote(true));
        seconds(2);

        assertThat(status().state()).isEqualTo("promoting");
        news.release();
        eventually("it has settled", () -> sites.job().getState() == ClusterJob.State.DONE);
    }

    @Test
    void itRefusesAHoldBetweenTwoSnapshots() {
        keepVersionsForLong();
        follow();
        seconds(3);

        assertThatThrownBy(() -> hold(status().timestamp() - 1)).hasMessageContaining("has no snapshot at");
    }

    @Test
    void aSnapshotIsKeptForTheRetentionTimeAfterALongCut() {
        standby.admin(
                standby.hosts().getFirst(),
                AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(20_000)));
        sites.start();
        sites.awaitCaughtUp();
        sites.cut = Request::hasTimestamps;
        seconds(60);
        long shown = status().timestamp();
        sites.cut = _ -> false;
        sites.awaitCaughtUp();

        seconds(12);
        Response answer = askStandby(getAt(LOW, shown));
        assertThat(answer.getCode()).as(answer.getDetail()).isEqualTo(Response.Code.OK);
        seconds(25);
        assertThat(askStandby(getAt(LOW, shown)).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    private long holdAtStandby() {
        long snapshot = status().timestamp();
        assertThat(hold(snapshot).getCode()).isEqualTo(Response.Code.OK);
        return snapshot;
    }

    private Response hold(long snapshot) {
        return askStandby(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setHold(HoldOrder.newBuilder()
                                .setName("report")
                                .setTimestamp(snapshot)
                                .setMillis(600_000))));
    }

    /** Without its source, from which it would catch up. */
    private void recoverStandby() {
        sites.cut = _ -> true;
        loseTwoReplicasOf(standby, 0);
        eventually("it says so", () -> status().trouble().contains("it was recovered"));
        seconds(1);
        reader = new Client(standby, new History(), "later", Options.DEFAULT);
    }

    private Response askStandby(Request.Builder request) {
        return await(on(reader, () -> reader.engine.call(null, request.build(), 10_000)));
    }

    private void keepVersionsForLong() {
        standby.admin(
                standby.hosts().getFirst(),
                AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(3_600_000)));
    }

    private void follow() {
        sites.start();
        sites.keepReading();
        sites.awaitCaughtUp();
    }

    /** Returns the snapshot that has the value. */
    private long copyOnlyTheLowerHalfOf(String value) {
        sites.cut = Request::hasTimestamps;
        seconds(2);
        long commit = await(write(someone, value, LOW, HIGH));
        sites.cut = StandbyFaultsTest::isUpperHalf;
        eventually("it begins", () -> sites.job().getRestore().getStandby().getNewest() > commit);
        seconds(2);
        return sites.job().getRestore().getStandby().getNewest();
    }

    private static boolean isUpperHalf(Request request) {
        return request.hasChanges() && Keys.position(request.getKey()) < 0;
    }

    private StandbyStatus status() {
        return StandbyStatus.of(sites.job(), Clock.trueMillis(world));
    }

    private static void loseTwoReplicasOf(Cluster site, int bucket) {
        List<Integer> lost = List.copyOf(site.layout.replicas(bucket).subList(0, 2));
        lost.forEach(id -> site.host(id).destroy());
        new Rescuer(site).recover(lost);
        lost.forEach(_ -> site.add(Member.Role.ANY));
    }
}
