package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.RowCounts;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Over how many rows a recipe is spread. The store keeps that, since a user who took another number would miss some. No
 * sweep deletes it, but a transaction or the loss of a bucket may, so every snapshot that uses the recipe looks at it again.
 */
final class RowCount {
    private static final int DEFAULT = 16;

    final int rows;
    private final String header;
    private final Map<Snapshot, Boolean> isStoredIn = Collections.synchronizedMap(new WeakHashMap<>());

    private RowCount(String header, int rows) {
        this.header = header;
        this.rows = rows;
    }

    /** Reads the number from the header row, or stores it there first. */
    static RowCount agree(Store store, Spread spread, OptionalInt wanted) {
        if (wanted.orElse(DEFAULT) < 1 || wanted.orElse(DEFAULT) > RowCounts.MOST) {
            throw new IllegalArgumentException("the number of rows must be from 1 to " + RowCounts.MOST);
        }
        AtomicInteger rows = new AtomicInteger();
        try {
            store.transact(tx -> {
                rows.set(0);
                rows.set(open(store, tx, spread, wanted));
                return rows;
            });
        } catch (RefusedException e) {
            // A mere reader goes on without it, and the next writer stores it.
            if (rows.get() == 0) {
                throw e;
            }
        }
        return new RowCount(spread.header(), rows.get());
    }

    private static int open(Store store, Transaction tx, Spread spread, OptionalInt wanted) {
        String header = spread.header();
        String copyRow = Objects.requireNonNullElse(spread.copy(), header);
        Optional<Integer> stored = stored(tx, header);
        Optional<Integer> copy = spread.isIndex() ? stored(tx, copyRow) : stored;
        int rows = stored.orElse(wanted.orElse(DEFAULT));
        if (rows != wanted.orElse(rows)) {
            throw new IllegalArgumentException(
                    header + " was created with " + rows + " rows, and that can't be changed");
        }
        boolean disputed = copy.orElse(rows) != rows;
        if (stored.isEmpty() || disputed) {
            boolean isGuess = wanted.isEmpty() || disputed;
            Leftovers items = Leftovers.search(store, tx, spread, rows, isGuess);
            if (items.anyMisplaced() || (isGuess && (!items.isWhole() || (stored.isEmpty() && items.any())))) {
                throw new IllegalArgumentException(advice(spread, stored.isPresent(), copy, items.any()));
            }
        }
        if (stored.isEmpty()) {
            store(tx, header, rows);
        }
        if (spread.isIndex() && (copy.isEmpty() || disputed)) {
            store(tx, copyRow, rows);
        }
        return rows;
    }

    private static String advice(Spread spread, boolean isStored, Optional<Integer> copy, boolean hasItems) {
        String header = spread.header();
        if (!hasItems && copy.isEmpty()) {
            return header + " has no number of rows, and the store is too large to check that it is new."
                    + " Open it once with a number: " + DEFAULT
                    + " suits a new one, and an old one needs the number that it was created with";
        }
        return header + (hasItems ? " has" : " may have") + " items, but its number of rows is "
                + (isStored ? "wrong. Delete the column `rows` of " + header + ", and open" : "gone. Open")
                + " it once with the number that it was created with"
                + copy.map(rows -> ", which was " + rows).orElse(" (" + DEFAULT + " if none was given)")
                + ". To start afresh instead, delete the rows that begin with " + header + "/"
                + (copy.isPresent() ? ", and the column `rows` of " + spread.copy() : "");
    }

    /** Throws if the snapshot has another number, and says whether it has one. */
    boolean confirm(Snapshot snapshot) {
        Boolean known = isStoredIn.get(snapshot);
        if (known != null) {
            return known;
        }
        Optional<Integer> stored = stored(snapshot, header);
        if (stored.orElse(rows) != rows) {
            throw new RefusedException(header + " was opened with " + rows + " rows, but was deleted and created with "
                    + stored.orElseThrow() + " rows: open it again");
        }
        isStoredIn.put(snapshot, stored.isPresent());
        return stored.isPresent();
    }

    /** Makes all of the writes or none, and with them stores the number again if it is gone. */
    void write(Transaction transaction, Runnable writes) {
        transaction.allOrNone(() -> {
            if (!confirm(transaction)) {
                store(transaction, header, rows);
            }
            writes.run();
        });
    }

    private static Optional<Integer> stored(Snapshot snapshot, String row) {
        return snapshot.get(Key.of(row, RowCounts.COLUMN)).map(text -> Integer.parseInt(new String(text, UTF_8)));
    }

    private static void store(Transaction transaction, String row, int rows) {
        transaction.put(Key.of(row, RowCounts.COLUMN), Integer.toString(rows).getBytes(UTF_8));
    }
}
