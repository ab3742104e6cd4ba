package io.lhstore.storage.erase;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ScrubProgress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The positions in equal parts, and for each the time and the floor at which its last erasure began. */
final class Sectors {
    static final int COUNT = 256;

    /** In place of a floor, if the erasure had to skip a part of a file. */
    static final long UNFINISHED = -1;

    private static final int POSITION_BITS = Long.SIZE - Integer.numberOfTrailingZeros(COUNT);

    /** The sectors from {@code from}, up to {@code to}. */
    record Span(int from, int to) {
        Range range() {
            return new Range((long) from << POSITION_BITS, ((long) to << POSITION_BITS) - 1);
        }

        int size() {
            return to - from;
        }
    }

    private final long[] millis = new long[COUNT];
    private final long[] floors = new long[COUNT];

    /** Up to when the node had all deletions then. It is in the same order as {@link #millis}, and never later. */
    private final long[] caughtUp = new long[COUNT];

    Sectors(ByteBuffer saved) {
        for (int i = 0; i < COUNT && saved.hasRemaining(); i++) {
            millis[i] = saved.getLong();
            floors[i] = saved.getLong();
        }
        for (int i = 0; i < COUNT; i++) {
            // Formats before 6 end here.
            caughtUp[i] = saved.hasRemaining() ? saved.getLong() : millis[i];
        }
    }

    byte[] save() {
        ByteBuffer out = ByteBuffer.allocate(COUNT * 3 * Long.BYTES);
        for (int i = 0; i < COUNT; i++) {
            out.putLong(millis[i]).putLong(floors[i]);
        }
        out.asLongBuffer().put(caughtUp);
        return out.array();
    }

    /** A sector's time begins now if it has none yet, or if the clock was set back to before it. Returns whether any does. */
    boolean notAfter(long now) {
        boolean changed = false;
        for (int i = 0; i < COUNT; i++) {
            if (millis[i] == 0 || millis[i] > now) {
                caughtUp[i] = millis[i] == 0 ? now : Math.min(caughtUp[i], now);
                millis[i] = now;
                changed = true;
            }
        }
        return changed;
    }

    long oldestMillis() {
        return millis[oldest()];
    }

    long newestMillis() {
        return IntStream.range(0, COUNT).mapToLong(i -> millis[i]).max().orElseThrow();
    }

    /** What was dead by then is erased everywhere. */
    long erasedThroughMillis() {
        return Arrays.stream(caughtUp).min().orElseThrow();
    }

    long lastCaughtUpMillis() {
        return Arrays.stream(caughtUp).max().orElseThrow();
    }

    /**
     * How long each may take from now on, if all are to be done in their order before they are so old. It is negative
     * if one is too old already.
     */
    long millisForEach(long now, long caughtUpMillis, long mostAge) {
        long[] left = IntStream.range(0, COUNT)
                .mapToLong(i -> mostAge - Math.max(now - millis[i], caughtUpMillis - caughtUp[i]))
                .sorted()
                .toArray();
        return IntStream.range(0, COUNT).mapToLong(i -> left[i] / (i + 1)).min().orElseThrow();
    }

    /** A round ends with the last sector, whose floor is 0 until its first step. */
    ScrubProgress progress() {
        return ScrubProgress.newBuilder()
                .setPercent(100 * oldest() / COUNT)
                .setFinishedMillis(floors[COUNT - 1] == 0 ? 0 : millis[COUNT - 1])
                .build();
    }

    /** The one that has waited longest, with those after it, up to the next multiple of {@code size}. */
    Span next(int size) {
        return spanFrom(oldest(), size);
    }

    /** The same from the first that is {@link #UNFINISHED}, if any is. */
    @Nullable
    Span nextUnfinished(IntSupplier size) {
        return unfinished()
                .mapToObj(first -> spanFrom(first, size.getAsInt()))
                .findFirst()
                .orElse(null);
    }

    /** In the future if none is. */
    long unfinishedSinceMillis() {
        return unfinished().mapToLong(i -> millis[i]).min().orElse(Long.MAX_VALUE);
    }

    private IntStream unfinished() {
        return IntStream.range(0, COUNT).filter(i -> floors[i] == UNFINISHED);
    }

    private static Span spanFrom(int first, int size) {
        return new Span(first, Math.min(COUNT, (first / size + 1) * size));
    }

    private int oldest() {
        int oldest = 0;
        for (int i = 1; i < COUNT; i++) {
            boolean isOlder = millis[i] == millis[oldest] ? caughtUp[i] < caughtUp[oldest] : millis[i] < millis[oldest];
            oldest = isOlder ? i : oldest;
        }
        return oldest;
    }

    /** Whether the span's last erasure had passed the change with this stamp. */
    boolean isErasedThrough(Span span, long stamp) {
        return IntStream.range(span.from, span.to).allMatch(i -> floors[i] > stamp);
    }

    void erased(Span span, long beganMillis, long caughtUpMillis) {
        for (int i = span.from; i < span.to; i++) {
            millis[i] = beganMillis;
            caughtUp[i] = caughtUpMillis;
        }
    }

    void reached(Span span, long floor) {
        Arrays.fill(floors, span.from, span.to, floor);
    }
}
