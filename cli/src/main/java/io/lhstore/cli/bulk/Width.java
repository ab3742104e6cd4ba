package io.lhstore.cli.bulk;

import java.time.Duration;

/** How much an import has under way. Batches share the link, so on a slow one too many would all time out together. */
final class Width {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int LEAST_BYTES = BATCH_BYTES / 4;
    private static final int MOST_BYTES = 8 * BATCH_BYTES;
    private static final Duration SLOW = Duration.ofSeconds(4);

    /** An interrupted import repeats up to a window, so that is small on a slow link. */
    private static final int WIDTHS_PER_WINDOW = 4;

    static final int MOST_WINDOW_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 16, 1, WIDTHS_PER_WINDOW * MOST_BYTES);

    private volatile int bytes = LEAST_BYTES;

    long windowBytes() {
        return Math.min((long) WIDTHS_PER_WINDOW * bytes, MOST_WINDOW_BYTES);
    }

    int batches() {
        return Math.max(1, bytes / BATCH_BYTES);
    }

    int batchBytes() {
        return Math.min(bytes, BATCH_BYTES);
    }

    synchronized void committed(long batchBytes, Duration took) {
        long change = took.compareTo(SLOW) < 0 ? batchBytes() : -batchBytes / 2;
        bytes = Math.clamp(bytes + change, LEAST_BYTES, MOST_BYTES);
    }
}
