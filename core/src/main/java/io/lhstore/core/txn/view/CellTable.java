package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** A bucket's cells, by the hashes of their keys.  */
@NullMarked
final class CellTable {
    /** Beyond so many slices, each new cell has a few others sorted, so that the first search need not wait for that. */
    private static final int MOST_UNSORTED_SLICES = 16;

    private static final int SORTED_FOR_EACH = 8;
    private static final int FEWEST_HEADS = 8;

    /** The number of cells swings with each write of the rows, and the table should not follow that. */
    private static final int MOST_HEADS_FOR_EACH = 32;

    /** Fewer are passed sooner than they are kept in order. */
    private final int sliceKeys;

    /** Each begins a chain through {@link Cell#next}. */
    private @Nullable Cell[] heads = new Cell[FEWEST_HEADS];

    private int size;

    /** Only while there are many, or each listing that a large commit checks would pass all its locks. */
    private @Nullable NavigableSet<Cell> sorted;

    /** Those that were here when the sorting began, and that it has yet to reach. */
    private List<Cell> unsorted = List.of();

    CellTable(int sliceKeys) {
        this.sliceKeys = sliceKeys;
    }

    @Nullable
    Cell find(ByteString key) {
        int hash = key.hashCode();
        Cell cell = heads[slot(hash)];
        while (cell != null && (cell.hash != hash || !cell.key.equals(key))) {
            cell = cell.next;
        }
        return cell;
    }

    private int slot(int hash) {
        return HashCommon.mix(hash) & (heads.length - 1);
    }

    private void link(Cell cell) {
        cell.next = heads[slot(cell.hash)];
        heads[slot(cell.hash)] = cell;
    }

    private void resize(int length) {
        List<Cell> all = toList();
        heads = new Cell[length];
        all.forEach(this::link);
    }

    Cell obtain(ByteString key) {
        if (size > MOST_UNSORTED_SLICES * sliceKeys && !isReady()) {
            sort(SORTED_FOR_EACH);
        }
        return inherit(key);
    }

    /** The same, with no sorting. */
    Cell inherit(ByteString key) {
        Cell cell = find(key);
        if (cell == null) {
            if (size >= heads.length / 2) {
                resize(2 * heads.length);
            }
            cell = new Cell(key);
            link(cell);
            size++;
            if (sorted != null) {
                sorted.add(cell);
            }
        }
        return cell;
    }

    /** It may have been removed before, and its key may have another cell by now. */
    void remove(Cell cell) {
        Cell before = null;
        Cell found = heads[slot(cell.hash)];
        for (; found != null && !found.equals(cell); found = found.next) {
            before = found;
        }
        if (found == null) {
            return;
        } else if (before == null) {
            heads[slot(cell.hash)] = cell.next;
        } else {
            before.next = cell.next;
        }
        cell.next = null;
        size--;
        if (heads.length > MOST_HEADS_FOR_EACH * Math.max(size, FEWEST_HEADS)) {
            resize(heads.length / 2);
        }
        if (sorted != null && size < sliceKeys / 2) {
            sorted = null;
            unsorted = List.of();
        } else if (sorted != null) {
            sorted.remove(cell);
        }
    }

    /** Whether {@link #slice} may be called. If not, this has sorted a slice of the cells, and should be asked again. */
    boolean prepareSlices() {
        if (isReady()) {
            return true;
        }
        sort(sliceKeys);
        return false;
    }

    private void sort(int most) {
        if (sorted == null) {
            sorted = new TreeSet<>(Comparator.comparing((Cell cell) -> cell.key, Keys.ORDER));
            unsorted = toList();
        }
        for (int i = 0; i < most && !unsorted.isEmpty(); i++) {
            Cell cell = unsorted.removeLast();
            if (cell.equals(find(cell.key))) {
                sorted.add(cell);
            }
        }
        unsorted = unsorted.isEmpty() ? List.of() : unsorted;
    }

    private boolean isReady() {
        return sorted == null ? size <= sliceKeys : unsorted.isEmpty();
    }

    /** All of the span's cells, in any order. */
    List<Cell> within(Span span) {
        if (span.isEmpty()) {
            return List.of();
        } else if (sorted != null && isReady()) {
            return new ArrayList<>(sorted.subSet(new Cell(span.from()), new Cell(span.to())));
        }
        long first = Keys.position(span.from());
        long last = Keys.position(span.to());
        List<Cell> all = toList();
        // Positions are much quicker to compare than keys.
        all.removeIf(cell ->
                Long.compareUnsigned(Keys.position(cell.key) - first, last - first) > 0 || !span.contains(cell.key));
        return all;
    }

    /** The span's first cells, or its last. */
    Cells.Slice slice(Span span, boolean backwards) {
        if (size == 0 || span.isEmpty()) {
            return new Cells.Slice(span, List.of(), null);
        } else if (sorted == null) {
            return new Cells.Slice(span, within(span), null);
        }
        NavigableSet<Cell> within = sorted.subSet(new Cell(span.from()), true, new Cell(span.to()), false);
        List<Cell> found = new ArrayList<>();
        for (Cell cell : backwards ? within.descendingSet() : within) {
            if (found.size() == sliceKeys) {
                Span rest = backwards ? span.endingAt(found.getLast().key) : span.startingAt(cell.key);
                return new Cells.Slice(span, found, rest);
            }
            found.add(cell);
        }
        return new Cells.Slice(span, found, null);
    }

    boolean isEmpty() {
        return size == 0;
    }

    List<Cell> toList() {
        List<Cell> all = new ArrayList<>(size);
        for (Cell first : heads) {
            for (Cell cell = first; cell != null; cell = cell.next) {
                all.add(cell);
            }
        }
        return all;
    }
}
