package io.lhstore.simulator.script;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.NullMarked;

/** Loses a bucket beside sweeps, and gets it back from a survivor or a backup. */
@NullMarked
public abstract class LostSweepsScript extends SweepScript {
    public static final List<String> KEYS = keys("site", 40);
    public static final String IN_DOUBT = "in doubt";

    /** Of the keys, when the survivor begins to miss writes. */
    public int ageSeconds = 2;

    public boolean ownBackups = true;

    /** As {@link #values}, but a key may be refused. */
    public List<String> verdicts(List<String> keys) {
        return keys.stream().map(this::verdict).toList();
    }

    /** As {@code doubts keep --all}. */
    public void keepAll() {
        new Rescuer(cluster).keepAll();
    }

    private String verdict(String key) {
        try {
            return values(List.of(key)).getFirst();
        } catch (RefusedException refusal) {
            if (!refusal.reason().equals(Optional.of(Doubts.REASON))) {
                throw refusal;
            }
            return IN_DOUBT;
        }
    }

    public void stop(ClusterJob job) {
        order(JobOrder.newBuilder().setRound(job.getRound()).setAbandon(true));
        reach(job, now -> now.getState() == State.ABANDONED);
    }

    public Set<ByteString> watchDeletions() {
        Set<ByteString> deleted = new HashSet<>();
        cluster.watchRows(change -> {
            if (change instanceof RowChange.Version version && version.value() == null) {
                deleted.add(version.key());
            }
        });
        return deleted;
    }

    public ClusterJob expireOnce(long afterMillis) {
        ClusterJob rule = submit(task(Action.EXPIRE).setName("old").setAfterMillis(afterMillis));
        return reach(rule, now -> now.getSweep().getStage() == SweepPlan.Stage.RESTING);
    }

    public List<Response.Entry> scan(long timestamp) {
        List<Response.Entry> entries = new ArrayList<>();
        for (ByteString from = Keys.startOf(0); !from.isEmpty(); ) {
            Response page = send(Request.newBuilder()
                    .setKey(from)
                    .setTimestamp(timestamp)
                    .setScan(Request.Scan.newBuilder()
                            .setFilter(ScanFilter.newBuilder().setDated(true).setAllTables(true))));
            entries.addAll(page.getEntriesList());
            from = page.getResume();
        }
        return entries;
    }

    public void refill(long backup, List<Response.Entry> entries) {
        finishLoading(beginRefill(Range.ALL, backup), entries);
    }

    public void finishLoading(ClusterJob job, List<Response.Entry> entries) {
        for (int from = 0; from < entries.size(); ) {
            from = LoadPage.resumeAt(entries, from, send(LoadPage.request(entries, from, job.getRound())));
        }
        order(JobOrder.newBuilder().setRound(job.getRound()).setFinish(JobProgress.getDefaultInstance()));
        end(job);
    }

    /** One replica misses that, and survives. No sweep takes a step until the hold is released. */
    public Hold<Request> loseBucketAfter(Runnable missed) {
        return loseBucketAfter(missed, false);
    }

    public Hold<Request> loseBucketAfter(Runnable missed, boolean withControl) {
        controlNodes = 3;
        start(5, 1);
        store("old", KEYS);
        store("old", List.of("other/"));
        List<Host> doomed = new ArrayList<>(List.of(leader(0), followers(0).getLast()));
        if (withControl) {
            doomed.addAll(cluster.hosts().subList(0, 2));
        }
        List<Integer> ids = doomed.stream().map(this::id).toList();
        Host survivor = followers(0).getFirst();
        seconds(ageSeconds);
        survivor.crash();
        missed.run();
        doomed.forEach(Host::destroy);
        survivor.start();
        Hold<Request> starts = holdStarts();
        new Rescuer(cluster).recover(ids);
        return starts;
    }

    public void loseWithoutSurvivor() {
        List<Host> holders =
                List.of(leader(0), followers(0).getFirst(), followers(0).getLast());
        holders.forEach(Script::restartEmpty);
        seconds(5);
        new Rescuer(cluster).recover();
        awaitRest();
    }

    public void refill(Range range, long backup, List<String> keys) {
        finishRefill(beginRefill(range, backup), keys);
    }

    public ClusterJob beginRefill(Range range, long backup) {
        return beginRestore(
                backup,
                KeyGap.newBuilder()
                        .setFirst(range.first())
                        .setLast(range.last())
                        .build());
    }

    public ClusterJob beginRestore(long backup, KeyGap... ranges) {
        ClusterJob job = submit(ClusterJob.newBuilder()
                .setAttended(true)
                .setRestore(RestorePlan.newBuilder()
                        .setUrl("backup")
                        .setBackupTimestamp(backup)
                        .setOwn(ownBackups)
                        .addAllRanges(List.of(ranges))));
        reach(job, now -> now.getRestore().getPhase() == RestorePlan.Phase.LOADING);
        return job;
    }

    public void load(ClusterJob job, List<String> keys) {
        send(LoadPage.request(
                keys.stream()
                        .map(Recorded::encode)
                        .sorted(Keys.ORDER)
                        .map(key -> Response.Entry.newBuilder()
                                .setKey(key)
                                .setValue(ByteString.copyFromUtf8("old"))
                                .build())
                        .toList(),
                job.getRound()));
    }

    public void finishRefill(ClusterJob job, List<String> keys) {
        load(job, keys);
        order(JobOrder.newBuilder().setRound(job.getRound()).setFinish(JobProgress.getDefaultInstance()));
        end(job);
    }
}
