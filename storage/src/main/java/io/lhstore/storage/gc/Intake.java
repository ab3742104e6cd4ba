package io.lhstore.storage.gc;

import java.util.ArrayDeque;
import java.util.Deque;

/** The bytes of large values that clients have written: since the last look, and since the floor. */
final class Intake {
    private static final long STEP_BYTES = 1 << 20;

    private record Mark(long stamp, long bytes) {}

    /** Oldest first, and all at or above the floor. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    private long total;
    private long fresh;
    private long belowFloor;

    /** So many bytes had been written by this stamp. */
    void observe(long bytes, long stamp, long floor) {
        fresh = Math.max(0, bytes - total);
        total += fresh;
        if (total - (marks.isEmpty() ? belowFloor : marks.getLast().bytes) >= STEP_BYTES) {
            marks.add(new Mark(stamp, total));
        }
        while (!marks.isEmpty() && marks.getFirst().stamp < floor) {
            belowFloor = marks.removeFirst().bytes;
        }
    }

    long freshBytes() {
        return fresh;
    }

    long bytesBelowFloor() {
        return belowFloor;
    }

    /** What these wrote over can still be read. */
    long bytesAboveFloor() {
        return total - belowFloor;
    }
}
