package io.lhstore.client.standby;

import io.lhstore.client.Cursor;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Jobs;
import io.lhstore.client.driver.Driver;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.StandbyPlan;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes this cluster follow another, and ends that. Under TLS, all but {@link #status} need the admin certificate. */
public final class Standby {
    /** For so long a promotion also waits until all buckets have settled. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Cluster cluster;
    private final Jobs jobs;
    private final UnaryOperator<ClusterJob> submit;
    private final IntSupplier leaderless;

    /** Applications call {@code Admin.standby}. */
    public Standby(Cluster cluster, UnaryOperator<ClusterJob> submit, IntSupplier leaderless) {
        this.cluster = cluster;
        this.submit = submit;
        this.leaderless = leaderless;
        jobs = new Jobs(cluster);
    }

    /**
     * Returns once the copying has begun. A standby of that source only takes the new addresses and certificate.
     *
     * @param sourceTls the source's admin folder, which must be at that path here and on every node
     * @throws RefusedException if this cluster has keys, observers or sweeps, or the source can't be followed
     */
    public StandbyStatus start(String sourceAddresses, @Nullable Path sourceTls) {
        RestorePlan.Builder plan =
                StandbyPlans.of(
                        sourceAddresses,
                        sourceTls == null ? "" : sourceTls.toAbsolutePath().toString())
                        .toBuilder();
        plan.getStandbyBuilder().setGeneration(examine(plan.getStandby().getSource()));
        ClusterJob job = submit.apply(ClusterJob.newBuilder()
                .setCommand(new SecureRandom().nextLong())
                .setRestore(plan)
                .build());
        return cluster.patiently(() -> {
            ClusterJob now = jobs.order(job, JobOrder.newBuilder());
            StandbyPlan standby = now.getRestore().getStandby();
            if (now.getState() != ClusterJob.State.RUNNING
                    || !standby.getStopped().isEmpty()
                    || standby.getPromoting()) {
                throw new RefusedException(
                        now.getFailure().isEmpty() ? "this standby is " + statusOf(now) : now.getFailure());
            } else if (standby.getNewest() == 0 || now.getRestore().getPhase() == RestorePlan.Phase.UNDOING) {
                throw new UnavailableException(
                        "the copying has not begun, and the cluster keeps trying until `lhstore standby abandon`. It is "
                                + statusOf(now));
            }
            return statusOf(now);
        });
    }

    /** Gives its generation. This comes first, so that a mistake closes no bucket. */
    private long examine(StandbyPlan.Source source) {
        try (SourceClient client = new SourceClient(source)) {
            Response answer = Driver.join(client.ask(StandbyPlans.HEADER));
            if (answer.getCode() != Response.Code.OK) {
                throw new UnavailableException("the source does not answer: " + answer.getDetail());
            } else if (answer.getTable().getParameters().getCluster()
                    == cluster.layout().parameters().getCluster()) {
                throw new RefusedException(
                        "a cluster can't be its own standby: give this command to the standby, with --of the source");
            } else if (Restorations.running(answer.getTable().getJobsList()) != null) {
                throw new RefusedException("the source is being restored, or is a standby itself");
            }
            return answer.getGeneration();
        }
    }

    /** Empty unless this cluster is a standby, or was one and has not been restored into since. */
    public Optional<StandbyStatus> status() {
        return job().map(this::statusOf);
    }

    /**
     * Makes it an ordinary cluster with its last whole snapshot, and returns once it takes writes. It needs nothing of the
     * source, goes on if the caller dies, and may be repeated.
     *
     * @throws RefusedException if it has no whole snapshot
     * @throws UnavailableException if a bucket has no leader for the whole timeout. The promotion goes on once it has
     */
    public StandbyStatus promote() {
        long began = System.nanoTime();
        ClusterJob ended = end(JobOrder.newBuilder().setPromote(true), job -> {
            long waited = System.nanoTime() - began;
            StandbyPlan plan = job.getRestore().getStandby();
            if (plan.getPromoting()
                    && job.getRestore().getPhase() == RestorePlan.Phase.LOADING
                    && !job.getTrouble().isEmpty()
                    && TimeUnit.NANOSECONDS.toMillis(waited) > cluster.timeoutMillis()) {
                throw new UnavailableException("the promotion has begun, but " + job.getTrouble());
            }
            return plan.getServing() && waited > SETTLING_NANOS;
        });
        if (ended.getState() != ClusterJob.State.DONE && ended.getState() != ClusterJob.State.RUNNING) {
            throw new RefusedException("this standby is " + statusOf(ended));
        }
        // A node with an old table would still give out the standby's snapshot, which is too old now.
        long version = cluster.confirmedLayout().version();
        return cluster.patiently(() -> {
            if (cluster.survey(Cluster.BRIEF).infos().stream()
                    .anyMatch(node -> node.getTableVersion() < version
                            && !node.getCondition().getControlSilent())) {
                throw new UnavailableException("it is promoted, but some nodes have yet to hear of that");
            }
            return statusOf(ended);
        });
    }

    /**
     * A planned switch: waits until it has all that the source had committed before that cursor, and promotes it then.
     *
     * @throws UnavailableException if it has not got that far within the timeout, or a bucket has no leader. It goes on
     *     following
     * @throws RefusedException if it never will, or the cursor is not the source's. Also if a recovery during the
     *     promotion has set it back: it is then promoted, but may lack those commits
     */
    public StandbyStatus promote(Cursor after) {
        cluster.patiently(() -> {
            ClusterJob job = job().orElseThrow(() -> new RefusedException("this cluster is no standby"));
            StandbyStatus status = statusOf(job);
            String lack = "this standby lacks commits from before that cursor, so nothing was changed. It is " + status;
            if (after.generation() != job.getRestore().getStandby().getGeneration()) {
                throw new RefusedException(
                        "the cursor " + after + " is not of the source that this standby has copied");
            } else if (StandbyPlans.isRecovered(cluster.confirmedLayout())) {
                String setback =
                        "this standby was recovered, and may lack commits from before that cursor, so nothing was changed";
                throw status.state().equals("following")
                        ? new UnavailableException(setback)
                        : new RefusedException(setback);
            } else if (status.timestamp() >= after.timestamp()) {
                // A recovery of that bucket could take the promotion back to before the cursor.
                if (!job.getRestore().getStandby().getPromoting() && leaderless.getAsInt() > 0) {
                    throw new UnavailableException("a bucket of this standby has no leader, so nothing was changed");
                }
                return status;
            }
            throw status.state().matches("copying|following")
                    ? new UnavailableException(lack)
                    : new RefusedException(lack);
        });
        StandbyStatus promoted = promote();
        job().ifPresent(job -> requireNoSetback(job.getRestore().getStandby(), after));
        return promoted;
    }

    static void requireNoSetback(StandbyPlan promoted, Cursor after) {
        if (promoted.getWhole().getTimestamp() < after.timestamp()
                || promoted.getStopped().startsWith(StandbyPlans.RECOVERED)) {
            throw new RefusedException(
                    "this standby is promoted, but a recovery may have cost it commits from before that cursor, so keep the"
                            + " workers at the source");
        }
    }

    /** Drops all that it has copied, and leaves an ordinary, empty cluster. */
    public void abandon() {
        if (end(JobOrder.newBuilder().setAbandon(true), running -> false)
                        .getRestore()
                        .getPhase()
                != RestorePlan.Phase.UNDOING) {
            throw new RefusedException("nothing was dropped, since the standby has been promoted");
        }
    }

    private ClusterJob end(JobOrder.Builder order, Predicate<ClusterJob> isEnough) {
        ClusterJob job = job().orElseThrow(() -> new RefusedException("this cluster is no standby"));
        return jobs.await(job, running -> jobs.order(running, order), isEnough);
    }

    private StandbyStatus statusOf(ClusterJob job) {
        return StandbyStatus.of(job, cluster.nowMillis());
    }

    private Optional<ClusterJob> job() {
        return Optional.ofNullable(Restorations.newest(cluster.confirmedLayout().jobs().stream()
                        .filter(job -> !Restorations.wasRefused(job))
                        .toList()))
                .filter(job -> job.getRestore().hasStandby());
    }
}
