package io.lhstore.client.backup;

import io.lhstore.client.RefusedException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Jobs;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.JobOrder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The job that adds restore points to a place. A cluster has at most one. Under TLS, all but {@link #status} need the admin certificate. */
public final class ContinuousBackup {
    private final Cluster cluster;
    private final Jobs jobs;
    private final Consumer<Errand> anyNode;

    /** Applications call {@code Admin.continuousBackup}. */
    public ContinuousBackup(Cluster cluster, Consumer<Errand> anyNode) {
        this.cluster = cluster;
        this.anyNode = anyNode;
        jobs = new Jobs(cluster);
    }

    /**
     * Starts it, or changes the times of the one that runs. It does not wait for the first point.
     *
     * @param url an empty place, or one with this cluster's earlier points
     * @param every null for what it is, or else a minute
     * @param keep how far back the points reach; null for what the place last had, or else 7 days
     */
    public void start(String url, @Nullable Duration every, @Nullable Duration keep) {
        anyNode.accept(order(url, every, keep));
    }

    /** The errand of {@link #start}. A node that gets round to it late can't undo a later order with it. */
    public Errand order(String url, @Nullable Duration every, @Nullable Duration keep) {
        List<ClusterJob> seen = jobs.order(JobOrder.newBuilder());
        return Errand.newBuilder()
                .setId(new SecureRandom().nextLong())
                .setUrl(url)
                .setContinuous(Errand.Continue.newBuilder()
                        .setEveryMillis(millis(every))
                        .setKeepMillis(millis(keep))
                        .setFollows(runningCommand(seen))
                        .setLastJob(
                                seen.stream().mapToLong(ClusterJob::getId).max().orElse(0)))
                .build();
    }

    private static long runningCommand(List<ClusterJob> jobs) {
        ClusterJob running = ContinuousPlans.running(jobs);
        return running == null ? 0 : running.getCommand();
    }

    /** A time of zero must be refused, and not pass for none. */
    private static long millis(@Nullable Duration time) {
        return time == null ? 0 : Math.max(1, TimeUnit.MILLISECONDS.convert(time));
    }

    /** Empty if none runs. */
    public Optional<BackupStatus> status() {
        return BackupStatus.of(cluster.confirmedLayout().jobs(), cluster.nowMillis());
    }

    /** Its points stay. Returns false if none runs. */
    public boolean stop() {
        ClusterJob job = ContinuousPlans.running(jobs.order(JobOrder.newBuilder()));
        if (job != null) {
            jobs.await(job, running -> jobs.order(running, JobOrder.newBuilder().setAbandon(true)));
        }
        return job != null;
    }

    /** For the node that has claimed the place: has the cluster record the job, or change the one that runs. */
    public void record(ClusterJob wanted, Errand.Continue order) {
        Runnable overtaken = jobs.patience();
        List<ClusterJob> all = jobs.order(JobOrder.newBuilder());
        while (all.stream().noneMatch(job -> job.getCommand() == wanted.getCommand())) {
            overtaken.run();
            if (order.hasFollows()
                    && (runningCommand(all) != order.getFollows()
                            || all.stream().anyMatch(job -> job.hasContinuous() && job.getId() > order.getLastJob()))) {
                throw new RefusedException(
                        "a later order about the continuous backup has overtaken this one: see `lhstore status`");
            }
            ClusterJob running = ContinuousPlans.running(all);
            long newest = all.stream().mapToLong(ClusterJob::getRound).max().orElse(0);
            all = jobs.order(
                    running == null
                            ? JobOrder.newBuilder().setRound(newest).setSubmit(wanted)
                            : JobOrder.newBuilder().setRound(running.getRound()).setJoin(wanted));
        }
    }
}
