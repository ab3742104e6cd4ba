package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.MergedLinks;
import io.lhstore.backup.format.Tally;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * A backup that was taken during a deletion has keys that the deletion had yet to reach, and keys that it spares. Only
 * their commits tell them apart, and early releases saved none. To guess would lose the latter, or bring back the former.
 */
@NullMarked
final class UndatedKeys {
    private UndatedKeys() {}

    /** Throws if a refill of those ranges would have to guess. It reads keys only if a deletion was under way. */
    static void refuse(Chain chain, List<Range> ranges, List<ClusterJob> jobs, int featureLevel, Tally tally)
            throws IOException {
        List<ClusterJob> deletions = Deletions.standing(jobs)
                .filter(job -> !job.getSweep().getTask().getAgain())
                .filter(job -> Deletions.straddles(job, chain.newest().timestamp(), jobs))
                .toList();
        if (deletions.isEmpty()) {
            return;
        }
        for (ClusterJob deletion : deletions) {
            if (SweepPlans.isRunning(deletion) && featureLevel < RefillCommits.FEATURE_LEVEL) {
                throw refusal(deletion, "to finish it there, " + FeatureLevel.advice(RefillCommits.FEATURE_LEVEL));
            }
        }
        for (Contents.Part part : chain.largest().contents().partsIn(ranges)) {
            search(chain, part, ranges, deletions, tally);
        }
    }

    private static void search(
            Chain chain, Contents.Part part, List<Range> ranges, List<ClusterJob> deletions, Tally tally)
            throws IOException {
        List<Range> wanted = Chain.within(part, ranges);
        try (MergedLinks entries = new MergedLinks(chain.filesFor(part, wanted), Archive::at, tally, (_, _) -> {})) {
            for (Response.Entry entry; (entry = entries.next()) != null; ) {
                long position = Keys.position(entry.getKey());
                if (entry.getCommit() != 0 || wanted.stream().noneMatch(range -> range.contains(position))) {
                    continue;
                }
                for (ClusterJob deletion : deletions) {
                    if (SweepPlans.takes(deletion.getSweep().getTask(), entry.getKey())) {
                        throw refusal(deletion, "it is too old to say which keys that spares");
                    }
                }
            }
        }
    }

    private static IllegalArgumentException refusal(ClusterJob deletion, String reason) {
        return new IllegalArgumentException("nothing was loaded, since deleted keys could come back: the backup was"
                + " taken during the `delete` of sweep " + deletion.getId() + ", and " + reason
                + ". You can name another"
                + " backup, or add --allow-deleted-keys and then run that `delete` again");
    }
}
