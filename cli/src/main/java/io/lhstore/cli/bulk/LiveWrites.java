package io.lhstore.cli.bulk;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.admin.SweepGuard;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What others have written or deleted since a hold, which an import leaves alone. It is looked up in the transaction
 * that writes, so a write that comes after the look conflicts, and is found by the next attempt.
 */
public final class LiveWrites implements AutoCloseable {
    private final Store store;
    private final Table table;
    private final Holds.Hold hold;
    private final SweepGuard sweeps;
    private final Bookmark bookmark;
    private @Nullable ImportMarks marks;

    private LiveWrites(Store store, Table table, Holds.Hold hold, Bookmark bookmark) {
        this.store = store;
        this.table = table;
        this.hold = hold;
        this.bookmark = bookmark;
        sweeps = store.admin().sweeps().guard(table, hold.timestamp());
    }

    public static LiveWrites since(String hold, Table table, Bookmark bookmark, Store store) {
        return store.admin().holds().list().stream()
                .filter(held -> held.name().equals(hold))
                .findFirst()
                .map(held -> new LiveWrites(store, table, held, bookmark))
                .orElseThrow(() -> new BadInputException(
                        "there is no hold named " + hold + ", or it has ended: `lhstore hold list` shows the holds"));
    }

    long timestamp() {
        return hold.timestamp();
    }

    /** The cells that the transaction may write. */
    List<Cell> without(List<Cell> cells, Transaction transaction) {
        Set<Key> keys = cells.stream().map(Cell::key).collect(Collectors.toCollection(HashSet::new));
        try {
            Map<Key, Long> changed = transaction.changedSince(hold.timestamp(), LiveVersions.withHeads(keys));
            LiveVersions versions = new LiveVersions(transaction, keys, changed, marks());
            // This import's own commits replaced nothing of others', so a later line may replace them.
            changed.values().removeAll(marks().ofThisImport(changed.values()));
            keys.removeIf(key -> versions.haveChanged(key) || (changed.containsKey(key) && !versions.wasGuard(key)));
            keys.removeAll(sweeps.swept(transaction, keys));
            keys.removeAll(transaction.inRowsDeletedSince(hold.timestamp(), keys));
            versions.guard(keys);
        } catch (SnapshotTooOldException e) {
            throw new SnapshotTooOldException("what has changed since the hold " + hold.name()
                    + " is no longer known, as after its end or a restore: " + e.getMessage());
        }
        if (!keys.isEmpty()) {
            marks().markAtCommit(transaction);
        }
        return cells.stream().filter(cell -> keys.contains(cell.key())).toList();
    }

    /** The input is known once its first key has been read. */
    private synchronized ImportMarks marks() {
        if (marks == null) {
            marks = new ImportMarks(store, table, hold.timestamp(), bookmark.input());
        }
        return marks;
    }

    /** All of the input has committed. */
    void end() {
        if (bookmark.isOpen()) {
            marks().end();
        }
    }

    @Override
    public void close() {
        sweeps.close();
    }
}
