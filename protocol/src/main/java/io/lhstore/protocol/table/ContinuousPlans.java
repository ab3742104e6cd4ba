package io.lhstore.protocol.table;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.BackupLag;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJobOrBuilder;
import io.lhstore.protocol.wire.ContinuousPlan;
import io.lhstore.protocol.wire.PointsProgress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What nodes and commands alike read from the record of a continuous backup. */
public final class ContinuousPlans {
    public static final Duration DEFAULT_EVERY = Duration.ofMinutes(1);
    public static final Duration DEFAULT_KEEP = Duration.ofDays(7);

    /** A week of one a second. One file lists them all, and it must fit the smallest node's heap. */
    private static final int MOST_POINTS = 604_800;

    private static final int LONGEST_URL = 900;
    private static final String FEED_PREFIX = "backup:";

    private ContinuousPlans() {}

    public static @Nullable ClusterJob running(List<ClusterJob> jobs) {
        return jobs.stream()
                .filter(job -> job.hasContinuous() && job.getState() == ClusterJob.State.RUNNING)
                .findFirst()
                .orElse(null);
    }

    /** How far back the points must reach. None is dropped unless a running job says so. */
    public static long keepMillis(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job == null || job.getContinuous().getKeepsAll()
                ? Long.MAX_VALUE
                : job.getContinuous().getKeepMillis();
    }

    /** What an operator has to do about a backup that a recovery has made keep all its points, or null. */
    public static @Nullable String advice(List<ClusterJob> jobs) {
        ClusterJob job = running(jobs);
        return job != null && job.getContinuous().getKeepsAll()
                ? "the continuous backup deletes no restore points, since a recovery may have lost your last command"
                        + " about it: run `lhstore backup "
                        + job.getContinuous().getUrl()
                        + " --continuous --keep TIME` again, or `lhstore backup --stop`"
                : null;
    }

    /** The name of the feed that keeps the changes since its newest point. */
    public static String feed(ClusterJobOrBuilder job) {
        return FEED_PREFIX + job.getId();
    }

    public static boolean isFeed(String name) {
        return name.matches(FEED_PREFIX + "[0-9]+");
    }

    /** Its last error, or nothing if that is over. */
    public static String trouble(ClusterJob job) {
        return job.getTrouble().isEmpty() ? job.getProgress().getPoints().getTrouble() : job.getTrouble();
    }

    public static BackupLag lag(ClusterJob job, long nowMillis) {
        PointsProgress points = job.getProgress().getPoints();
        long from = points.getNewest() == 0
                ? Timestamps.timeOf(
                        job.getContinuous().getBegan(), job.getContinuous().getBeganMillis())
                : Timestamps.timeOf(points.getNewest(), points.getNewestMillis());
        return BackupLag.newBuilder()
                .setLagMillis(Math.max(0, nowMillis - from))
                .setEveryMillis(job.getContinuous().getEveryMillis())
                .setFailing(!trouble(job).isEmpty())
                .build();
    }

    /** What is wrong with the plan, or null. */
    public static @Nullable String problem(ContinuousPlan plan) {
        long every = plan.getEveryMillis();
        long keep = plan.getKeepMillis();
        if (plan.getUrl().length() > LONGEST_URL || !plan.getUrl().matches("[^?\\p{Cc}]+")) {
            return "every client can see a continuous backup's URL, so it is short and has no '?': give keys to the nodes";
        } else if (every < 1000 || every > TimeUnit.DAYS.toMillis(1)) {
            return "the time between restore points is from a second to a day";
        } else if (keep < 1000 || keep > TimeUnit.DAYS.toMillis(3650)) {
            return "restore points are kept from a second to ten years";
        }
        return keep / every > MOST_POINTS
                ? "that would be over " + MOST_POINTS + " restore points: take fewer, or keep them less long"
                : null;
    }

    /** Why a command for that place can't change the job that runs, or null. */
    public static @Nullable String rivalry(ClusterJobOrBuilder running, String url) {
        String own = running.getContinuous().getUrl();
        return own.equals(url)
                ? null
                : "a continuous backup to " + own + " is running: end it first, with `lhstore backup --stop`";
    }
}
