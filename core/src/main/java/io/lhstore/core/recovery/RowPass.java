package io.lhstore.core.recovery;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.runtime.SharedRows;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Range;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a replica's versions and markers in the background, perhaps without their values. */
final class RowPass {
    private final SharedRows rows;
    private final int batchBytes;

    RowPass(SharedRows rows, int batchBytes) {
        this.rows = rows;
        this.batchBytes = batchBytes;
    }

    /** @param ended is told whether the visitor has seen all. It has not if the replica changed before they were opened */
    @SuppressWarnings("ReferenceEquality") // Each snapshot that is installed has a machine of its own.
    void run(Replica replica, Range range, Consumer<RowChange> visitor, BooleanConsumer ended) {
        Machine machine = replica.machine();
        Range claimed = replica.range();
        rows.history(range, export -> {
            if (replica.machine() == machine && Objects.equals(claimed, replica.range())) {
                read(export, visitor, ended);
            } else {
                close(export, ended, false);
            }
        });
    }

    private void read(Rows.Export export, Consumer<RowChange> visitor, BooleanConsumer ended) {
        rows.inBulk(_ -> export.next(batchBytes), (List<RowChange> page) -> {
            for (RowChange row : page) {
                if (row instanceof RowChange.Hole hole && !rows.mending().isLost(hole.span())) {
                    // What is sought may come with the mend, so the pass is made again.
                    close(export, ended, false);
                    return;
                }
                visitor.accept(row);
            }
            if (page.isEmpty()) {
                close(export, ended, true);
            } else {
                read(export, visitor, ended);
            }
        });
    }

    private void close(Rows.Export export, BooleanConsumer ended, boolean sawAll) {
        rows.inBulk(_ -> export.close(), () -> ended.accept(sawAll));
    }

    /** Null unless it shows a commit. */
    static RowChange.@Nullable CommitMarker commitOf(RowChange row) {
        return switch (row) {
            case RowChange.Version version -> version.marker();
            case RowChange.CommitMarker marker -> KeyKind.of(marker.key()) == KeyKind.OUTCOMES ? null : marker;
            default -> null;
        };
    }
}
