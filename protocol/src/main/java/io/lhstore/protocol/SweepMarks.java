package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Notices internal keys} by which a bucket knows what a sweep has committed in it. They are only ever
 * deleted, so clean-up takes them as it takes any deletion. From feature level 4.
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
        return Notices.encode(position, Notices.TALLY, "", ByteString.copyFrom(rest.flip()));
    }

    /** The job stands in place of a start, so two transactions that notify of one key conflict. */
    public static ByteString trigger(String observer, ByteString key, long job) {
        return Notices.trigger(observer, key, -job);
    }

    public static boolean isTally(ByteString key) {
        return Notices.isInternal(key) && Notices.kind(key) == Notices.TALLY;
    }

    /** The job whose tally or trigger that is, or 0 for any other key. */
    public static long job(ByteString key) {
        if (!Notices.isInternal(key)) {
            return 0;
        }
        return Notices.isTrigger(key) ? Math.max(0, -fromEnd(key, 1)) : isTally(key) ? fromEnd(key, 4) : 0;
    }

    /** The user's key if that is a backfill's trigger, or null. */
    public static @Nullable ByteString backfilled(ByteString key) {
        return job(key) != 0 && Notices.isTrigger(key) ? Notices.subject(key) : null;
    }

    public static long pass(ByteString tally) {
        return fromEnd(tally, 3);
    }

    public static long keys(ByteString tally) {
        return fromEnd(tally, 2);
    }

    private static long fromEnd(ByteString key, int numbers) {
        return Keys.position(key.substring(key.size() - numbers * Long.BYTES));
    }
}
