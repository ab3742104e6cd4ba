package io.lhstore.cli.bulk;

import com.google.protobuf.ByteString;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.points.BackupKeys;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.ScanFilters;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Export and import. */
public final class JsonLines {
    private JsonLines() {}

    public static void export(Snapshot snapshot, Scan which, OutputStream out, Progress progress) throws IOException {
        try (Stream<Entry> scan = snapshot.scan(which);
                JsonLinesWriter writer = new JsonLinesWriter(out)) {
            for (Iterator<Entry> entries = scan.iterator(); entries.hasNext(); ) {
                Entry entry = entries.next();
                write(entry.key(), entry.value(), writer, progress);
            }
        }
    }

    public static void export(Chain backup, Scan which, OutputStream out, Progress progress) throws IOException {
        try (JsonLinesWriter writer = new JsonLinesWriter(out)) {
            BackupKeys.scan(
                    backup,
                    which,
                    entry -> write(Key.decode(entry.getKey()), ValueCodec.unpack(entry.getValue()), writer, progress));
        }
    }

    private static void write(Key key, byte[] value, JsonLinesWriter writer, Progress progress) throws IOException {
        writer.write(key, value);
        progress.add(1, new Cell(key, value).bytes());
    }

    /**
     * Stops at the first bad line, having written exactly what came before it.
     *
     * @return whether it brought {@linkplain ImportedAdditions additions for a combiner}
     */
    public static boolean load(
            InputStream in,
            Table table,
            Scan part,
            Bookmark bookmark,
            @Nullable LiveWrites live,
            Store store,
            Progress progress)
            throws IOException {
        try (Loader loader = new Loader(store, progress, bookmark, live)) {
            AtomicBoolean hasAdditions = new AtomicBoolean();
            ChunkedLines<Cell> reader = new ChunkedLines<>(table, cell -> cell, (cell, line) -> {
                if (cell == null) {
                    loader.finish();
                    return;
                } else if (cell.value() != null
                        && CombinerQueues.isRecord(cell.key().encoded())) {
                    hasAdditions.set(true);
                }
                Bookmark.Place place = bookmark.pass(cell, line);
                if (place != null && isIn(part, cell.key().encoded())) {
                    loader.add(cell, place);
                }
            });
            BadInputException badLine = null;
            try {
                try {
                    reader.read(in);
                    bookmark.inputEnded();
                } catch (BadInputException e) {
                    badLine = e;
                }
                loader.finish();
                if (live != null && badLine == null) {
                    live.end();
                }
            } catch (IOException | RuntimeException e) {
                if (!bookmark.isOpen()) {
                    throw new UnfinishedException("nothing was imported, so run the same command again", e);
                }
                bookmark.save();
                throw new UnfinishedException(
                        "everything before line %d was imported, and lines from there to %d may have been;"
                                        .formatted(bookmark.committedLine() + 1, reader.line())
                                + (live != null && e instanceof SnapshotTooOldException
                                        ? " the rest can't be imported under this hold"
                                        : " import the file again with --resume to finish"),
                        e);
            }
            bookmark.save();
            if (badLine != null) {
                throw new BadInputException(
                        "line %d: %s; imported: the keys before it (%,d); not imported: all from there on"
                                .formatted(reader.line(), badLine.getMessage(), progress.keys()));
            }
            return hasAdditions.get();
        }
    }

    private static boolean isIn(Scan part, ByteString key) {
        return Keys.ORDER.compare(key, part.from()) >= 0 && !ScanFilters.isBeyond(part.filter(), key);
    }
}
