package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Jobs;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.ImportHolds;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.NullMarked;

/**
 * Knows which keys of a table sweeps would have deleted since a timestamp, had the keys been there by then. So that this
 * stays true, the cluster begins no deletion by prefix in the table until it is closed, or unused for ten minutes. Any
 * thread may use it.
 */
@NullMarked
public final class SweepGuard implements AutoCloseable {
    private static final Duration LIFE = Duration.ofMinutes(10);
    private static final Duration RENEWAL = Duration.ofSeconds(10);

    /** A deletion or an expiry rule, with the rewinds that may have undone it. */
    private record Taking(ClusterJob job, boolean leavesNone, List<SweepTask> rewinds) {
        boolean isCertain(ByteString key) {
            return leavesNone && rewinds.stream().noneMatch(rewind -> SweepPlans.takes(rewind, key));
        }
    }

    private final Cluster cluster;
    private final Holds holds;
    private final long table;
    private final long since;
    private final String name;

    /** The ids of the sweeps that were recorded before it could keep any out. */
    private final Set<Long> earlier;

    private final LongConsumer check = this::checkHold;

    /** The timestamp of the hold under which it last found no new deletion. A hold that it takes again has another. */
    private volatile long heldAt;

    private List<Taking> takings;
    private long renewedAt = System.nanoTime();

    SweepGuard(Cluster cluster, Holds holds, Table table, long since) {
        this.cluster = cluster;
        this.holds = holds;
        this.table = table.id();
        this.since = since;
        name = ImportHolds.prefix(this.table) + UUID.randomUUID();
        heldAt = hold().timestamp();
        try {
            takings = look();
        } catch (SnapshotTooOldException unknown) {
            holds.release(name);
            throw unknown;
        }
        earlier = takings.stream().map(taking -> taking.job.getId()).collect(Collectors.toSet());
    }

    /**
     * Those of the keys that a sweep would have deleted. Call it in each transaction that writes the others. That
     * transaction's commit then asks the control group, and throws as {@link #close} does rather than bring a key back.
     *
     * @throws RefusedException if that can't be known of one of them, or as {@link #close} does
     */
    public Set<Key> swept(Transaction transaction, Collection<Key> keys) {
        ((BlockingTransaction) transaction).checkAtCommit(check);
        List<Taking> known = takings();
        Set<Key> swept = new HashSet<>();
        for (Key key : keys) {
            List<Taking> matching = known.stream()
                    .filter(taking -> SweepPlans.takes(taking.job.getSweep().getTask(), key.encoded()))
                    .toList();
            if (matching.stream().anyMatch(taking -> taking.isCertain(key.encoded()))) {
                swept.add(key);
            } else if (!matching.isEmpty()) {
                throw new RefusedException("it can't be known whether " + describe(matching.get(0).job)
                        + " would have deleted " + key + ", since it is still running, was stopped, has failed or"
                        + " was rewound: delete those keys by their prefix, or take them out of the input");
            }
        }
        return swept;
    }

    /** If the hold outlasts the choice of a commit's timestamp, each deletion that is yet to begin has a higher one. */
    private void checkHold(long unusedCommit) {
        if (holds.list().stream().noneMatch(hold -> hold.name().equals(name) && hold.timestamp() == heldAt)) {
            renew();
        }
    }

    private synchronized List<Taking> takings() {
        if (System.nanoTime() - renewedAt >= RENEWAL.toNanos()) {
            renew();
        }
        return takings;
    }

    /** It holds before it looks, so that a deletion is either refused or seen, even if the last hold has ended meanwhile. */
    private synchronized void renew() {
        long began = System.nanoTime();
        Holds.Hold held;
        try {
            held = holds.renew(name, LIFE);
        } catch (RefusedException ended) {
            held = hold();
        }
        List<Taking> now = look();
        for (Taking taking : now) {
            if (Deletions.does(taking.job, SweepTask.Action.DELETE) && !earlier.contains(taking.job.getId())) {
                throw new RefusedException(
                        describe(taking.job) + " began while the hold " + name + " was released or"
                                + " had ended, so the import has stopped. It brought no key back: run it again when that sweep is done");
            }
        }
        takings = now;
        heldAt = held.timestamp();
        renewedAt = began;
    }

    private Holds.Hold hold() {
        return holds.keepDeletions(name, cluster.timestamp(), LIFE);
    }

    private List<Taking> look() {
        List<ClusterJob> jobs = new Jobs(cluster).order(JobOrder.newBuilder().setDuring(since));
        RecoveryPlan recovery = cluster.confirmedLayout().recovery();
        if (RecoveryPlans.isRunning(recovery) || recovery.getTimestamp() > since) {
            throw new SnapshotTooOldException(
                    "the cluster was recovered after " + since + ", and may have lost deletions since then");
        } else if (!Deletions.reachBackTo(since, jobs)) {
            throw new SnapshotTooOldException("the cluster no longer remembers all sweeps since " + since
                    + ", so what they have deleted is unknown");
        }
        Deletions deletions = new Deletions(jobs);
        return jobs.stream()
                .filter(this::mayTake)
                .map(job -> new Taking(job, leavesNone(job), deletions.rewindsOf(job.getSweep(), since)))
                .toList();
    }

    /** Whether it is for keys that were last written at {@link #since}. One that has yet to begin may be. */
    private boolean mayTake(ClusterJob job) {
        SweepPlan plan = job.getSweep();
        if (plan.getTask().getTable().getId() != table || plan.getTask().getDropsTable()) {
            return false;
        } else if (SweepPlans.isRule(plan.getTask())) {
            return Math.max(plan.getExpiredBefore(), Math.max(plan.getWrittenBefore(), plan.getLapWrittenBefore()))
                    > since;
        }
        return Deletions.does(job, SweepTask.Action.DELETE)
                && (plan.getTimestamp() == 0 ? SweepPlans.isRunning(job) : plan.getTimestamp() > since);
    }

    /** A rule that is in force will come to all those keys, if it has not yet. */
    private boolean leavesNone(ClusterJob job) {
        SweepPlan plan = job.getSweep();
        return SweepPlans.isRule(plan.getTask())
                ? plan.getExpiredBefore() > since || plan.getStage() != SweepPlan.Stage.STOPPING
                : job.getState() == ClusterJob.State.DONE;
    }

    private static String describe(ClusterJob job) {
        Sweep sweep = Sweep.of(job);
        return "sweep " + sweep.id() + " (" + sweep.task() + ")";
    }

    /**
     * Call it once all those transactions have ended.
     *
     * @throws RefusedException if a deletion has begun all the same, since the guard's hold was released or had ended
     */
    @Override
    public void close() {
        try {
            renew();
        } finally {
            holds.release(name);
        }
    }
}
