package io.lhstore.cli.bulk;

import io.lhstore.backup.archive.Tasks;
import io.lhstore.cli.text.Cell;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Store;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.protocol.Keys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a stream of keys in many transactions at once. Of two values for one key, the later stays. A thread of its own
 * sends them, and tells the progress and the bookmark.
 */
final class Loader implements AutoCloseable {
    private static final class Batch {
        final List<Cell> cells;
        final long[] hashes;
        final long bytes;

        /** Null unless this is the last batch of its window. */
        final Window.@Nullable End end;

        Duration took = Duration.ZERO;
        List<Cell> written = List.of();

        /** With {@code guardsRows} it writes a hidden key of each row, so a shared row is a shared key. */
        Batch(List<Cell> cells, Window.@Nullable End end, boolean guardsRows) {
            this.cells = cells;
            this.end = end;
            hashes = cells.stream()
                    .map(cell -> cell.key().encoded())
                    .mapToLong(key -> guardsRows ? Keys.position(key) : Keys.hashOfRow(key.toByteArray()))
                    .sorted()
                    .toArray();
            bytes = cells.stream().mapToLong(Cell::bytes).sum();
        }

        boolean mayShareKeyWith(Batch other) {
            for (int own = 0, theirs = 0; own < hashes.length && theirs < other.hashes.length; ) {
                int order = Long.compare(hashes[own], other.hashes[theirs]);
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
    private final @Nullable LiveWrites live;
    private final Width width = new Width();
    private final Windows windows = new Windows(width);
    private final Pipeline<Batch> commits = new Pipeline<>(width::batches, this::committed);
    private final Queue<Batch> committing = new ArrayDeque<>();
    private final ExecutorService sender = Executors.newSingleThreadExecutor();
    private final Future<?> sending;
    private int countedInWindow;

    Loader(Store store, Progress progress, Bookmark bookmark, @Nullable LiveWrites live) {
        this.live = live;
        this.bookmark = bookmark;
        this.store = store;
        this.progress = progress;
        sending = sender.submit(this::sendAll);
    }

    void add(Cell cell, Bookmark.Place place) throws IOException {
        if (!windows.add(cell, place)) {
            Tasks.join(sending);
        }
    }

    /** Returns once everything that was added has committed. */
    void finish() throws IOException {
        if (!windows.await()) {
            Tasks.join(sending);
        }
    }

    /** Waits for the transactions that are under way, and begins no other. */
    @Override
    public void close() {
        windows.close();
        sender.close();
        commits.close();
    }

    private boolean sendAll() throws IOException {
        try {
            for (Windows.Taken taken; (taken = windows.take()) != null; ) {
                Iterator<List<Cell>> batches = taken.window().batches(width.batchBytes());
                while (batches.hasNext() && !windows.isClosed()) {
                    send(new Batch(
                            batches.next(),
                            batches.hasNext() ? null : taken.window().end(),
                            live != null));
                }
                if (taken.isAwaited()) {
                    commits.drain();
                    windows.committed();
                }
            }
            return true;
        } finally {
            windows.close();
        }
    }

    private void send(Batch batch) throws IOException {
        // Batches in flight commit in any order, so two of them must not share a key.
        if (committing.stream().anyMatch(batch::mayShareKeyWith)) {
            commits.drain();
        }
        committing.add(batch);
        commits.submit(() -> write(batch));
    }

    private Batch write(Batch batch) {
        long began = System.nanoTime();
        batch.written = write(batch.cells);
        batch.took = Duration.ofNanos(System.nanoTime() - began);
        return batch;
    }

    /** Returns those that it has written. With the versions that they replace, they may not fit in one transaction. */
    private List<Cell> write(List<Cell> cells) {
        try {
            return store.transact(tx -> {
                ((BlockingTransaction) tx).trustNames();
                List<Cell> written = live == null ? cells : live.without(cells, tx);
                ImportedVersions.makeWay(tx, written, live == null ? bookmark.began() : live.timestamp())
                        .forEach(cell -> ImportedAdditions.write(tx, cell.key(), cell.value()));
                return written;
            });
        } catch (LimitExceededException e) {
            if (cells.size() == 1) {
                throw e;
            }
            int half = cells.size() / 2;
            return Stream.of(cells.subList(half, cells.size()), cells.subList(0, half))
                    .flatMap(part -> write(part).stream())
                    .toList();
        }
    }

    private void committed(Batch batch) {
        committing.remove(batch);
        width.committed(batch.bytes, batch.took);
        int lines = batch.end == null ? batch.cells.size() : batch.end.lines() - countedInWindow;
        countedInWindow = batch.end == null ? countedInWindow + lines : 0;
        if (batch.end != null) {
            bookmark.advance(batch.end.place());
        }
        int leftOut = batch.cells.size() - batch.written.size();
        progress.leaveOut(leftOut);
        progress.add(
                lines - leftOut,
                leftOut == 0
                        ? batch.bytes
                        : batch.written.stream().mapToLong(Cell::bytes).sum());
    }
}
