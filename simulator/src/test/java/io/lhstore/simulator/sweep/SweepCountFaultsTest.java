package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.SweepScript;
import io.lhstore.simulator.world.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sweep acts on each key once and counts it once, wherever it is cut short. */
@NullMarked
class SweepCountFaultsTest extends SweepScript {
    private static final List<String> KEYS = keys("site", 5000);

    @ParameterizedTest
    @CsvSource({"DELETE,1", "DELETE,4", "REWIND,1", "BACKFILL,1", "BACKFILL,4"})
    void itsNodeCrashesAndItsBucketSplits(Action action, int buckets) {
        controlNodes = 3;
        start(3, 1);
        long empty = timestamp();
        store("old", KEYS);
        seconds(3);
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(ObserverDefinition.newBuilder().setName("o"))));
        seconds(3);
        long written = timestamp();
        Map<ByteString, Set<Long>> commits = new HashMap<>();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && version.commit() > written) {
                ByteString key = version.key();
                if (KeyKind.of(key).isInternal()
                        ? KeyKind.of(key).notifies()
                        : key.toStringUtf8().contains("site")) {
                    commits.computeIfAbsent(
                                    KeyKind.of(key).isInternal() ? Notices.subject(key) : key, _ -> new HashSet<>())
                            .add(version.commit());
                }
            }
        });
        Host sweeper = leader(0);
        Hold<PeerMessage> reports = hold(
                        PeerMessage.class, message -> message.getReport().getSweepsCount() > 0)
                .from(sweeper.port());
        ClusterJob job = submit(task(action).setName("o").setTo(empty));
        until("it is under way", () -> commits.size() > 1500);
        sweeper.crash();
        reports.stopCatching();
        assertThat(commits.size()).isLessThan(KEYS.size());
        Hold<Request> starts =
                hold(Request.class, request -> request.getTimestamps().getCount() > 100);
        sweeper.start();
        growTo(buckets);
        starts.release();

        assertThat(end(job).getProgress().getKeys()).isEqualTo(KEYS.size());
        seconds(5);
        assertThat(commits).hasSize(KEYS.size());
        assertThat(commits.values().stream().filter(all -> all.size() > 1).count())
                .isZero();
    }

    @Test
    void oneThatIsStoppedAfterACrashCountsAllThatItDid() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS);
        seconds(3);
        Set<ByteString> deleted = new HashSet<>();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && version.value() == null) {
                deleted.add(version.key());
            }
        });
        Host sweeper = leader(0);
        Hold<PeerMessage> reports = hold(
                        PeerMessage.class, message -> message.getReport().getSweepsCount() > 0)
                .from(sweeper.port());
        ClusterJob job = submit(task(Action.DELETE));
        until("it is under way", () -> deleted.size() > 1500);
        sweeper.crash();
        reports.stopCatching();
        Hold<Request> starts = holdStarts();
        order(JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true));
        ClusterJob stopped = reach(job, now -> now.getState() == ClusterJob.State.ABANDONED);
        starts.release();
        sweeper.start();
        long gone = values(KEYS).stream().filter(ABSENT::equals).count();

        assertThat(stopped.getProgress().getKeys()).as("the count").isEqualTo(gone);
        assertThat(stopped.getSweep().getUndercounted()).isFalse();
        assertThat(stopped.getSweep().getPosition()).as("how far it came").isZero();
    }

    @Test
    void oneThatIsStoppedBesideABucketWithoutAQuorumSaysThatItMayHaveDoneMore() {
        controlNodes = 3;
        start(3, 1);
        store("old", KEYS.subList(0, 10));
        holdStarts();
        ClusterJob job = submit(task(Action.DELETE));
        reach(job, now -> now.getSweep().getStage() == SweepPlan.Stage.SWEEPING);
        List<Host> down = followers(0);
        down.forEach(Host::crash);

        order(JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true));

        ClusterJob stopped = reach(job, now -> now.getState() == ClusterJob.State.ABANDONED);
        assertThat(stopped.getSweep().getUndercounted()).isTrue();
        down.forEach(Host::start);
    }
}
