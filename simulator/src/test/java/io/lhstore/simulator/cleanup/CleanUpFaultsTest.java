package io.lhstore.simulator.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Txn;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.cluster.Client;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clean-up beside a bucket that has no quorum. Transactions that are sent step by step bypass the history. */
class CleanUpFaultsTest extends Script {
    private static final int BUCKETS = 16;

    /** The nodes whose loss takes the quorum of bucket 0, and not that of {@link #sound}. */
    private List<Host> pair;

    private int sound;
    private String inLost;
    private String inSound;

    @BeforeEach
    void startWithShortRetention() {
        controlNodes = 3;
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500)
                .with(Setting.REPAIR_MILLIS, 6000)
                .with(Setting.BALANCE_PERCENT, 1000);
        start(7, BUCKETS);
        pair = followers(0);
        sound = IntStream.range(1, BUCKETS)
                .filter(bucket -> pair.stream()
                        .noneMatch(host -> cluster.layout.replicas(bucket).contains(id(host))))
                .findFirst()
                .orElseThrow();
        inLost = keyIn(0, BUCKETS, "k");
        inSound = keyIn(sound, BUCKETS, "k");
    }

    @Test
    void theOtherDisksStayLevelAndTheMarkersGoOnceTheBucketIsBack() {
        pair.forEach(Host::crash);
        overwriteFor(25);
        int early = rowsOf(leader(sound));
        overwriteFor(60);
        assertThat(rowsOf(leader(sound))).isLessThan(early * 11 / 10);

        pair.forEach(Host::start);
        eventually("nothing is remembered", () -> cluster.hosts().stream().allMatch(host -> markers(host) == 0));
    }

    @Test
    void aReadThatWaitsForTheBucketHoldsUpCleanUpOnlyUntilItGivesUp() {
        pair.forEach(Host::crash);
        seconds(20);
        Client reader = client(impatient(60_000));
        Txn snapshot = reader.engine.begin();
        CompletableFuture<?> read = on(
                reader, () -> snapshot.get(List.of(Recorded.encode(inLost))).whenComplete((_, _) -> snapshot.close()));
        long unheld = cleanUpLagMillis();
        seconds(55);
        long held = cleanUpLagMillis();
        until("it gives up", read::isCompletedExceptionally);
        seconds(15);
        long afterwards = cleanUpLagMillis();
        pair.forEach(Host::start);

        assertThat(held).isGreaterThan(50_000);
        assertThat(List.of(unheld, afterwards)).allMatch(lag -> lag < 10_000);
    }

    private long cleanUpLagMillis() {
        return Timestamps.millis(timestamp()) - Timestamps.millis(cluster.layout.safePoint());
    }

    @ParameterizedTest(name = "it committed: {0}")
    @ValueSource(booleans = {false, true})
    void aLockThatReturnsLearnsItsOutcome(boolean committed) {
        long start = lockBoth(inSound);
        pair.forEach(Host::crash);
        send(committed ? commit(inSound, start, timestamp()) : rollback(inSound, start));
        outlive(start);

        pair.forEach(Host::start);
        assertThat(peek(inLost)).isEqualTo(committed ? "both" : "");
    }

    @Test
    void aPrimaryThatReturnsStillKnowsItsOutcome() {
        long start = lockBoth(inLost);
        Hold<Request> questions = hold(Request.class, Request::hasCheck);
        assertThat(send(commit(inLost, start, timestamp())).getCode()).isEqualTo(Code.OK);
        overwrite(inLost);
        pair.forEach(Host::crash);
        eventually("the safe point passes it", () -> cluster.layout.safePoint() > start + (10_000L << 20));

        pair.forEach(Host::start);
        seconds(5);
        questions.release();
        assertThat(peek(inSound)).isEqualTo("both");
    }

    @Test
    void aBucketThatOnlyClientsReachGoesOnTakingLocks() {
        Hold<Request> news = hold(
                Request.class,
                request -> request.hasCheck() || request.getCommit().getSecondary());
        Wires.Tap deaf = excuseAlive();

        // The shorter key is the primary.
        String primary = keyIn(sound, BUCKETS, "");
        String secondary = keyIn(0, BUCKETS, "longer");
        long commit = await(write(someone, "late", primary, secondary));
        put(primary, "later");
        eventually("the safe point passes it", () -> cluster.layout.safePoint() > commit + (10_000L << 20));
        seconds(1);

        cluster.wires.untap(deaf);
        news.stopCatching();
        assertThat(get(secondary)).isEqualTo("late");
    }

    @Test
    void markersTravelWithTheirBucket() {
        long start = lockBoth(inSound);
        pair.forEach(Host::crash);
        send(commit(inSound, start, timestamp()));
        outlive(start);
        for (int id : cluster.layout.replicas(sound)) {
            Host host = cluster.host(id);
            if (replica(host, 0).isEmpty()) {
                restartEmpty(host);
                eventually("it is refilled", () -> isProven(host, sound));
                assertThat(markers(host)).isPositive();
                // The next disk may be another bucket's second.
                eventually(
                        "so are its other buckets that can be",
                        () -> IntStream.range(0, BUCKETS)
                                .filter(bucket ->
                                        cluster.layout.replicas(bucket).contains(id))
                                .filter(bucket -> pair.stream()
                                        .noneMatch(down ->
                                                cluster.layout.replicas(bucket).contains(id(down))))
                                .allMatch(bucket -> isProven(host, bucket)));
            }
        }

        pair.forEach(Host::start);
        trustBesideEmptied(pair::contains);
        assertThat(peek(inLost)).isEqualTo("both");
    }

    @Test
    void aClientIsNotToldThatAForgottenCommitFailed() {
        pair.forEach(Host::crash);
        eventually("it is excused", () -> cluster.layout.excused().contains(0));
        seconds(2);
        long start = timestamp();
        Response locked = send(prewrite(inSound, start, inSound, "alone"));
        Request.Builder commit = commit(inSound, start, timestamp());
        commit.getCommitBuilder().setExcusal(locked.getExcusal());
        send(commit);
        outlive(start);

        Request.Builder check = request(inSound, start);
        check.getCheckBuilder().setHeld(true);
        send(check);
        check.getCheckBuilder().setHeld(false).setAbort(Request.Check.Abort.ALWAYS);
        assertThat(send(check).getTimestamp()).isEqualTo(commit.getCommit().getCommit());
        pair.forEach(Host::start);
    }

    @Test
    void aLateSecondaryOfAnExcusedPrimaryIsKeptForProof() {
        Wires.Tap deaf = excuseAlive();
        String secondary = keyIn(sound, BUCKETS, "longer");
        long commit = await(write(someone, "late", keyIn(0, BUCKETS, ""), secondary));
        seconds(3);
        assertThat(leader(sound).disk().rows().everything(Range.of(sound, 4)))
                .anyMatch(row -> row instanceof RowChange.CommitMarker marker && marker.commit() == commit);
        cluster.wires.untap(deaf);
    }

    @Test
    void aSnapshotFromANodeThatKnowsOfNoExcusalIsMarkedByItsReceiver() {
        Host sender = leader(sound);
        Host receiver = followers(sound).stream()
                .filter(host -> replica(host, 0).isEmpty())
                .findFirst()
                .orElseThrow();
        long start = lockBoth(inSound);
        pair.forEach(Host::crash);
        send(commit(inSound, start, timestamp()));
        Hold<PeerMessage> tables = hold(
                        PeerMessage.class,
                        message ->
                                message.getDirective().getTable().getExcusal().getVersion() != 0)
                .to(sender.port());
        eventually("it is excused", () -> cluster.layout.excused().contains(0));
        Hold<PeerMessage> parts = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        restartEmpty(receiver);
        seconds(1);
        parts.release();
        eventually(
                "it is refilled",
                () -> replica(receiver, sound)
                        .filter(replica -> replica.getProven())
                        .isPresent());

        assertThat(markers(sender)).isZero();
        assertThat(markers(receiver)).isPositive();
        tables.stopCatching();
        pair.forEach(Host::start);
        trustBesideEmptied(pair::contains);
    }

    @Test
    void aRecoveredBucketsLockLearnsOfItsCommit() {
        long start = lockBoth(inSound);
        pair.forEach(Host::destroy);
        send(commit(inSound, start, timestamp()));
        outlive(start);

        assertThat(recover().casualties).isEmpty();
        new Rescuer(cluster).keepAll();
        assertThat(peek(inLost)).isEqualTo("both");
    }

    @Test
    void aRecoveryFindsProofWhoseVersionIsGone() {
        long start = lockBoth(inLost);
        String stuck = keyIn(sound, BUCKETS, "stuck");
        send(prewrite(stuck, start, inLost, "both"));
        pair.forEach(Host::destroy);
        // As if the two had committed the primary by themselves.
        Request.Builder secondary = commit(inSound, start, timestamp());
        secondary.getCommitBuilder().setSecondary(true);
        send(secondary);
        outlive(start);

        recover().keepAll();
        assertThat(List.of(peek(inLost), peek(stuck))).containsOnly("both");
    }

    /** The safe point has passed the lock for the sake of its primary, whose bucket is back when the lock's own is lost. */
    @ParameterizedTest(name = "it committed: {0}")
    @ValueSource(booleans = {false, true})
    void aRecoveryListsNoTransactionThatAnExcusedPrimaryCanDecide(boolean committed) {
        long start = lockBoth(inLost);
        Hold<Request> questions = hold(Request.class, Request::hasCheck);
        send(committed ? commit(inLost, start, timestamp()) : rollback(inLost, start));
        overwrite(inLost);
        pair.forEach(Host::crash);
        eventually("the safe point passes it", () -> cluster.layout.safePoint() > start + (10_000L << 20));
        cluster.layout.replicas(sound).stream()
                .filter(id -> !cluster.layout.replicas(0).contains(id))
                .limit(2)
                .map(cluster::host)
                .forEach(Host::destroy);
        seconds(1);
        pair.forEach(Host::start);
        seconds(1);
        Advice.trust(cluster, cluster.running());
        seconds(3);
        questions.stopCatching();

        assertThat(recover().casualties).isEmpty();
        assertThat(peek(inSound)).isEqualTo(committed ? "both" : "");
    }

    private static boolean isProven(Host host, int bucket) {
        return replica(host, bucket).filter(replica -> replica.getProven()).isPresent();
    }

    private Rescuer recover() {
        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        return rescuer;
    }

    /** Bucket 0 keeps its quorum and its clients, but its nodes and the control group no longer hear each other. */
    private Wires.Tap excuseAlive() {
        List<Wires.Port> inside = cluster.layout.replicas(0).stream()
                .map(id -> cluster.host(id).port())
                .toList();
        Wires.Tap deaf = (from, to, frame) -> inside.contains(from) || inside.contains(to)
                ? frame.toBuilder().clearPeer().build()
                : frame;
        cluster.wires.tap(deaf);
        eventually("it is excused", () -> cluster.layout.excused().contains(0));
        seconds(3);
        return deaf;
    }

    private long lockBoth(String primary) {
        long start = timestamp();
        for (String key : List.of(inSound, inLost)) {
            assertThat(send(prewrite(key, start, primary, "both")).getCode()).isEqualTo(Code.OK);
        }
        return start;
    }

    /** Until the version that the transaction left in the sound bucket, if any, is gone. */
    private void outlive(long start) {
        overwrite(inSound);
        eventually(
                "its version or rollback marker is removed",
                () -> cluster.layout.safePoint() > start
                        && cluster.running().stream()
                                .flatMap(host -> host.disk().rows().everything(Range.ALL).stream())
                                .noneMatch(row -> (row instanceof RowChange.Version version && version.start() == start)
                                        || (row instanceof RowChange.RollbackMarker marker
                                                && marker.start() == start)));
    }

    private void overwrite(String key) {
        long start = timestamp();
        send(prewrite(key, start, key, "over"));
        assertThat(send(commit(key, start, timestamp())).getCode()).isEqualTo(Code.OK);
    }

    private void overwriteFor(int seconds) {
        String second = keyIn(sound, BUCKETS, "second");
        for (int i = 0; i < 10 * seconds; i++) {
            await(write(someone, "v" + world.now(), inSound, second));
            world.run(100_000);
        }
    }

    private String peek(String key) {
        Response answer = send(getAt(key, timestamp()));
        assertThat(answer.getCode()).isEqualTo(Code.OK);
        return answer.getValue().toStringUtf8();
    }

    /** Pages of outcomes stay for a quarter of an hour, whatever is excused. */
    private static List<RowChange> withoutOutcomes(Host host) {
        return host.disk().rows().everything(Range.ALL).stream()
                .filter(row ->
                        !(row instanceof RowChange.CommitMarker page && KeyKind.of(page.key()) == KeyKind.OUTCOMES))
                .toList();
    }

    private static int rowsOf(Host host) {
        return withoutOutcomes(host).size();
    }

    private static long markers(Host host) {
        return withoutOutcomes(host).stream()
                .filter(RowChange.CommitMarker.class::isInstance)
                .count();
    }
}
