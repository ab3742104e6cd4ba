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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * What others have written or deleted since a hold, which an import leaves alone. It is looked up in the transaction
 * that writes, so a write that comes after the look conflicts, and is found by the next attempt.
 */
public final class LiveWrites implements AutoCloseable {
    private final Holds.Hold hold;
    private final SweepGuard sweeps;

    /** This run's own commits. They replaced nothing of others', so a later line may replace them. */
    private final Set<Long> own = ConcurrentHashMap.newKeySet();

    private LiveWrites(Holds.Hold hold, SweepGuard sweeps) {
        this.sweeps = sweeps;
        this.hold = hold;
    }

    public static LiveWrites since(String hold, Table table, Store store) {
        return store.admin().holds().list().stream()
                .filter(held -> held.name().equals(hold))
                .findFirst()
                .map(held -> new LiveWrites(held, store.admin().sweeps().guard(table, held.timestamp())))
                .orElseThrow(() -> new BadInputException(
                        "there is no hold named " + hold + ", or it has ended: `lhstore hold list` shows the holds"));
    }

    /** The cells that the transaction may write. */
    List<Cell> without(List<Cell> cells, Transaction transaction) {
        Set<Key> keys = cells.stream().map(Cell::key).collect(Collectors.toCollection(HashSet::new));
        try {
            Map<Key, Long> changed = transaction.changedSince(hold.timestamp(), keys);
            changed.values().removeIf(own::contains);
            keys.removeAll(changed.keySet());
            keys.removeAll(sweeps.swept(transaction, keys));
            keys.removeAll(transaction.inRowsDeletedSince(hold.timestamp(), keys));
        } catch (SnapshotTooOldException e) {
            throw new SnapshotTooOldException("what has changed since the hold " + hold.name()
                    + " is no longer known, as after its end or a restore: " + e.getMessage());
        }
        return cells.stream().filter(cell -> keys.contains(cell.key())).toList();
    }

    void imported(long commit) {
        own.add(commit);
    }

    @Override
    public void close() {
        sweeps.close();
    }
}
