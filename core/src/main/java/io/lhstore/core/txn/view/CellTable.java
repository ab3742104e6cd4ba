package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** A bucket's cells, by the hashes of their keys. Cells are seldom in the processor's cache, so no call touches another key's. */
@NullMarked
final class CellTable {
    private final Int2ObjectMap<Cell> byHash = new Int2ObjectOpenHashMap<>();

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
        }
        return cell;
    }

    /** It may have been removed before, and its key may have another cell by now. */
    void remove(Cell cell) {
        for (Cell other = byHash.remove(cell.hash), next; other != null; other = next) {
            next = other.sameHash;
            if (!other.equals(cell)) {
                other.sameHash = byHash.put(other.hash, other);
            }
        }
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
