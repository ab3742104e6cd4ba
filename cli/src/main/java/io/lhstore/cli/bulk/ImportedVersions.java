package io.lhstore.cli.bulk;

import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import io.lhstore.client.StoreException;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.VersionColumns;
import io.lhstore.client.driver.VersionColumns.Head;
import io.lhstore.protocol.table.Doubts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.NullMarked;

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

        /** Otherwise it only adds to the stored versions. */
        boolean replaces(Head stored) {
            return stored.isImported() ? named >= 0 && named < stored.newest() : Math.max(highest, named) >= 0;
        }

        /** The import's newest. Its head may be stale, unless that version is there: then its line is in another batch. */
        long newest(Head stored, boolean namedIsStored) {
            return stored.isImported() || namedIsStored || highest < 0 ? Math.max(highest, named) : highest;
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
     * Deletes what the cells replace, and gives those to write in their place.
     *
     * @param before what was written since this timestamp stays, as if it had come after the import
     */
    static List<Cell> makeWay(Transaction transaction, List<Cell> cells, long before) {
        Map<VersionColumns, Brought> keys = new HashMap<>();
        List<Cell> written = new ArrayList<>();
        for (Cell cell : cells) {
            written.add(marked(cell));
            VersionColumns.having(cell.key())
                    .ifPresent(columns -> keys.merge(columns, brought(columns, cell), Brought::and));
        }
        Map<Key, byte[]> heads = storedHeads(
                transaction, keys.keySet().stream().map(VersionColumns::head).toList());
        keys.forEach((columns, brought) -> {
            Head stored = Head.of(heads.get(columns.head())).orElse(null);
            if (stored != null && brought.replaces(stored)) {
                long spared = unlessInDoubt(() -> deleteNewer(transaction, columns, brought, stored, before))
                        .orElse(stored.newest());
                transaction.delete(columns.head());
                if (spared >= 0) {
                    // So the next import knows that there is more to delete.
                    written.add(new Cell(columns.head(), new Head(spared, true).bytes()));
                }
            }
        });
        return written;
    }

    /** An import is how keys in doubt get their values back, so it goes on without what it can't read. */
    private static <T> Optional<T> unlessInDoubt(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (StoreException e) {
            if (e.reason().filter(Doubts.REASON::equals).isEmpty()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static Map<Key, byte[]> storedHeads(Transaction transaction, List<Key> heads) {
        return unlessInDoubt(() -> transaction.getAll(heads)).orElseGet(() -> {
            Map<Key, byte[]> sound = new HashMap<>();
            heads.forEach(head ->
                    unlessInDoubt(() -> transaction.getAll(List.of(head))).ifPresent(sound::putAll));
            return sound;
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

    /** Returns the highest number that it has spared, or -1. */
    private static long deleteNewer(
            Transaction transaction, VersionColumns columns, Brought brought, Head head, long before) {
        List<Key> stored = columns.newestFirst(transaction);
        long newest = brought.newest(head, stored.stream().anyMatch(key -> columns.number(key) == brought.named));
        if (stored.isEmpty() || columns.number(stored.getFirst()) <= newest) {
            return -1;
        }
        // A worker's head was written with the version that it names, and so after the lower ones.
        long knownOld = !head.isImported() && isOlder(transaction, columns.head(), before) ? head.newest() : -1;
        long spared = -1;
        for (Key version : stored) {
            long number = columns.number(version);
            if (number <= newest) {
                break;
            } else if (number <= knownOld || isOlder(transaction, version, before)) {
                transaction.delete(version);
            } else {
                spared = Math.max(spared, number);
            }
        }
        return spared;
    }

    private static boolean isOlder(Transaction transaction, Key key, long before) {
        return transaction.getEntry(key).orElseThrow().timestamp() < before;
    }
}
