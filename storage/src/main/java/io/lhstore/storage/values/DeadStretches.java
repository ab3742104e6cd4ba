package io.lhstore.storage.values;

import io.lhstore.storage.os.SparseFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;

/**
 * Runs of dead or erased records in one file, each of which is to become one erased record. A record's header keeps a page
 * on the disk, so without that, each value that has ever died would.
 */
public final class DeadStretches {
    /** A long stretch has a header for each MiB, whose pages must not make it look worth another pass. */
    private static final int LEAST_TAKEN_SHARE = 64;

    private final ValueLog values;
    private final ValueFile file;
    private final SparseFile sparse;

    /** Where each begins and ends. */
    private final IntArrayList bounds = new IntArrayList();

    public DeadStretches(ValueLog values, ValueFile file, SparseFile sparse) {
        this.values = values;
        this.file = file;
        this.sparse = sparse;
    }

    /** Whether one erased record between these offsets would take noticeably less space than is taken now. */
    public boolean isWorthPunching(int from, int to) {
        return sparse.takesMoreThan(
                (to - from) / LEAST_TAKEN_SHARE, Blanks.firstWholePage(from), Blanks.endOfWholePages(to));
    }

    /** Whole records, which follow those added so far. */
    public void add(int from, int to) {
        if (from == to) {
            return;
        }
        if (!bounds.isEmpty() && bounds.topInt() == from) {
            bounds.popInt();
        } else {
            bounds.add(from);
        }
        bounds.add(to);
    }

    public boolean isEmpty() {
        return bounds.isEmpty();
    }

    /** As {@link ValueLog#erase}. Returns the bytes that the disk has got back. */
    public long punch() throws IOException {
        Blanks blanks = new Blanks(file.id);
        for (int i = 0; i < bounds.size(); i += 2) {
            int from = bounds.getInt(i);
            int to = bounds.getInt(i + 1);
            if (isWorthPunching(from, to)) {
                blanks.addStretch(from, to);
            }
        }
        long before = file.punchedBytes;
        if (!blanks.isEmpty()) {
            values.erase(blanks);
        }
        return file.punchedBytes - before;
    }
}
