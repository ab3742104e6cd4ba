package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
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
    /** Fewer are passed sooner than they are kept in order. */
    private static final int LEAST_SORTED = 1024;

    private final Int2ObjectMap<Cell> byHash = new Int2ObjectOpenHashMap<>();

    /** Only while spans are sought among many, or each listing that a large commit checks would pass all its locks. */
    private @Nullable NavigableSet<Cell> sorted;

    @Nullable
    Cell find(ByteString key) {
        Cell cell = byHash.get(key.hashCode());
        while (cell != null && !cell.key.equals(key)) {
            cell = cell.sameHash;
        }
        return cell;
    }

    Cell obtain(ByteString key) {
        Cell cell = find(key);
        if (cell == null) {
            cell = new Cell(key);
            cell.sameHash = byHash.put(cell.hash, cell);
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
            } else if (sorted != null) {
                sorted.remove(cell);
                sorted = sorted.size() < LEAST_SORTED / 2 ? null : sorted;
            }
        }
    }

    /** For a span of several keys. */
    List<Cell> within(RowSpan span) {
        if (sorted == null) {
            List<Cell> all = toList();
            if (all.size() < LEAST_SORTED) {
                long position = Keys.position(span.from());
                all.removeIf(cell -> Keys.position(cell.key) != position || !span.contains(cell.key));
                return all;
            }
            sorted = new TreeSet<>(Comparator.comparing((Cell cell) -> cell.key, Keys.ORDER));
            sorted.addAll(all);
        }
        List<Cell> found = new ArrayList<>();
        for (Cell cell : sorted.tailSet(new Cell(span.from()))) {
            if (!span.contains(cell.key)) {
                break;
            }
            found.add(cell);
        }
        return found;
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
