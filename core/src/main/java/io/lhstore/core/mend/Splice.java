package io.lhstore.core.mend;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.MendAnswer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * Joins one key's history from a replica that is behind to this one's later versions. A key's versions come in order, so a
 * donor that has the version with which the hole ends has all before it. Runs on a worker.
 */
@NullMarked
final class Splice {
    static final MendAnswer NO_USE = MendAnswer.getDefaultInstance();

    private Splice() {}

    /** What a donor would have answered that is as far as the export, or {@link #NO_USE}. */
    static MendAnswer of(MendAnswer earlier, long through, Rows rows, Rows.Export own) {
        List<RowChange> joined = new ArrayList<>(RowChunks.decode(earlier.getRows()));
        joined.removeIf(row -> row instanceof Version version && version.commit() > through);
        if (joined.stream().noneMatch(row -> isStillListed(row, through, rows))) {
            return NO_USE;
        }
        long bytes = 0;
        for (List<RowChange> chunk = own.next(1); !chunk.isEmpty(); chunk = own.next(1)) {
            for (RowChange row : chunk) {
                if (row instanceof Version version && version.commit() > through) {
                    joined.add(version);
                    bytes += version.bytes();
                }
                if (bytes > Limits.FRAME_BYTES || (row instanceof Hole hole && hole.through() > through)) {
                    return NO_USE;
                }
            }
        }
        return earlier.toBuilder()
                .setVerdict(MendAnswer.Verdict.SOUND)
                .setRows(RowChunks.of(joined).toByteString())
                .clearApplied()
                .build();
    }

    /** If more than its value is gone here, so may be a deletion after it, and the key would come back. */
    private static boolean isStillListed(RowChange row, long commit, Rows rows) {
        return row instanceof Version version
                && version.commit() == commit
                && rows.outcome(version.key(), version.start()) == commit;
    }
}
