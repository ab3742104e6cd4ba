package io.lhstore.backup;

import io.lhstore.backup.format.Tally;
import io.lhstore.client.StoreException;
import io.lhstore.client.admin.Restores;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** One try at the work of a job that the cluster owns. It records the progress, and stops once it is not wanted. */
final class Carrier {
    interface Work {
        /** Goes on from the job's checkpoint. */
        void run(ClusterJob job, Tally tally) throws IOException;

        /** What another try could go on from. Any thread may ask. */
        JobProgress.Builder progress(ErrandState state);
    }

    private static final int REPORT_MILLIS = 500;
    private static final int LONGEST_REST_SECONDS = 5;

    private final Restores cluster;
    private final ClusterJob assigned;
    private final Work work;
    private final Consumer<JobProgress> listener;
    private final Tally tally = new Tally();

    /** @param listener may throw a {@link CancellationException} to stop the work */
    Carrier(Restores cluster, ClusterJob assigned, Work work, Consumer<JobProgress> listener) {
        this.cluster = cluster;
        this.assigned = assigned;
        this.work = work;
        this.listener = listener;
    }

    /** The job's record says how it went. */
    void run() {
        if (!assigned.getAttended() && !assigned.getTrouble().isEmpty()) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(Math.min(assigned.getTries(), LONGEST_REST_SECONDS)));
        }
        // A node's table has no checkpoint, and may be old.
        ClusterJob job = cluster.order(assigned, JobOrder.newBuilder());
        if (!isWanted(assigned, job)) {
            return;
        }
        try {
            try (ScheduledExecutorService reporter = Executors.newSingleThreadScheduledExecutor(
                    Thread.ofVirtual().factory())) {
                var _ = reporter.scheduleWithFixedDelay(
                        this::report, REPORT_MILLIS, REPORT_MILLIS, TimeUnit.MILLISECONDS);
                work.run(job, tally);
            }
            cluster.order(job, JobOrder.newBuilder().setFinish(work.progress(tally.state())));
        } catch (CancellationException e) {
            // Whoever has the job now goes on.
        } catch (IOException | RuntimeException e) {
            if (isWanted(assigned, cluster.order(job, JobOrder.newBuilder()))) {
                String reason = Errands.explainToAll(e);
                JobOrder.Builder order = JobOrder.newBuilder();
                cluster.order(
                        job,
                        job.hasRestore() && Errands.isRefusal(e) ? order.setFail(reason) : order.setTrouble(reason));
            }
        }
    }

    private void report() {
        try {
            JobProgress progress = work.progress(tally.state()).build();
            listener.accept(progress);
            if (!isWanted(
                    assigned, cluster.order(assigned, JobOrder.newBuilder().setProgress(progress)))) {
                tally.abandon();
            }
        } catch (CancellationException e) {
            tally.abandon();
        } catch (StoreException e) {
            // The next report makes up for it.
        }
    }

    /** A node may begin a try again from an old table, and then be given the next one too. */
    static boolean isWanted(ClusterJob assigned, ClusterJob job) {
        return job.getState() == ClusterJob.State.RUNNING
                && job.getRound() == assigned.getRound()
                && job.getTries() == assigned.getTries()
                && job.getCarrier() == assigned.getCarrier()
                && job.getAttended() == assigned.getAttended()
                && job.getContinuous().equals(assigned.getContinuous())
                && job.getRestore().equals(assigned.getRestore());
    }
}
