package io.lhstore.cli.shared;

import io.lhstore.client.Cursor;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.protocol.table.Restorations;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * A snapshot as a cursor or a {@link Moment} names it.
 *
 * @param bare given as a timestamp alone, which does not say whose history it is in
 */
public record Point(Moment moment, @Nullable Cursor cursor, boolean bare) {
    public static final class Converter implements ITypeConverter<Point> {
        @Override
        public Point convert(String text) {
            if (!text.contains("@")) {
                return new Point(new Moment.Converter().convert(text), null, text.matches("[0-9]+"));
            }
            try {
                Cursor cursor = Cursor.parse(text);
                return new Point(_ -> cursor.timestamp(), cursor, false);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(String.valueOf(e.getMessage()));
            }
        }
    }

    public void requireHistoryOf(Snapshot snapshot) {
        if (cursor != null) {
            cursor.requireHistoryOf(snapshot);
        }
    }

    /** Its timestamp, as one that changes are read from. It opens no snapshot there, which would stop clean-up. */
    public long since(Store store) {
        long since = moment.timestamp(store);
        try (Snapshot now = store.snapshot()) {
            requireHistoryOf(now);
            if (bare && since <= now.timestamp()) {
                now.changes(since, Scan.all()).close();
            }
            long restored = Restorations.horizon(store.admin().table().getJobsList());
            if (since != 0 && since < restored) {
                throw new SnapshotTooOldException(
                        "timestamp " + since + " is too old: the cluster was restored at " + restored);
            }
        }
        return since;
    }
}
