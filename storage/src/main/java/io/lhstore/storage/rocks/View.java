package io.lhstore.storage.rocks;

import io.lhstore.storage.record.Stored;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** Options for reading the versions at a stamp, with the native memory that they point to. */
public final class View implements AutoCloseable {
    public static final long NEWEST = Long.MAX_VALUE;

    /** The tables' filters have so much of each position too. An iterator that keeps to that passes most tables by. */
    public static final int FILTERED_BYTES = Integer.BYTES;

    public final ReadOptions options = new ReadOptions();
    private final Slice stamp;
    private @Nullable Slice start;
    private @Nullable Slice end;

    public View(long stamp, @Nullable Snapshot snapshot) {
        this.stamp = new Slice(Stored.stampBytes(stamp));
        options.setTimestamp(this.stamp).setSnapshot(snapshot).setTotalOrderSeek(true);
    }

    /** For iterating over the newest versions of the keys below {@code end}. */
    public static View until(byte[] end, @Nullable Snapshot snapshot) {
        return until(end, NEWEST, snapshot);
    }

    public static View until(byte[] end, long stamp, @Nullable Snapshot snapshot) {
        View view = new View(stamp, snapshot);
        view.end = new Slice(end);
        view.options.setIterateUpperBound(view.end);
        return view;
    }

    /** An iterator that goes backwards passes nothing below this key. */
    public void downTo(byte[] key) {
        start = new Slice(key);
        options.setIterateLowerBound(start);
    }

    /** After each seek, the iterator ends where the first {@link #FILTERED_BYTES} of the keys change. */
    public ReadOptions forRows() {
        return options.setTotalOrderSeek(false).setPrefixSameAsStart(true);
    }

    @Override
    public void close() {
        options.close();
        stamp.close();
        if (start != null) {
            start.close();
        }
        if (end != null) {
            end.close();
        }
    }
}
