package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.StrandedTransaction;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;

/** Reads all of one bucket's rows for proof that transactions committed whose primary records are lost. */
final class CommitSearch {
    private final Context context;
    private final Range range;
    private final LongSet starts;
    private final Findings findings;
    private final Runnable then;

    private CommitSearch(Context context, Range range, LongSet starts, Findings findings, Runnable then) {
        this.context = context;
        this.range = range;
        this.starts = starts;
        this.findings = findings;
        this.then = then;
    }

    /** The range counts as done only if the replica still had its rows when they were opened. */
    @SuppressWarnings("ReferenceEquality") // Each snapshot that is installed has a machine of its own.
    static void run(Context context, Replica replica, LongSet starts, Findings findings, Runnable then) {
        Machine machine = replica.machine();
        CommitSearch search =
                new CommitSearch(context, Objects.requireNonNull(replica.range()), starts, findings, then);
        context.rows.export(Span.of(search.range), export -> {
            if (replica.machine() == machine && search.range.equals(replica.range())) {
                search.read(export);
            } else {
                search.close(export);
            }
        });
    }

    private void read(Rows.Export export) {
        context.rows.inBulk(_ -> export.next(context.settings.getInt(Setting.BATCH_BYTES)), (List<RowChange> rows) -> {
            for (RowChange row : rows) {
                if (row instanceof RowChange.Version version) {
                    consider(version.key(), version.start(), version.commit());
                } else if (row instanceof RowChange.CommitMarker marker) {
                    consider(marker.key(), marker.start(), marker.commit());
                } else if (row instanceof RowChange.Hole hole
                        && !context.rows.mending().isLost(hole.span())) {
                    // The proof may come with the mend, so the search is made again.
                    close(export);
                    return;
                }
            }
            if (rows.isEmpty()) {
                findings.done.add(range);
                close(export);
            } else {
                read(export);
            }
        });
    }

    private void consider(ByteString key, long start, long commit) {
        if (starts.contains(start) && isReal(key, start, commit)) {
            findings.add(StrandedTransaction.newBuilder()
                    .setStart(start)
                    .setCommit(commit)
                    .build());
        }
    }

    /** A bucket writes its shelf and its ledger by itself, at a pair of adjacent timestamps that may be anybody's. */
    private static boolean isReal(ByteString key, long start, long commit) {
        boolean page = KeyKind.of(key) == KeyKind.PAGE && commit == start + 1;
        return !page && KeyKind.of(key) != KeyKind.SHELVED;
    }

    private void close(Rows.Export export) {
        context.rows.inBulk(_ -> export.close(), then);
    }
}
