package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.NullMarked;

/**
 * The {@linkplain KeyKind internal keys} by which a bucket knows what a sweep has committed in it. They are only ever
 * deleted, so clean-up takes them as it takes any deletion.
 */
@NullMarked
public final class SweepMarks {
    static final int TALLY_BYTES = 4 * Long.BYTES;

    private SweepMarks() {}

    /** The start keeps two transactions apart. */
    public static ByteString tally(long position, long job, long pass, long keys, long start) {
        ByteBuffer rest = ByteBuffer.allocate(TALLY_BYTES)
                .putLong(job)
                .putLong(pass)
                .putLong(keys)
                .putLong(start);
        return Notices.encode(position, KeyKind.TALLY, "", ByteString.copyFrom(rest.flip()));
    }

    /** A {@link KeyKind#BACKFILL}. */
    public static ByteString trigger(String observer, ByteString key, long job) {
        return Notices.trigger(observer, key, -job);
    }

    /** The job whose tally or trigger that is, or 0 for any other key. */
    public static long job(ByteString key) {
        return switch (KeyKind.of(key)) {
            case BACKFILL -> -fromEnd(key, 1);
            case TALLY -> fromEnd(key, 4);
            default -> 0;
        };
    }

    public static long pass(ByteString tally) {
        return fromEnd(tally, 3);
    }

    public static long keys(ByteString tally) {
        return fromEnd(tally, 2);
    }

    private static long fromEnd(ByteString key, int numbers) {
        return Keys.longAt(key, key.size() - numbers * Long.BYTES);
    }
}
