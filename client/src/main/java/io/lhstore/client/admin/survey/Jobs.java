package io.lhstore.client.admin.survey;

import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.driver.Driver;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Orders about the cluster's jobs, of whatever kind. */
public final class Jobs {
    private static final int LONGEST_POLL_MILLIS = 250;

    private final Cluster cluster;

    public Jobs(Cluster cluster) {
        this.cluster = cluster;
    }

    /** To be run whenever a job has not been recorded. It throws once the store's timeout has passed since this call. */
    public Runnable patience() {
        long began = System.nanoTime();
        return () -> {
            if (Duration.ofNanos(System.nanoTime() - began).toMillis() >= cluster.timeoutMillis()) {
                throw new UnavailableException("nothing was started, since other jobs kept being recorded first");
            }
        };
    }

    public ClusterJob await(ClusterJob job, Consumer<ClusterJob> listener) {
        return await(job, listener, running -> false);
    }

    /** Gives the job as it has ended, or as soon as it is far enough. */
    public ClusterJob await(ClusterJob job, Consumer<ClusterJob> listener, Predicate<ClusterJob> isEnough) {
        ClusterJob now = job;
        for (long waited = 0;
                now.getState() == ClusterJob.State.RUNNING && !isEnough.test(now);
                now = order(now, JobOrder.newBuilder())) {
            listener.accept(now);
            long pause = Math.min(20 + waited / 8, LONGEST_POLL_MILLIS);
            Cluster.pause(pause);
            waited += pause;
        }
        return now;
    }

    public ClusterJob order(ClusterJob job, JobOrder.Builder order) {
        return order(order.setId(job.getId()).setRound(job.getRound())).stream()
                .filter(now -> now.getId() == job.getId())
                .findFirst()
                .orElseThrow(
                        () -> new RefusedException("the cluster has no record of job " + job.getId() + " any more"));
    }

    public List<ClusterJob> order(JobOrder.Builder order) {
        AdminRequest.Builder request = AdminRequest.newBuilder().setJob(order);
        // The others name the round of the job that they are meant for.
        return order.hasSubmit()
                ? cluster.order(request).response().getJobsList()
                : Driver.join(cluster.ask(null, Request.newBuilder().setAdmin(request)))
                        .getJobsList();
    }
}
