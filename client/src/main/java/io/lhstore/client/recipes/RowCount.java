package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowCounts;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Over how many rows a recipe is spread. The store keeps that, since a user who took another number would miss some. No
 * sweep deletes it, but a transaction or the loss of a bucket may, so every snapshot that uses the recipe looks at it again.
 */
final class RowCount {
    private static final int DEFAULT = 16;
    private static final int MOST = 1024;
    private static final Columns SAMPLE = Columns.all().limit(32);

    interface Spread {
        /** Whether a user of so many rows would find the column in that one. */
        boolean finds(int rows, int row, byte[] column);
    }

    final int rows;
    private final String header;
    private final Map<Snapshot, Boolean> isStoredIn = Collections.synchronizedMap(new WeakHashMap<>());

    private RowCount(String header, int rows) {
        this.header = header;
        this.rows = rows;
    }

    /**
     * Reads the number from the header row, or stores it there first.
     *
     * @param stem what the recipe's rows have before their number
     */
    static RowCount agree(Store store, String header, String stem, OptionalInt wanted, Spread spread) {
        RowCount proposed = new RowCount(header, wanted.orElse(DEFAULT));
        if (proposed.rows < 1 || proposed.rows > MOST) {
            throw new IllegalArgumentException("the number of rows must be from 1 to " + MOST);
        }
        AtomicBoolean fits = new AtomicBoolean();
        int rows;
        try {
            rows = store.transact(tx -> proposed.stored(tx).orElseGet(() -> {
                proposed.requireFit(tx, stem, spread);
                fits.set(true);
                proposed.store(tx);
                return proposed.rows;
            }));
        } catch (RefusedException e) {
            // A mere reader goes on without it, and the next writer stores it.
            if (!fits.get()) {
                throw e;
            }
            rows = proposed.rows;
        }
        if (rows != wanted.orElse(rows)) {
            throw new IllegalArgumentException(
                    header + " was created with " + rows + " rows, and that can't be changed");
        }
        return new RowCount(header, rows);
    }

    /** Throws if the snapshot has another number, and says whether it has one. */
    boolean confirm(Snapshot snapshot) {
        Boolean known = isStoredIn.get(snapshot);
        if (known != null) {
            return known;
        }
        Optional<Integer> stored = stored(snapshot);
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
                store(transaction);
            }
            writes.run();
        });
    }

    private void requireFit(Snapshot snapshot, String stem, Spread spread) {
        List<Stream<Entry>> samples = IntStream.range(0, MOST)
                .mapToObj(row -> snapshot.list(Keys.utf8(stem + row), SAMPLE))
                .toList();
        if (!IntStream.range(0, MOST)
                .allMatch(row -> samples.get(row)
                        .allMatch(entry -> spread.finds(rows, row, entry.key().column())))) {
            throw new IllegalArgumentException("the number of rows of " + header + " has been deleted, and was not "
                    + rows + ": open it with the number that it was created with");
        }
    }

    private Optional<Integer> stored(Snapshot snapshot) {
        return snapshot.get(key()).map(text -> Integer.parseInt(new String(text, UTF_8)));
    }

    private void store(Transaction transaction) {
        transaction.put(key(), Integer.toString(rows).getBytes(UTF_8));
    }

    private Key key() {
        return Key.of(header, RowCounts.COLUMN);
    }
}
