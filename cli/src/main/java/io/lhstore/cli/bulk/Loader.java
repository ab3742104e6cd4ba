package io.lhstore.cli.bulk;

import io.lhstore.cli.text.Cell;
import io.lhstore.client.Store;
import io.lhstore.protocol.Keys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** Writes a stream of keys in many transactions at once. Of two values for one key, the later stays. */
final class Loader implements AutoCloseable {
    private static final int BATCH_KEYS = 1000;

    private static final class Batch {
        final List<Cell> cells = new ArrayList<>();
        final LongArrayList hashes = new LongArrayList();

        long bytes;
        Duration took = Duration.ZERO;
        Bookmark.Place last = Bookmark.Place.START;

        /** Once both have sorted their hashes. */
        boolean mayShareKeyWith(Batch other) {
            for (int own = 0, theirs = 0; own < hashes.size() && theirs < other.hashes.size(); ) {
                int order = Long.compare(hashes.getLong(own), other.hashes.getLong(theirs));
                if (order == 0) {
                    return true;
                }
                own += order >>> 31;
                theirs += -order >>> 31;
            }
            return false;
        }
    }

    private final Store store;
    private final Progress progress;
    private final Bookmark bookmark;
    private final Width width = new Width();
    private final Pipeline<Batch> commits = new Pipeline<>(width::batches, this::committed);
    private final Queue<Batch> committing = new ArrayDeque<>();
    private Batch filling = new Batch();

    Loader(Store store, Progress progress, Bookmark bookmark) {
        this.bookmark = bookmark;
        this.store = store;
        this.progress = progress;
    }

    void add(Cell cell, Bookmark.Place place) throws IOException {
        filling.cells.add(cell);
        filling.hashes.add(Keys.hashOfRow(cell.key().encoded().toByteArray()));
        filling.bytes += cell.bytes();
        filling.last = place;
        if (filling.hashes.size() >= BATCH_KEYS || filling.bytes >= width.batchBytes()) {
            send();
        }
    }

    /** Returns once everything that was added has committed. */
    void finish() throws IOException {
        if (!filling.hashes.isEmpty()) {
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
        Arrays.sort(batch.hashes.elements(), 0, batch.hashes.size());
        // Batches in flight commit in any order, so two of them must not share a key.
        if (committing.stream().anyMatch(batch::mayShareKeyWith)) {
            commits.drain();
        }
        committing.add(batch);
        commits.submit(() -> write(batch));
    }

    private Batch write(Batch batch) {
        long began = System.nanoTime();
        store.transact(tx -> {
            batch.cells.forEach(cell -> ImportedAdditions.write(tx, cell.key(), cell.value()));
            return batch;
        });
        batch.took = Duration.ofNanos(System.nanoTime() - began);
        return batch;
    }

    private void committed(Batch batch) {
        committing.remove(batch);
        width.committed(batch.bytes, batch.took);
        bookmark.advance(batch.last);
        progress.add(batch.hashes.size(), batch.bytes);
    }
}
