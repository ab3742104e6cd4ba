package io.lhstore.client.admin;

import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Jobs;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.driver.Driver;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.Table;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The restore that the cluster is carrying on, and the hash ranges that await their data. {@link Backups} begins
 * restores. All but {@link #awaiting} needs the admin certificate under TLS.
 */
public final class Restores {
    private final Cluster cluster;
    private final Jobs jobs;

    Restores(Cluster cluster) {
        this.cluster = cluster;
        jobs = new Jobs(cluster);
    }

    /**
     * The ranges that have lost their data. None during a whole restore or a standby's first copy, which fill all.
     *
     * @throws UnavailableException if some bucket has no leader to say so
     */
    public List<Range> awaiting() {
        return cluster.patiently(() -> {
            Survey survey = cluster.survey(Cluster.BRIEF);
            Set<Integer> led = survey.infos().stream()
                    .flatMap(info -> info.getLeadsList().stream())
                    .collect(Collectors.toSet());
            for (Placement placement : Survey.placements(survey.layout())) {
                if (Groups.isBucket(placement.getGroup()) && !led.contains(placement.getGroup())) {
                    throw new UnavailableException(Groups.name(placement.getGroup())
                            + " has no leader to say whether it has its data: see `lhstore status`");
                }
            }
            return awaiting(survey);
        });
    }

    /** As far as their leaders have answered. */
    static List<Range> awaiting(Survey survey) {
        ClusterJob job = Restorations.running(survey.layout().jobs());
        boolean copiesNoMore = StandbyPlans.isRecovered(survey.layout())
                || (job != null && job.getRestore().getStandby().getPromoting());
        if (job != null && Restorations.isWhole(job.getRestore()) && !copiesNoMore) {
            return List.of();
        }
        RangeSet closed = new RangeSet();
        survey.infos().stream()
                .flatMap(info -> (copiesNoMore ? info.getLostRangesList() : info.getClosedList()).stream())
                .forEach(range -> closed.add(new Range(range.getFirst(), range.getLast())));
        return closed.ranges();
    }

    /** What to do about the ranges that await their data, if this is a standby. Nothing can fill or open them there. */
    public Optional<String> standbyAdvice() {
        return Optional.ofNullable(
                        StandbyPlans.running(cluster.confirmedLayout().jobs()))
                .map(RestoreReport::standbyAdvice);
    }

    /** The restore that runs or, if none does, that ran last. */
    public Optional<ClusterJob> newest() {
        return Optional.ofNullable(Restorations.newest(order(JobOrder.newBuilder())));
    }

    /** Opens the ranges that await their data without it, for good, and returns them. */
    public List<Range> openEmpty() {
        List<Range> ranges = awaiting();
        if (!ranges.isEmpty()) {
            RestorePlan.Builder plan = RestorePlan.newBuilder();
            ranges.forEach(range ->
                    plan.addRanges(KeyGap.newBuilder().setFirst(range.first()).setLast(range.last())));
            ClusterJob.Builder wanted = ClusterJob.newBuilder().setCommand(new SecureRandom().nextLong());
            requireDone(await(submit(wanted.setRestore(plan).build()), job -> {}));
        }
        return ranges;
    }

    /**
     * Ends the unfinished restore, and waits until all that it has loaded is gone. Returns false if there is none.
     *
     * @throws RefusedException if it has loaded everything, and is opening the cluster
     */
    public boolean abandon() {
        ClusterJob job = Restorations.running(order(JobOrder.newBuilder()));
        if (job == null) {
            return false;
        } else if (job.getRestore().hasStandby()) {
            throw new RefusedException(
                    "this cluster is a standby: `lhstore standby abandon` drops all that it has copied");
        }
        ClusterJob end = await(job, running -> {
            if (running.getRestore().getPhase() != RestorePlan.Phase.UNDOING) {
                order(running, JobOrder.newBuilder().setAbandon(true));
            }
        });
        if (end.getRestore().getPhase() != RestorePlan.Phase.UNDOING) {
            throw new RefusedException("the restore had loaded everything, and has ended");
        }
        return true;
    }

    /**
     * Gives up a restore that 0.2.0 left unfinished. Its keys can't be told from those written since, so all stay, and are
     * served again. Returns false if there is none.
     */
    public boolean abandonOld() {
        if (cluster.confirmedLayout().restoreMark() != Table.RestoreMark.PRESENT) {
            return false;
        }
        Request.Builder mark =
                Request.newBuilder().setKey(ReservedRows.RESTORE_MARK).setTimestamp(timestamp());
        ask(mark.setPrewrite(Request.Prewrite.newBuilder().setPrimary(mark.getKey())));
        ask(mark.setCommit(Request.Commit.newBuilder().setCommit(timestamp())));
        return cluster.patiently(() -> {
            if (cluster.confirmedLayout().restoreMark() == Table.RestoreMark.PRESENT) {
                throw new UnavailableException("the restore is given up, but the cluster has yet to notice");
            }
            return true;
        });
    }

    private long timestamp() {
        return ask(Request.newBuilder()
                        .setTimestamps(Request.Timestamps.newBuilder().setCount(1)))
                .getTimestamp();
    }

    private Response ask(Request.Builder request) {
        return Driver.join(cluster.ask(null, request));
    }

    /** Has the cluster record the job, or joins the same one if that runs. */
    public ClusterJob submit(ClusterJob wanted) {
        return submit(wanted, 0);
    }

    /** Marks the errand of a restore, so that a node which gets round to it late can't undo an {@link #abandon}. */
    public Errand dated(Errand errand) {
        ClusterJob last = newest().orElse(ClusterJob.getDefaultInstance());
        boolean joinable = last.hasRestore()
                && last.getState() == State.RUNNING
                && last.getRestore().getPhase() != RestorePlan.Phase.UNDOING
                && !last.getRestore().getAbandoning();
        return errand.toBuilder()
                .setRestore(errand.getRestore().toBuilder().setFirstJob(last.getId() + (joinable ? 0 : 1)))
                .build();
    }

    /** The same, unless a restore has ended from the id on that {@link #dated} has set. */
    public ClusterJob submit(ClusterJob wanted, long firstJob) {
        List<ClusterJob> all = order(JobOrder.newBuilder());
        Runnable overtaken = jobs.patience();
        while (true) {
            ClusterJob running = Restorations.running(all);
            ClusterJob last = Restorations.newest(all);
            if (running == null && firstJob != 0 && last != null && last.getId() >= firstJob) {
                if (!Restorations.isSame(last.getRestore(), wanted.getRestore())) {
                    throw new RefusedException("another restore has ended since this one was asked for");
                }
                return last;
            }
            if (running != null) {
                ClusterJob joined = order(running, JobOrder.newBuilder().setJoin(wanted));
                if (Restorations.isSame(joined.getRestore(), wanted.getRestore())
                        && joined.getRound() == running.getRound()) {
                    return joined;
                }
            }
            long newest = all.stream().mapToLong(ClusterJob::getRound).max().orElse(0);
            JobOrder.Builder order = JobOrder.newBuilder().setRound(newest);
            all = order(running == null ? order.setSubmit(wanted) : order);
            ClusterJob made = Restorations.newest(all);
            if (made != null && made.getId() > newest && made.getCommand() == wanted.getCommand()) {
                return made;
            }
            overtaken.run();
        }
    }

    /** Gives the job as it has ended. Until then, the listener hears how it stands several times a second. */
    public ClusterJob await(ClusterJob job, Consumer<ClusterJob> listener) {
        return jobs.await(job, listener);
    }

    public static void requireDone(ClusterJob ended) {
        if (ended.getState() != State.DONE) {
            throw new RefusedException(
                    ended.getState() == State.FAILED ? ended.getFailure() : "the restore was abandoned");
        }
    }

    /** Gives the job as it is after the order, which does nothing if the job has ended or started over. */
    public ClusterJob order(ClusterJob job, JobOrder.Builder order) {
        return jobs.order(job, order);
    }

    public List<ClusterJob> order(JobOrder.Builder order) {
        return jobs.order(order);
    }

    /** The command itself says so, since a node may finish the errand of one that has died. */
    public void noteReported(ErrandState end) {
        if (end.getRound() != 0) {
            order(JobOrder.newBuilder().setRound(end.getRound()).setReported(true));
        }
    }

    /** Whether some bucket shows a transaction above the timestamp. */
    public boolean isWrittenSince(long timestamp) {
        return cluster.survey(Cluster.FULL).infos().stream()
                .flatMap(info -> info.getReplicasList().stream())
                .anyMatch(replica -> replica.getGroup() >= 0 && replica.getNewest() > timestamp);
    }
}
