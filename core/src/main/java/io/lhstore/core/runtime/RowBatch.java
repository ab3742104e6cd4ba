package io.lhstore.core.runtime;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Changes on their way to the rows, in order. Some are made only as they are written, so the heap needs no room for them. */
final class RowBatch {
    /** They come before the change with this index. */
    private record Deferred(int index, Supplier<List<RowChange>> changes, long bytes) {}

    private final List<RowChange> changes = new ArrayList<>();
    private final List<Deferred> deferred = new ArrayList<>();

    void add(RowChange change) {
        changes.add(change);
    }

    void defer(Supplier<List<RowChange>> later, long bytes) {
        deferred.add(new Deferred(changes.size(), later, bytes));
    }

    boolean isEmpty() {
        return changes.isEmpty() && deferred.isEmpty();
    }

    void write(Rows rows, long sequence, long pieceBytes) {
        List<RowChange> piece = new ArrayList<>();
        int taken = 0;
        long bytes = 0;
        for (Deferred next : deferred) {
            piece.addAll(changes.subList(taken, next.index));
            piece.addAll(next.changes.get());
            taken = next.index;
            bytes += next.bytes;
            if (bytes >= pieceBytes) {
                rows.write(sequence, piece);
                piece = new ArrayList<>();
                bytes = 0;
            }
        }
        piece.addAll(changes.subList(taken, changes.size()));
        if (!piece.isEmpty()) {
            rows.write(sequence, piece);
        }
    }
}
