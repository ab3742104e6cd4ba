package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.BackupKeys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepPlan;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * A backup that was taken during a deletion has keys that the deletion had yet to reach, and keys that it spares. Only
 * their commits tell them apart, and early releases saved none. To guess would lose the latter, or bring back the former.
 * Nor does anything tell which keys an expiry rule had reached when it was dropped in the middle of a pass.
 */
@NullMarked
final class KeysInDoubt {
    private KeysInDoubt() {}

    /** Throws if a refill of those ranges would have to guess. It reads keys only if some may be in doubt. */
    static void refuse(Chain chain, List<Range> ranges, List<ClusterJob> jobs, int featureLevel, Tally tally)
            throws IOException {
        List<ClusterJob> deletions = Deletions.standing(jobs)
                .filter(job -> !job.getSweep().getTask().getAgain())
                .filter(job -> Deletions.straddles(job, chain.newest().timestamp(), jobs))
                .toList();
        List<SweepPlan> rules = Deletions.rules(jobs, chain.newest().timestamp())
                .filter(rule -> rule.getStage() == SweepPlan.Stage.STOPPING
                        && rule.getExpiredBefore() <= chain.newest().timestamp())
                .toList();
        if (deletions.isEmpty() && rules.isEmpty()) {
            return;
        }
        for (ClusterJob deletion : deletions) {
            if (SweepPlans.isRunning(deletion) && featureLevel < RefillCommits.FEATURE_LEVEL) {
                throw refusal(deletion, "to finish it there, " + FeatureLevel.advice(RefillCommits.FEATURE_LEVEL));
            }
        }
        List<SweepPlan> inForce = Deletions.rules(jobs, chain.newest().timestamp())
                .filter(rule -> rule.getStage() != SweepPlan.Stage.STOPPING)
                .toList();
        BackupKeys.read(chain, ranges, Archive::at, tally, entry -> {
            requireDated(entry, deletions);
            for (SweepPlan rule : rules) {
                if (mayHaveTaken(rule, entry) && inForce.stream().noneMatch(next -> takesAgain(next, entry))) {
                    throw refusal(rule);
                }
            }
        });
    }

    private static void requireDated(Response.Entry entry, List<ClusterJob> deletions) {
        for (ClusterJob deletion : deletions) {
            if (entry.getCommit() == 0 && SweepPlans.takes(deletion.getSweep().getTask(), entry.getKey())) {
                throw refusal(deletion, "it is too old to say which keys that spares");
            }
        }
    }

    /** Not if it certainly has, since the refill leaves those keys out. */
    private static boolean mayHaveTaken(SweepPlan rule, Response.Entry entry) {
        return (entry.getCommit() == 0 || entry.getCommit() >= rule.getExpiredBefore()) && isDue(rule, entry);
    }

    private static boolean takesAgain(SweepPlan rule, Response.Entry entry) {
        return entry.getCommit() != 0 && isDue(rule, entry);
    }

    private static boolean isDue(SweepPlan rule, Response.Entry entry) {
        return entry.getCommit() < RefillCommits.dueBefore(rule) && SweepPlans.takes(rule.getTask(), entry.getKey());
    }

    private static IllegalArgumentException refusal(SweepPlan rule) {
        return new IllegalArgumentException("nothing was loaded, since expired keys could come back: the rule "
                + rule.getTask().getName() + " has been dropped, and nothing says whether it had taken some of the"
                + " backup's keys. Add --allow-deleted-keys to load those");
    }

    private static IllegalArgumentException refusal(ClusterJob deletion, String reason) {
        return new IllegalArgumentException("nothing was loaded, since deleted keys could come back: the backup was"
                + " taken during the `delete` of sweep " + deletion.getId() + ", and " + reason
                + ". You can name another"
                + " backup, or add --allow-deleted-keys and then run that `delete` again");
    }
}
