package io.lhstore.cli.bulk;

import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.VersionColumns;
import io.lhstore.client.driver.VersionColumns.Head;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * An import overwrites a key that keeps versions by deleting those above its own. But the lines of one key may come in any
 * order, batch or file, so higher ones may be the import's own. They are not while the head is still a worker's, so no
 * import leaves one that is.
 */
@NullMarked
final class ImportedVersions {
    /** The highest version that a batch has of one key, and the number in its head. Each is -1 if there is none. */
    private record Brought(long highest, long named) {
        Brought and(Brought other) {
            return new Brought(Math.max(highest, other.highest), Math.max(named, other.named));
        }

        /** The number above which it replaces the stored versions, or -1 if it only adds to them. */
        long replacesAbove(Head stored) {
            if (stored.isImported()) {
                return named >= 0 && named < stored.newest() ? Math.max(highest, named) : -1;
            }
            // Its own head may be stale.
            return highest >= 0 ? highest : named;
        }
    }

    private ImportedVersions() {}

    /** The cell as an import or a pack stores it. */
    static Cell marked(Cell cell) {
        return named(cell)
                .map(head -> new Cell(cell.key(), new Head(head.newest(), true).bytes()))
                .orElse(cell);
    }

    /**
     * Call it before the cells are written.
     *
     * @param before what was written since this timestamp stays, as if it had come after the import
     * @param yields whether the transaction must conflict with every concurrent put or deletion of those keys
     */
    static void makeWay(Transaction transaction, List<Cell> cells, long before, boolean yields) {
        Map<VersionColumns, Brought> keys = new HashMap<>();
        for (Cell cell : cells) {
            VersionColumns.having(cell.key())
                    .ifPresent(columns -> keys.merge(columns, brought(columns, cell), Brought::and));
        }
        Map<Key, byte[]> heads = transaction.getAll(
                keys.keySet().stream().map(VersionColumns::head).toList());
        keys.forEach((columns, brought) -> {
            byte[] stored = heads.get(columns.head());
            long number = Head.of(stored).map(brought::replacesAbove).orElse(-1L);
            if (number >= 0) {
                deleteAbove(transaction, columns, number, before);
                transaction.delete(columns.head());
            } else if (yields) {
                rewrite(transaction, columns.head(), stored);
            }
        });
    }

    private static Brought brought(VersionColumns columns, Cell cell) {
        return new Brought(
                cell.value() == null ? -1 : columns.number(cell.key()),
                named(cell).map(Head::newest).orElse(-1L));
    }

    private static Optional<Head> named(Cell cell) {
        return VersionColumns.having(cell.key())
                .filter(columns -> columns.head().equals(cell.key()))
                .flatMap(_ -> Head.of(cell.value()));
    }

    private static void deleteAbove(Transaction transaction, VersionColumns columns, long number, long before) {
        columns.newestFirst(transaction).stream()
                .takeWhile(version -> columns.number(version) > number)
                .filter(version -> transaction.getEntry(version).orElseThrow().timestamp() < before)
                .forEach(transaction::delete);
    }

    private static void rewrite(Transaction transaction, Key key, byte @Nullable [] value) {
        if (value == null) {
            transaction.delete(key);
        } else {
            transaction.put(key, value);
        }
    }
}
