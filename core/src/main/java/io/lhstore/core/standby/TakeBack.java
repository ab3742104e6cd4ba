package io.lhstore.core.standby;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress;
import java.util.List;

/**
 * Reckons what a promotion would write: the old value of each key that has been copied since the whole snapshot. Nothing
 * is freed before a promotion ends, so each node keeps that much room from the moment of the copying on.
 */
public final class TakeBack {
    /** The timestamps and sequence numbers of a version, and of the note that a deletion leaves. */
    private static final int VERSION_BYTES = 48;

    private TakeBack() {}

    /** By all of a node's replicas. */
    public static long owed(Replicas replicas, List<ClusterJob> jobs) {
        ClusterJob job = StandbyPlans.running(jobs);
        if (job == null) {
            return 0;
        }
        long bytes = 0;
        for (Replica replica : replicas.all()) {
            if (replica.machine() instanceof Bucket bucket) {
                bytes += owed(bucket.availability().step().getCopy(), StandbyPlans.whole(job));
            }
        }
        return bytes;
    }

    /** A node's clean-up must not pass this: a replica that has missed the promotion may be its bucket's only survivor. */
    public static long pin(Replicas replicas, List<ClusterJob> jobs) {
        return jobs.stream()
                .filter(job ->
                        Restorations.hasOpenedWhole(job) && job.getRestore().hasStandby())
                .filter(job -> replicas.all().stream()
                        .anyMatch(replica -> replica.machine() instanceof Bucket bucket
                                && bucket.readsOldVersions()
                                && bucket.availability().step().getRound() == job.getRound()))
                .mapToLong(StandbyPlans::pin)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    static long owed(CopyProgress bucket, long whole) {
        return bucket.getNext() > whole ? bucket.getOwed() : 0;
    }

    /** By each write of a page that the rows don't have yet. A key that came with a snapshot which was given up is owed already. */
    static long[] added(CopyPage page, Rows rows, long whole) {
        return page.getWritesList().stream()
                .mapToLong(write -> bytes(write.getKey().size(), rows.newestBytes(write.getKey(), whole)))
                .toArray();
    }

    static long bytes(int keyBytes, int valueBytes) {
        return 2L * keyBytes + valueBytes + VERSION_BYTES;
    }
}
