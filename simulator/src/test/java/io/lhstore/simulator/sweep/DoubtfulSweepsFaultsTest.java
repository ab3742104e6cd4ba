package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where nothing says whether a sweep had deleted a key that comes back, the key is refused until somebody settles it. */
@NullMarked
class DoubtfulSweepsFaultsTest extends LostSweepsScript {
    private static final List<String> ONE = KEYS.subList(0, 1);

    private boolean isReporting;
    private ClusterJob deletion;
    private long backup;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSweepWasStoppedBeforeItsWorkWasReported(boolean rule) {
        loseBucketAfter(() -> stop(deleteUnreported(sweep(rule)))).release();

        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
        assertThat(verdicts(List.of("other/"))).containsOnly("old");
        assertThatThrownBy(() -> values(ONE))
                .hasMessageContaining(rule ? "the expiry rule of sweep" : "the `delete` of sweep");
        assertThat(new Rescuer(cluster).doubts(timestamp()))
                .extracting(KeyInDoubt::cause)
                .hasSameSizeAs(KEYS)
                .containsOnly(KeyInDoubt.Cause.REVIVED);
        isReporting = true;
        store("new", ONE);
        assertThat(verdicts(ONE)).containsOnly("new");
        end(submit(task(Action.DELETE)));
        assertThat(verdicts(KEYS)).containsOnly(ABSENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSweepThatGoesOnSettlesThemItself(boolean rule) {
        Hold<Request> steps = loseBucketAfter(() -> deleteUnreported(sweep(rule)));

        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
        isReporting = true;
        steps.release();
        eventually("it has deleted them again", () -> verdicts(KEYS).stream().allMatch(ABSENT::equals));
    }

    /** The survivors' table has only the order, with no timestamp and no pass. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theControlGroupIsLostWithAllThatKnewOfItsWork(boolean rule) {
        start(3, 1);
        store("old", KEYS);
        seconds(2);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        List<Integer> lost = doomed.stream().map(this::id).toList();
        Host survivor = followers(0).getFirst();
        Hold<Request> timestamps =
                hold(Request.class, request -> request.getTimestamps().getCount() == 1);
        Hold<Request> steps = holdStarts();
        submit(sweep(rule));
        survivor.crash();
        timestamps.release();
        steps.release();
        eventually("they are gone", () -> values(KEYS).stream().allMatch(ABSENT::equals));
        doomed.forEach(Host::destroy);
        survivor.start();
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);
        new Rescuer(cluster).recover(lost);
        someone = client();

        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
    }

    @Test
    void aRewindHadDeletedThemAndNotTheOlderOnes() {
        List<String> older = keys("site-older", 5);
        controlNodes = 3;
        start(5, 1);
        store("old", older);
        long before = timestamp();
        store("bad", KEYS);
        seconds(2);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        Host survivor = followers(0).getFirst();
        survivor.crash();
        end(submit(task(Action.REWIND).setTo(before)));
        doomed.forEach(Script::restartEmpty);
        survivor.start();
        new Rescuer(cluster).recover();

        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
        assertThat(verdicts(older)).containsOnly("old");
    }

    @Test
    void aSweepIsStoppedWhileTheRefillLoads() {
        Hold<Request> steps = loseBesideRunningDeletion();
        ClusterJob refill = beginRefill(Range.ALL, backup);
        stop(reach(deletion, now -> now.getSweep().getRefillsCount() > 0));
        finishRefill(refill, KEYS);
        steps.release();

        assertThat(verdicts(KEYS)).containsOnly(IN_DOUBT);
    }

    @Test
    void aLeaderWhoseTableIsOlderThanTheRefillsOpeningShowsNoKey() {
        Hold<Request> steps = loseBesideRunningDeletion();
        ClusterJob refill = beginRefill(Range.ALL, backup);
        load(refill, KEYS);
        seconds(1);
        Host opener = leader(0);
        List<Hold<PeerMessage>> tables = followers(0).stream()
                .map(host -> hold(
                                PeerMessage.class,
                                message -> message.getDirective().hasTable())
                        .to(host.port()))
                .toList();
        order(JobOrder.newBuilder().setRound(refill.getRound()).setFinish(JobProgress.getDefaultInstance()));
        end(refill);
        opener.terminate();
        eventually("another leads", () -> leader(0) != opener);

        Response answer = await(ask(leader(0), getAt(KEYS.getFirst(), timestamp())));
        assertThat(answer.getValue()).isEmpty();
        assertThat(answer.getDetail()).contains("has yet to hear of a recovery");
        tables.forEach(Hold::stopCatching);
        assertThat(values(KEYS)).containsOnly(ABSENT);
        opener.start();
        steps.release();
    }

    @Test
    void aCombinersAdditionsMayHaveBeenFolded() {
        List<String> record = List.of("combiner:sums:0/" + "x".repeat(24));
        controlNodes = 3;
        start(5, 1);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("sums"))));
        store("1", record);
        seconds(2);
        List<Host> doomed = List.of(leader(0), followers(0).getLast());
        Host survivor = followers(0).getFirst();
        survivor.crash();
        seconds(1);
        doomed.forEach(Script::restartEmpty);
        survivor.start();
        new Rescuer(cluster).recover();

        assertThatThrownBy(() -> values(record)).hasMessageContaining("may have folded these additions");
    }

    private static SweepTask.Builder sweep(boolean rule) {
        return rule ? task(Action.EXPIRE).setName("old").setAfterMillis(1000) : task(Action.DELETE);
    }

    private ClusterJob deleteUnreported(SweepTask.Builder task) {
        cluster.wires.tap((_, _, frame) -> isReporting ? frame : withoutSweepReports(frame));
        ClusterJob job = submit(task);
        eventually("they are gone", () -> values(KEYS).stream().allMatch(ABSENT::equals));
        return job;
    }

    private static Frame withoutSweepReports(Frame frame) {
        Frame.Builder rest = frame.toBuilder();
        rest.getPeerBuilderList().stream()
                .filter(PeerMessage.Builder::hasReport)
                .forEach(message -> message.getReportBuilder().clearSweeps());
        return rest.build();
    }

    private Hold<Request> loseBesideRunningDeletion() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        backup = timestamp();
        Hold<Request> steps = holdStarts();
        deletion = reach(submit(task(Action.DELETE)), now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        loseWithoutSurvivor();
        return steps;
    }
}
