package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Keys;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** A bucket's cells, by the hashes of their keys. Cells are seldom in the processor's cache, so no call touches another key's. */
@NullMarked
final class CellTable {
    /** Beyond so many slices, each new cell has a few others sorted, so that the first search need not wait for that. */
    private static final int MOST_UNSORTED_SLICES = 16;

    private static final int SORTED_FOR_EACH = 8;

    /** Fewer are passed sooner than they are kept in order. */
    private final int sliceKeys;

    private final Int2ObjectMap<Cell> byHash = new Int2ObjectOpenHashMap<>();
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
        Cell cell = byHash.get(key.hashCode());
        while (cell != null && !cell.key.equals(key)) {
            cell = cell.sameHash;
        }
        return cell;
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
            cell = new Cell(key);
            cell.sameHash = byHash.put(cell.hash, cell);
            size++;
            if (sorted != null) {
                sorted.add(cell);
            }
        }
        return cell;
    }

    /** It may have been removed before, and its key may have another cell by now. */
    void remove(Cell cell) {
        for (Cell other = byHash.remove(cell.hash), next; other != null; other = next) {
            next = other.sameHash;
            if (!other.equals(cell)) {
                other.sameHash = byHash.put(other.hash, other);
                continue;
            }
            size--;
            if (sorted != null) {
                sorted.remove(cell);
                if (size < sliceKeys / 2) {
                    sorted = null;
                    unsorted = List.of();
                }
            }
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
        return byHash.isEmpty();
    }

    List<Cell> toList() {
        List<Cell> all = new ArrayList<>(byHash.size());
        for (Cell first : byHash.values()) {
            for (Cell cell = first; cell != null; cell = cell.sameHash) {
                all.add(cell);
            }
        }
        return all;
    }
}
