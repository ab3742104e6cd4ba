package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.standby.StandbyStatus;
import io.lhstore.core.io.Span;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.StandbyFeeds;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.simulator.Rescuer;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A standby loses two disks of three, and the survivor is behind in the lower of two buckets. The script's cluster is the
 * source, and {@link Sites#promote} checks all that the standby has shown, and what it keeps.
 */
class RecoveredStandbyTest extends Script {
    private static final String LOW = keyIn(0, 2, "k");
    private static final String HIGH = keyIn(1, 2, "k");
    private static final String DELETED = keyIn(0, 2, "deleted");
    private static final String ADDED = keyIn(0, 2, "added");
    private static final String UNTOUCHED = keyIn(0, 2, "untouched");
    private static final String IN_DOUBT = "in doubt since a recovery";

    /** Far beyond the retention time of both clusters. */
    private static final int LONG_SECONDS = 20;

    private int keptMillis = 2000;
    private Cluster standby;
    private Sites sites;
    private List<Host> lost;
    private int readers;
    private Runnable beforeFollowing = () -> {};
    private Runnable behindTheSurvivor = () -> {};

    @ParameterizedTest
    @ValueSource(ints = {0, LONG_SECONDS})
    void itCopiesTheRangeAgainAndFollowsOn(int lagSeconds) {
        leaveTheSurvivorBehind(lagSeconds);
        recover();
        sites.awaitCaughtUp();

        assertThat(status().problem()).isEmpty();
        assertThat(List.of(value(LOW), value(HIGH), value(ADDED))).containsOnly("new");
        assertThat(answer(DELETED).hasValue()).isFalse();
        long fence = standby.layout.fence();
        eventually("it cleans up again", () -> standby.layout.fence() > fence);
        sites.promote();
    }

    @Test
    void soItDoesIfThereIsNoSurvivor() {
        leaveTheSurvivorBehind(0);
        lost = List.copyOf(standby.hosts().subList(0, 3));
        lost.forEach(Host::destroy);
        recover();
        sites.awaitCaughtUp();

        assertThat(value(UNTOUCHED)).isEqualTo("old");
        sites.promote();
    }

    /** Nodes that were only cut off go on as a standby of their own, and acknowledge the same feed. */
    @ParameterizedTest
    @ValueSource(ints = {0, LONG_SECONDS})
    void itFollowsOnThoughTheNodesThatWereGivenUpMoveItsFeed(int lagSeconds) {
        followWithoutTheSurvivor(0).forEach(Hold::stopCatching);
        lost = List.copyOf(standby.hosts().subList(3, 5));
        loseTheOthers(List.of());
        recover();
        sites.awaitCaughtUp();

        sites.cut = _ -> true;
        seconds(2);
        Recorded change = begin(someone);
        change.write(LOW, "newer");
        change.write(UNTOUCHED, null);
        await(on(someone, change::commit));
        seconds(2);
        FeedOrder.Builder order = FeedOrder.newBuilder()
                .setName(StandbyFeeds.name(
                        standby.layout.parameters().getCluster(), sites.job().getId()))
                .setGeneration(sites.job().getRestore().getStandby().getGeneration())
                .setAcknowledge(FeedPart.newBuilder().setLast(Range.ALL.last()).setTimestamp(timestamp()));
        Response moved =
                send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setFeed(order)));
        assertThat(moved.getCode()).isEqualTo(Response.Code.OK);
        seconds(lagSeconds);
        sites.cut = _ -> false;
        sites.awaitCaughtUp();

        assertThat(List.of(value(LOW), value(HIGH))).containsExactly("newer", "new");
        assertThat(answer(UNTOUCHED).hasValue()).isFalse();
        sites.promote();
    }

    /** Two of five replicas are left, and each has another key with damage that nobody has read yet. */
    @Test
    void itKeepsTheValuesThatEitherSurvivorHas() {
        recoverBesideRot(LOW, HIGH);

        assertThat(List.of(refusal(LOW), refusal(HIGH))).containsOnly("");
    }

    @KnownIssue("the refusal")
    void itFetchesFromItsSourceWhatNeitherHas() {
        recoverBesideRot(LOW, LOW);
        String refusal = refusal(LOW);
        await(write(someone, "again", LOW));
        sites.awaitCaughtUp();

        assertThat(value(LOW)).isEqualTo("again");
        assertThat(refusal).as("the refusal").isEmpty();
    }

    private void recoverBesideRot(String onFirst, String onSecond) {
        start(3, 1);
        standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 5).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder().setReplicas(5));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        sites = new Sites(cluster, standby, 40 * World.MILLI);
        await(write(someone, "old", LOW, HIGH));
        sites.start();
        sites.awaitCaughtUp();
        seconds(2);
        lost = List.copyOf(standby.hosts().subList(2, 5));
        loseTheOthers(List.of());
        standby.hosts().get(0).disk().rows().rot(Span.of(Recorded.encode(onFirst)), 2);
        standby.hosts().get(1).disk().rows().rot(Span.of(Recorded.encode(onSecond)), 2);

        recover();
        sites.awaitCaughtUp();
        seconds(10);
    }

    private String refusal(String key) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        standby.probe.ask(standby.leader(0).orElseThrow(), getAt(key, present()), answer::complete);
        return await(answer).getDetail();
    }

    @Test
    void soItDoesIfTheRecoveryEndsAnUpgrade() {
        featureLevel = StandbyPlans.RECOPY_LEVEL - 1;
        leaveTheSurvivorBehind(LONG_SECONDS);
        upgradeStandby();
        recover();
        sites.awaitCaughtUp();

        sites.promote();
    }

    @Test
    void noSnapshotThatTheBucketHasSkippedIsServed() {
        keptMillis = 3_600_000;
        long skipped = copyOnlyTheLowerHalfAgain(0);

        assertThatThrownBy(() -> answerAt(LOW, skipped)).hasMessageContaining("a recovery has left it with");
        assertThat(status().problem()).get().asString().contains("yet to catch up");
        sites.cut = _ -> false;
        sites.awaitCaughtUp();
        assertThat(answerAt(LOW, skipped).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    @Test
    void aPromotionInTheMiddleOfThatGoesBackToTheSnapshotThatAllHave() {
        keptMillis = 3_600_000;
        copyOnlyTheLowerHalfAgain(0);
        // The next leader has not heard the bucket name its older snapshot as its last.
        Host control = standby.leader(Groups.CONTROL).orElseThrow();
        control.crash();
        control.start();
        promoteWithoutTheSource();

        assertThat(List.of(value(LOW), value(HIGH), value(DELETED))).containsOnly("old");
        assertThat(answer(ADDED).hasValue()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifThereIsNoneTheBucketRefusesItsKeys(boolean hasCopiedAgain) {
        if (hasCopiedAgain) {
            copyOnlyTheLowerHalfAgain(LONG_SECONDS);
        } else {
            leaveTheSurvivorBehind(LONG_SECONDS);
            sites.cut = _ -> true;
            recover();
            assertThatThrownBy(() -> value(LOW)).hasMessageContaining("a recovery has left it with");
        }
        promoteWithoutTheSource();

        assertThat(status().trouble()).contains("lhstore doubts");
        assertOnlyTheLowerHalfIsRefused();
    }

    @Test
    void soItDoesIfItsSurvivorIsBehindAPromotionThatHasServed() {
        List<Hold<?>> news = followWithoutTheSurvivor(0);
        sites.promote();
        loseTheOthers(news);
        recover();

        assertOnlyTheLowerHalfIsRefused();
    }

    @Test
    void aPromotionThatGoesBackHasTheTablesOfThatSnapshot() {
        keptMillis = 3_600_000;
        List<TableEntry> old = new ArrayList<>();
        beforeFollowing = () -> {
            give(TableOrder.newBuilder().setName("pages").setCreate(true));
            give(TableOrder.newBuilder().setName("links").setCreate(true));
            seconds(2);
            old.addAll(cluster.layout.catalog().existing());
        };
        behindTheSurvivor = () -> {
            give(TableOrder.newBuilder().setName("pages").setDrop(true));
            give(TableOrder.newBuilder().setName("links").setDrop(true));
            give(TableOrder.newBuilder().setName("links").setCreate(true));
            give(TableOrder.newBuilder().setName("later").setCreate(true));
        };
        leaveTheSurvivorBehind(0);
        sites.cut = _ -> true;
        recover();
        promoteWithoutTheSource();

        assertThat(value(HIGH)).isEqualTo("old");
        assertThat(standby.layout.catalog().existing())
                .map(TableEntry::getId)
                .containsExactly(old.getFirst().getId(), old.getLast().getId());
    }

    @Test
    void aStaleBucketParksItsNotifications() {
        beforeFollowing = this::defineObserver;
        leaveTheSurvivorBehind(LONG_SECONDS);
        sites.cut = _ -> true;
        recover();
        promoteWithoutTheSource();
        seconds(10);

        assertThat(backlogs(BucketBacklog.Observer::getPending)).containsExactly(0L, 1L);
        assertThat(backlogs(BucketBacklog.Observer::getParked)).containsExactly(3L, 0L);
    }

    @Test
    void soDoesOneWhoseSurvivorHasMissedThePromotion() {
        keptMillis = 3_600_000;
        beforeFollowing = this::defineObserver;
        List<Hold<?>> news = followWithoutTheSurvivor(0);
        promoteWithoutTheSource();
        loseTheOthers(news);
        recover();
        seconds(10);

        assertThat(backlogs(BucketBacklog.Observer::getPending)).containsOnly(0L);
        assertThat(backlogs(BucketBacklog.Observer::getParked)).containsExactly(3L, 1L);
    }

    private List<Long> backlogs(ToLongFunction<BucketBacklog.Observer> count) {
        Client client = reader();
        return await(on(client, () -> Backlogs.ofAll(client.engine))).stream()
                .map(bucket ->
                        bucket.getObserversList().stream().mapToLong(count).sum())
                .toList();
    }

    private void defineObserver() {
        give(AdminRequest.newBuilder()
                .setDefineObserver(
                        ObserverDefinition.newBuilder().setName("watch").setColumnPrefix(ByteString.EMPTY)));
        seconds(2);
    }

    private void give(TableOrder.Builder order) {
        give(AdminRequest.newBuilder().setTable(order.setNow(timestamp())));
    }

    private void give(AdminRequest.Builder order) {
        await(on(someone, () -> new Orders(someone.engine, 30_000).give(order.build(), world.newDice())));
    }

    private void assertOnlyTheLowerHalfIsRefused() {
        assertThat(value(HIGH)).isEqualTo("new");
        assertThat(List.of(LOW, DELETED, ADDED))
                .allSatisfy(key -> assertThatThrownBy(() -> answer(key)).hasMessageContaining(IN_DOUBT));
        Request.Builder scan = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(present());
        assertThatThrownBy(() -> ask(scan.setScan(Request.Scan.getDefaultInstance())))
                .hasMessageContaining(IN_DOUBT);

        await(write(reader(), "mine", LOW));
        assertThat(value(LOW)).isEqualTo("mine");
        standby.running().forEach(Host::crash);
        standby.hosts().stream().filter(host -> !lost.contains(host)).forEach(Host::start);
        assertThatThrownBy(() -> value(ADDED)).hasMessageContaining(IN_DOUBT);
        assertThat(isDoubtShown()).isTrue();

        long all = standby.layout.version();
        ask(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setSettleDoubts(all)));
        seconds(2);
        assertThat(value(UNTOUCHED)).isEqualTo("old");
        assertThat(isDoubtShown()).isFalse();
    }

    private boolean isDoubtShown() {
        return standby.running().stream()
                .anyMatch(host -> host.inspect().getCondition().getHasDoubts());
    }

    /** Returns the standby's snapshot, which that bucket has passed over. */
    private long copyOnlyTheLowerHalfAgain(int lagSeconds) {
        leaveTheSurvivorBehind(lagSeconds);
        sites.cut = request -> request.hasChanges() && Keys.position(request.getKey()) < 0;
        recover();
        seconds(10);
        return status().timestamp();
    }

    private void leaveTheSurvivorBehind(int lagSeconds) {
        loseTheOthers(followWithoutTheSurvivor(lagSeconds));
    }

    /** The control group and the oracle have nodes of their own. */
    private List<Hold<?>> followWithoutTheSurvivor(int lagSeconds) {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500);
        start(3, 3);
        standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 6).forEach(i -> standby.add(i < 3 ? Member.Role.ANY : Member.Role.CONTROL, featureLevel));
        standby.init(
                cluster.layout.parameters().toBuilder().setInitialBuckets(2).setRetentionMillis(keptMillis));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        eventually(
                "clean-up will outlive the loss",
                () -> List.of(Groups.CONTROL, Groups.ORACLE).stream()
                        .allMatch(
                                group -> standby.layout.replicas(group).stream().allMatch(id -> id > 3)));
        sites = new Sites(cluster, standby, 40 * World.MILLI);
        beforeFollowing.run();
        await(write(someone, "old", LOW, HIGH, DELETED, UNTOUCHED));
        sites.start();
        sites.keepReading();
        sites.awaitCaughtUp();
        seconds(30);

        lost = new ArrayList<>(standby.hosts().subList(0, 3));
        Host survivor = lost.remove(lost.getLast().equals(standby.leader(0).orElseThrow()) ? 0 : 2);
        List<Hold<?>> news = List.of(
                new Hold<>(standby.wires, RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getEntriesCount() > 0)
                        .to(survivor.port()),
                new Hold<>(standby.wires, PeerMessage.class, PeerMessage::hasSnapshotPart).to(survivor.port()));
        Recorded change = begin(someone);
        List.of(LOW, HIGH, ADDED).forEach(key -> change.write(key, "new"));
        change.write(DELETED, null);
        await(on(someone, change::commit));
        behindTheSurvivor.run();
        sites.awaitCaughtUp();
        seconds(lagSeconds);
        return news;
    }

    private void loseTheOthers(List<Hold<?>> news) {
        lost.forEach(Host::destroy);
        news.forEach(Hold::stopCatching);
        seconds(10);
    }

    private void recover() {
        lost.forEach(_ -> standby.add(Member.Role.ANY));
        new Rescuer(standby)
                .recover(lost.stream()
                        .map(host -> standby.hosts().indexOf(host) + 1)
                        .toList());
    }

    private void upgradeStandby() {
        for (Host host : standby.running()) {
            host.terminate();
            host.install(FeatureLevel.SUPPORTED);
            host.start();
            seconds(5);
        }
    }

    private void promoteWithoutTheSource() {
        sites.cut = _ -> true;
        sites.beginPromotion();
        eventually("it is promoted", () -> sites.job().getState() == ClusterJob.State.DONE);
    }

    private StandbyStatus status() {
        return StandbyStatus.of(sites.job(), Clock.trueMillis(world));
    }

    private Client reader() {
        return new Client(standby, new History(), "reader" + ++readers, Options.DEFAULT);
    }

    private String value(String key) {
        seconds(1);
        return await(read(reader(), key));
    }

    private long present() {
        Client client = reader();
        return await(on(client, client.engine::timestamp));
    }

    private Response answer(String key) {
        return answerAt(key, present());
    }

    private Response answerAt(String key, long timestamp) {
        return ask(Request.newBuilder()
                .setKey(Recorded.encode(key))
                .setTimestamp(timestamp)
                .setGet(Request.Get.getDefaultInstance()));
    }

    private Response ask(Request.Builder request) {
        Client client = reader();
        return await(on(client, () -> client.engine.call(null, request.build(), 10_000)));
    }
}
