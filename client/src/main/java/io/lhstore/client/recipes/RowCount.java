package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import java.util.Optional;
import java.util.OptionalInt;

/** Over how many rows a recipe is spread. The store keeps that, since a user who took another number would miss some. */
final class RowCount {
    private static final int DEFAULT = 16;
    private static final int MOST = 1024;

    private RowCount() {}

    /** Reads the number from that row, or stores it there first. */
    static int agree(Store store, String row, OptionalInt wanted) {
        int proposed = wanted.orElse(DEFAULT);
        if (proposed < 1 || proposed > MOST) {
            throw new IllegalArgumentException("the number of rows must be from 1 to " + MOST);
        }
        Key key = Key.of(row, "rows");
        int rows = store.transact(tx -> {
            Optional<byte[]> stored = tx.get(key);
            if (stored.isPresent()) {
                return Integer.parseInt(new String(stored.get(), UTF_8));
            }
            tx.put(key, Integer.toString(proposed).getBytes(UTF_8));
            return proposed;
        });
        if (rows != wanted.orElse(rows)) {
            throw new IllegalArgumentException(row + " was created with " + rows + " rows, and that can't be changed");
        }
        return rows;
    }
}
