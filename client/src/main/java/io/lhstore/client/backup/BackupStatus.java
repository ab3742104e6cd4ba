package io.lhstore.client.backup;

import io.lhstore.client.feed.FeedHealth;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ContinuousPlan;
import io.lhstore.protocol.wire.PointsProgress;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * How far the continuous backup is.
 *
 * @param oldest the timestamp of the first restore point that is kept, or 0
 * @param oldestMillis its Unix time
 * @param newest the timestamp of the last one, or 0
 * @param lagMillis the age of the newest point, or of the job if there is none
 * @param parts of the full copy that is under way, or 0
 * @param error the last one, or empty if that is over
 */
public record BackupStatus(
        String url,
        long everyMillis,
        long keepMillis,
        int points,
        long oldest,
        long oldestMillis,
        long newest,
        long lagMillis,
        int partsDone,
        int parts,
        String error) {
    /** Of the one that runs among those jobs. */
    public static Optional<BackupStatus> of(List<ClusterJob> jobs, long nowMillis) {
        return Optional.ofNullable(ContinuousPlans.running(jobs)).map(job -> {
            ContinuousPlan plan = job.getContinuous();
            PointsProgress points = job.getProgress().getPoints();
            return new BackupStatus(
                    plan.getUrl(),
                    plan.getEveryMillis(),
                    plan.getKeepMillis(),
                    points.getCount(),
                    points.getOldest(),
                    Timestamps.timeOf(points.getOldest(), points.getOldestMillis()),
                    points.getNewest(),
                    ContinuousPlans.lag(job, nowMillis).getLagMillis(),
                    job.getProgress().getPartsDone(),
                    job.getProgress().getParts(),
                    ContinuousPlans.trouble(job));
        });
    }

    public Optional<String> problem() {
        return error.isEmpty()
                ? Optional.empty()
                : Optional.of("the continuous backup has failed, and keeps trying: " + error);
    }

    @Override
    public String toString() {
        String reach = points == 0
                ? "no restore point yet"
                : String.format(
                        Locale.ROOT,
                        "%d restore %s since %s, the newest %s old",
                        points,
                        points == 1 ? "point" : "points",
                        Instant.ofEpochMilli(oldestMillis),
                        FeedHealth.roughly(lagMillis));
        return "to %s every %s, kept for %s: %s"
                        .formatted(url, FeedHealth.roughly(everyMillis), FeedHealth.roughly(keepMillis), reach)
                + (parts == 0 ? "" : String.format(Locale.ROOT, "; a full copy has %d of %d parts", partsDone, parts));
    }
}
