package io.lhstore.core.node;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.FindCommits;
import io.lhstore.protocol.wire.FoundCommits;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** Reads all of the node's rows for proof that transactions committed whose primary records are lost. */
final class CommitSearch {
    private final Context context;
    private long id;
    private FoundCommits.Builder found = FoundCommits.newBuilder();

    CommitSearch(Context context) {
        this.context = context;
    }

    /** What the search has found so far. A new one replaces the last. */
    FoundCommits poll(FindCommits request) {
        if (request.getId() != id) {
            id = request.getId();
            FoundCommits.Builder result = FoundCommits.newBuilder();
            found = result;
            LongSet starts = new LongOpenHashSet(request.getStartsList());
            context.rows.export(Range.ALL, export -> read(export, starts, result));
        }
        return found.build();
    }

    @SuppressWarnings("ReferenceEquality") // Each search has a builder of its own.
    private void read(Rows.Export export, LongSet starts, FoundCommits.Builder result) {
        context.rows.inBulk(_ -> export.next(context.settings.getInt(Setting.BATCH_BYTES)), (List<RowChange> rows) -> {
            for (RowChange row : rows) {
                if (row instanceof RowChange.Version version && starts.contains(version.start())) {
                    result.putCommits(version.start(), version.commit());
                }
            }
            if (rows.isEmpty() || result != found) {
                context.rows.inBulk(_ -> export.close(), () -> result.setDone(true));
            } else {
                read(export, starts, result);
            }
        });
    }
}
