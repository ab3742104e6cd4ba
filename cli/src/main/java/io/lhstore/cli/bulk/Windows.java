package io.lhstore.cli.bulk;

import io.lhstore.cli.text.Cell;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Passes an import's cells from the thread that reads to the one that sends. A window is what has been read while the
 * one before was sent. So it is large if the cluster is the slower of the two, and slow input does not wait.
 */
final class Windows {
    /** @param isAwaited whether the reader waits until all up to its end has {@link #committed} */
    record Taken(Window window, boolean isAwaited) {}

    private final Width width;
    private Window filling = new Window();
    private Window sent = new Window();
    private boolean awaiting;
    private boolean closed;

    Windows(Width width) {
        this.width = width;
    }

    /** Waits while the window is full. Returns false if it is closed. */
    synchronized boolean add(Cell cell, Bookmark.Place place) throws InterruptedIOException {
        while (!closed && hasBatch() && filling.bytes() >= width.windowBytes()) {
            pause();
        }
        filling.add(cell, place);
        if (hasBatch()) {
            notifyAll();
        }
        return !closed;
    }

    /** Waits until all that was added has {@link #committed}. Returns false if it was closed before. */
    synchronized boolean await() throws InterruptedIOException {
        awaiting = true;
        notifyAll();
        while (awaiting && !closed) {
            pause();
        }
        return !awaiting;
    }

    /** The window that it gave before is filled again. Null once it is closed. */
    synchronized @Nullable Taken take() throws InterruptedIOException {
        while (!closed && !awaiting && !hasBatch()) {
            pause();
        }
        Window full = filling;
        sent.clear();
        filling = sent;
        sent = full;
        notifyAll();
        return closed ? null : new Taken(full, awaiting);
    }

    synchronized void committed() {
        awaiting = false;
        notifyAll();
    }

    synchronized void close() {
        closed = true;
        notifyAll();
    }

    synchronized boolean isClosed() {
        return closed;
    }

    private boolean hasBatch() {
        return filling.hasBatch(width.batchBytes());
    }

    @SuppressWarnings("WaitNotInLoop") // Its callers have the loops.
    private void pause() throws InterruptedIOException {
        try {
            wait();
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }
}
