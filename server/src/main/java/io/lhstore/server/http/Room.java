package io.lhstore.server.http;

import io.lhstore.client.LimitExceededException;
import io.lhstore.client.UnavailableException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the bytes of all requests and answers that are in memory. */
public final class Room {
    /** A value is copied several times between a caller and the nodes. */
    private static final int HEAP_PER_BYTE = 8;

    /** So much of each request is not counted, so that large ones can't keep small ones out. */
    private static final int FREE_BYTES = 16 << 10;

    private static final int WAIT_SECONDS = 5;

    private final int size;
    private final Semaphore left;

    Room(long heapBytes) {
        size = Math.clamp(heapBytes / HEAP_PER_BYTE, 0, Integer.MAX_VALUE);
        left = new Semaphore(size, true);
    }

    /** One request's, until its answer has left. For one thread at a time. */
    public final class Share {
        private long used;
        private int held;

        /** Counts bytes that have arrived. It does not wait for room, since it would hold them meanwhile. */
        public void take(long bytes) {
            used += bytes;
            if (used > held + FREE_BYTES) {
                LimitExceededException.check("for this gateway's heap, a request or answer", used, size, "bytes");
                int more = (int) used - held;
                hold(more, left.tryAcquire(more));
            }
        }

        /** Waits for room for bytes that will arrive unasked. Later takes use it up. */
        public void reserve(int bytes) {
            int more = Math.min(bytes, size / 2);
            try {
                hold(more, left.tryAcquire(more, WAIT_SECONDS, TimeUnit.SECONDS));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new UnavailableException("the gateway is stopping", e);
            }
        }

        private void hold(int more, boolean isGranted) {
            if (!isGranted) {
                throw new UnavailableException("other requests fill the gateway's memory: try again");
            }
            held += more;
        }

        void shrinkTo(int bytes) {
            used = bytes;
            if (held > bytes) {
                left.release(held - bytes);
                held = bytes;
            }
        }
    }
}
