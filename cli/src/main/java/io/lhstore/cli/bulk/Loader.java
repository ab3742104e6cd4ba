package io.lhstore.cli.bulk;

import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Writes a stream of keys in many transactions at once. Of two values for one key, the later stays. */
final class Loader implements AutoCloseable {
    private static final int BATCH_KEYS = 1000;
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCHES_AT_ONCE = 8;

    private static final class Batch {
        final Map<Key, Cell> values = new HashMap<>();
        long cells;
        long bytes;
        Bookmark.Place last = Bookmark.Place.START;
    }

    private final Store store;
    private final Progress progress;
    private final Bookmark bookmark;
    private final Pipeline<Batch> commits = new Pipeline<>(BATCHES_AT_ONCE, this::committed);
    private final Set<Key> committing = new HashSet<>();
    private Batch filling = new Batch();

    Loader(Store store, Progress progress, Bookmark bookmark) {
        this.bookmark = bookmark;
        this.store = store;
        this.progress = progress;
    }

    void add(Cell cell, Bookmark.Place place) throws IOException {
        // Batches in flight commit in any order, so two of them must not share a key.
        if (committing.contains(cell.key())) {
            commits.drain();
        }
        filling.values.put(cell.key(), cell);
        filling.cells++;
        filling.bytes += cell.bytes();
        filling.last = place;
        if (filling.values.size() >= BATCH_KEYS || filling.bytes >= BATCH_BYTES) {
            send();
        }
    }

    /** Returns once everything that was added has committed. */
    void finish() throws IOException {
        if (filling.cells > 0) {
            send();
        }
        commits.drain();
    }

    @Override
    public void close() {
        commits.close();
    }

    private void send() throws IOException {
        Batch batch = filling;
        filling = new Batch();
        committing.addAll(batch.values.keySet());
        commits.submit(() -> store.transact(tx -> {
            batch.values.values().forEach(cell -> ImportedAdditions.write(tx, cell.key(), cell.value()));
            return batch;
        }));
    }

    private void committed(Batch batch) {
        batch.values.keySet().forEach(committing::remove);
        bookmark.advance(batch.last);
        progress.add(batch.cells, batch.bytes);
    }
}
