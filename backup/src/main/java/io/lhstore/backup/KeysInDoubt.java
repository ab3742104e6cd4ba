package io.lhstore.backup;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.OlderSweeps;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepPlan.Stage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.NullMarked;

/**
 * The keys of a backup of which nothing says whether a sweep has deleted them since. To guess would lose keys, or bring
 * deleted ones back. A sweep that was stopped has taken an unknown part of its keys. And only their commits tell which
 * keys a deletion that ran during the backup spares, but early releases saved none. Nor does anything say which keys a
 * rewind has brought back, or what it has put in place of a value that it undid. See also {@link OlderSweeps}.
 */
@NullMarked
final class KeysInDoubt {
    private final List<ClusterJob> jobs;
    private final RestorePlan refill;
    private final List<SweepPlan> suspects;
    private final List<SweepPlan> rewound;
    private final List<ClusterJob> rewinds;

    /** The reaches of {@link OlderSweeps}, by their ids. */
    private final Map<Long, SweepPlan> older = new TreeMap<>();

    /** These take their keys once more after the refill. */
    private final List<SweepPlan> running;

    /** @throws IllegalArgumentException if all keys are in doubt */
    KeysInDoubt(RestorePlan plan, List<ClusterJob> jobs) {
        Deletions deletions = new Deletions(jobs);
        if (!Deletions.reachBackTo(deletions.aged(plan).getBackupTimestamp(), jobs)) {
            throw refusal("the cluster remembers only its last " + Layout.MOST_RETIRED
                    + " sweeps, and the backup is older than those. Name a newer backup, or add --allow-deleted-keys");
        }
        this.jobs = jobs;
        refill = deletions.listedIn(plan);
        long backup = plan.getBackupTimestamp();
        List<SweepPlan> all = deletions.begunSince(plan);
        rewinds = deletions.rewindsSince(plan);
        jobs.stream()
                .filter(job -> backup < OlderSweeps.end(job.getSweep()) && deletions.outlasts(job.getSweep()))
                .forEach(job -> older.put(job.getId(), OlderSweeps.reach(job.getSweep())));
        rewound = all.stream()
                .filter(sweep -> !sweep.getTask().getAgain()
                        && !deletions.rewindsOf(sweep, backup).isEmpty())
                .toList();
        List<SweepPlan> begun = all.stream()
                .flatMap(sweep -> deletions.lessRewinds(sweep, backup))
                .toList();
        suspects = begun.stream()
                .filter(sweep -> isSuspect(sweep, backup) || deletions.mayHaveSpared(sweep, plan))
                .toList();
        running = begun.stream()
                .filter(sweep -> SweepPlans.isRule(sweep.getTask())
                        ? sweep.getStage() != Stage.STOPPING
                        : sweep.getStage() == Stage.SWEEPING)
                .filter(sweep -> !sweep.getTask().getAgain())
                .toList();
    }

    private static boolean isSuspect(SweepPlan sweep, long backup) {
        if (SweepPlans.isRule(sweep.getTask())) {
            return sweep.getStage() == Stage.STOPPING && sweep.getExpiredBefore() <= backup;
        }
        return !sweep.getTask().getAgain()
                && (sweep.getStage() == Stage.STOPPING
                        || sweep.getTimestamp() <= backup
                        || sweep.getTask().getSparedCount() > 0);
    }

    /** If not, the backup's keys need not be read. */
    boolean mayHaveAny() {
        return !suspects.isEmpty()
                || !rewound.isEmpty()
                || !older.isEmpty()
                || rewinds.stream().anyMatch(job -> job.getSweep().getTask().getTo() < refill.getBackupTimestamp());
    }

    /** Throws if that key is one. */
    void refuse(Response.Entry entry) {
        long latest = entry.getCommit() == 0 ? refill.getBackupTimestamp() : entry.getCommit();
        if (Deletions.leavesOut(refill, entry.getKey(), entry.getCommit())
                || running.stream().anyMatch(sweep -> Deletions.took(sweep, entry.getKey(), latest))) {
            return;
        }
        for (SweepPlan sweep : suspects) {
            if (Deletions.took(sweep, entry.getKey(), entry.getCommit())) {
                throw refusal(reason(sweep));
            }
        }
        refuseRewound(entry, latest);
        older.forEach((id, reach) -> {
            if (reach.getTask().getTo() < latest && Deletions.took(reach, entry.getKey(), entry.getCommit())) {
                throw refusal("the backup has keys of an index or a queue that sweep " + id
                        + " may have changed, as 0.6.0 did not spare those. Name a backup from after the upgrade,"
                        + " or add --allow-deleted-keys and then run that sweep again with --with-recipes");
            }
        });
    }

    private void refuseRewound(Response.Entry entry, long latest) {
        List<ClusterJob> ofKey = rewinds.stream()
                .filter(job -> SweepPlans.takes(job.getSweep().getTask(), entry.getKey()))
                .toList();
        for (ClusterJob rewind : ofKey) {
            if (rewind.getSweep().getTask().getTo() < latest) {
                throw refusal("the backup has values that the `rewind` of sweep " + rewind.getId()
                        + " may have undone. Name a backup from after it, or add --allow-deleted-keys to load those");
            }
        }
        for (SweepPlan sweep : rewound) {
            if (Deletions.took(sweep, entry.getKey(), entry.getCommit())
                    && (ofKey.isEmpty() || !broughtBack(ofKey.getLast(), sweep, entry.getCommit()))) {
                throw refusal(
                        "nothing says which deleted or expired keys a `rewind` has brought back: see `lhstore sweeps`."
                                + " Name a backup from after it, or add --allow-deleted-keys to load them all");
            }
        }
    }

    /** Whether it began after the sweep's end, and went back to before the sweep could take a key with that commit. */
    private static boolean broughtBack(ClusterJob rewind, SweepPlan sweep, long commit) {
        long untouchedUntil = SweepPlans.isRule(sweep.getTask())
                ? commit + Timestamps.ofMillis(sweep.getTask().getAfterMillis())
                : sweep.getTimestamp();
        return rewind.getState() == ClusterJob.State.DONE
                && SweepPlans.end(sweep) < rewind.getSweep().getTimestamp()
                && rewind.getSweep().getTask().getTo() <= untouchedUntil;
    }

    private String reason(SweepPlan sweep) {
        if (SweepPlans.isRule(sweep.getTask())) {
            return "the rule " + sweep.getTask().getName()
                    + " has been dropped, and nothing says whether it had taken some of the"
                    + " backup's keys. Add --allow-deleted-keys to load those";
        }
        long id = jobs.stream()
                .filter(job -> job.getSweep().getTimestamp() == sweep.getTimestamp())
                .findFirst()
                .orElseThrow()
                .getId();
        return "nothing says which of the backup's keys the `delete` of sweep " + id
                + " has taken. You can name a backup from after it,"
                + " or add --allow-deleted-keys and then run that `delete` again if it is still wanted";
    }

    private static IllegalArgumentException refusal(String reason) {
        return new IllegalArgumentException("nothing was loaded, since deleted keys could come back: " + reason);
    }
}
