package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Span;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery deletes the replicas that are left beside its survivor. Most tests have two of five left. */
class DamagedSurvivorTest extends SweepScript {
    private static final String KEPT = "site/kept";
    private static final String CHANGED = "site/changed";
    private static final String ADDED = "site/added";
    private static final String ELSEWHERE = "other/";
    private static final Span ROW = Span.of(Span.of(Recorded.encode(KEPT)).positions());

    private Host survivor;
    private Rescuer rescuer;
    private long lastTimestamp;
    private int missedBuckets;

    /** Each has another key with damage that nobody has read yet. */
    @Test
    void theValuesThatEitherHasAreKept() {
        replicas = 5;
        start(5, 1);
        store("kept", List.of(KEPT, ELSEWHERE));
        seconds(2);
        List.copyOf(cluster.hosts().subList(2, 5)).forEach(Host::destroy);
        seconds(10);
        cluster.hosts().get(0).disk().rows().rot(Span.of(Recorded.encode(KEPT)), 2);
        cluster.hosts().get(1).disk().rows().rot(Span.of(Recorded.encode(ELSEWHERE)), 2);
        recover();

        assertThat(values(List.of(KEPT, ELSEWHERE))).containsOnly("kept");
    }

    /** That one has never applied the last two values. */
    @ParameterizedTest
    @ValueSource(strings = {KEPT, CHANGED, "the row"})
    void oneThatIsBehindCatchesUpAndMendsTheSurvivor(String damaged) {
        leaveOneBehind();
        survivor.disk().rows().rot(damaged.contains("/") ? Span.of(Recorded.encode(damaged)) : ROW, 2);
        recover();

        assertThat(rescuer.doubts(timestamp())).isEmpty();
        assertThat(values(List.of(KEPT, CHANGED, ADDED, ELSEWHERE))).containsExactly("old", "new", "new", "old");
    }

    @Test
    void olderRowsAreTakenAndPutInDoubt() {
        leaveOneBeyondTheLog();
        loseTheRowButFor(ADDED);
        recover();

        for (String key : List.of(KEPT, CHANGED, "site/absent")) {
            assertThat(answer(key).getReason()).as(key).isEqualTo(Doubts.REASON);
        }
        assertThat(values(List.of(ELSEWHERE))).containsExactly("old");
        assertThat(rescuer.doubts(timestamp())).map(KeyInDoubt::cause).containsOnly(KeyInDoubt.Cause.STALE);
        rescuer.keepAll();
        seconds(1);
        assertThat(cluster.running()).noneMatch(host -> host.disk().rows().isDamagedIn(ROW));
        assertThat(List.of(answer(KEPT), answer(CHANGED), answer(ADDED)))
                .map(answer -> answer.getValue().toStringUtf8())
                .containsExactly("old", "old", "new");
    }

    /** The other replica has only the bucket's ancestor, and the doubt must outlast further splits. */
    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void soTheyAreFromOneThatHasMissedSplits(int buckets) {
        missedBuckets = buckets;
        leaveOneBeyondTheLog();
        loseTheRowButFor(ADDED);
        recover();
        growTo(2 * buckets);

        List<String> keys = List.of(KEPT, CHANGED, ADDED);
        assertThat(keys).map(key -> answer(key).getReason()).containsOnly(Doubts.REASON);
        rescuer.keepAll();
        seconds(1);
        assertThat(keys).map(key -> answer(key).getValue().toStringUtf8()).containsExactly("old", "old", "new");
    }

    @Test
    void aValueThatOnlyTheSurvivorHadIsRefused() {
        leaveOneBeyondTheLog();
        survivor.disk().rows().rot(Span.of(Recorded.encode(ADDED)), 2);
        recover();

        assertThat(answer(ADDED).getDetail()).contains("sound copy");
        assertThat(values(List.of(KEPT, CHANGED))).containsExactly("old", "new");
        cluster.hosts().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(Range.ALL))));
    }

    /** The lock is on a sound key, and asks its primary for the outcome. */
    @Test
    void aRecoveryEndsThoughATransactionsPrimaryIsLost() {
        start(3, 1);
        survivor = leader(0);
        long commit = commitOnlyThePrimary();
        followers(0).forEach(Host::destroy);
        survivor.crash();
        survivor.start();
        seconds(10);
        survivor.disk().rows().write(0, List.of(new RowChange.Mend(ROW, List.of(new RowChange.Hole(ROW, commit)))));
        recover();

        assertThat(answer(ELSEWHERE).getReason()).isEqualTo(Doubts.REASON);
        cluster.hosts().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(Range.ALL))));
    }

    /** Only the control group and the oracle are rebuilt, so the lock can go on waiting as it did before. */
    @Test
    void soDoesOneThatRebuildsNoBucket() {
        controlNodes = 3;
        start(3, 1);
        List<Host> holders = List.copyOf(cluster.hosts().subList(3, 6));
        long commit = commitOnlyThePrimary();
        world.run(50 * World.MILLI);
        List<Runnable> reconnections =
                holders.stream().map(host -> isolate(host.port())).toList();
        holders.forEach(Host::terminate);
        holders.forEach(Host::start);
        seconds(10);
        RowChange loss = new RowChange.Mend(ROW, List.of(new RowChange.Hole(ROW, commit)));
        holders.forEach(host -> host.disk().rows().write(0, List.of(loss)));
        reconnections.forEach(Runnable::run);
        seconds(5);
        List.copyOf(cluster.hosts().subList(0, 2)).forEach(Host::destroy);
        seconds(10);
        rescuer = new Rescuer(cluster);
        rescuer.begin(rescuer.recovery.plan(List.of(1, 2)).orElseThrow());
        seconds(20);
        Stage stage = cluster.layout.recovery().getStage();
        List<NodeInfo.Lock> locks = leader(0).inspect().getLocksList();
        cluster.hosts().forEach(host -> host.disk().rows().write(0, List.of(new RowChange.Clear(Range.ALL))));

        assertThat(stage).isEqualTo(Stage.DONE);
        assertThat(locks)
                .as("the committed write is not rolled back")
                .map(NodeInfo.Lock::getKey)
                .containsExactly(Recorded.encode(ELSEWHERE));
    }

    private long commitOnlyThePrimary() {
        long start = timestamp();
        send(prewrite(KEPT, start, KEPT, "new"));
        send(prewrite(ELSEWHERE, start, KEPT, "new"));
        long commit = timestamp();
        send(commit(KEPT, start, commit));
        // So that the commit is not among the bucket's last entries.
        send(prewrite("third/", timestamp(), "third/", "x"));
        send(prewrite("fourth/", timestamp(), "fourth/", "x"));
        return commit;
    }

    private void loseTheRowButFor(String key) {
        List<RowChange> left = List.of(
                survivor.disk().rows().read(Recorded.encode(key), Long.MAX_VALUE),
                new RowChange.Hole(ROW, lastTimestamp));
        survivor.disk().rows().write(0, List.of(new RowChange.Mend(ROW, left)));
    }

    private void leaveOneBeyondTheLog() {
        settings = settings.with(Setting.TAIL_BYTES, 1024).with(Setting.TAIL_DISK_BYTES, 1);
        leaveOneBehind();
    }

    private void leaveOneBehind() {
        replicas = 5;
        start(5, 1);
        store("old", List.of(KEPT, CHANGED, ELSEWHERE));
        eventually(
                "all have the values",
                () -> cluster.hosts().stream()
                        .allMatch(host -> host.disk().rows().keys().contains(Recorded.encode(KEPT))));
        survivor = leader(0);
        Host behind = followers(0).getFirst();
        List<Host> lost = followers(0).subList(1, 4);
        Runnable reconnect = isolate(behind.port());
        store("new", List.of(CHANGED, ADDED));
        store("x".repeat(200), keys("later", 40));
        growTo(missedBuckets);
        lastTimestamp = timestamp();
        seconds(5);
        lost.forEach(Host::destroy);
        seconds(10);
        reconnect.run();
        seconds(5);
    }

    private void recover() {
        List<Integer> lost =
                cluster.hosts().stream().filter(Host::isDestroyed).map(this::id).toList();
        lost.forEach(_ -> cluster.add(Member.Role.ANY));
        rescuer = new Rescuer(cluster);
        rescuer.recover(lost);
        cluster.running().forEach(host -> host.disk().rows().scrub());
        seconds(10);
    }

    private Response answer(String key) {
        return await(ask(leader(0), getAt(key, timestamp())));
    }
}
