package io.lhstore.cli.bulk;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.cli.text.JsonLinesReader;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Entry;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.protocol.CombinerQueues;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.stream.Stream;

/** Export and import. */
public final class JsonLines {
    private JsonLines() {}

    public static void export(Snapshot snapshot, Scan which, OutputStream out, Progress progress) throws IOException {
        try (Stream<Entry> scan = snapshot.scan(which);
                JsonLinesWriter writer = new JsonLinesWriter(out)) {
            for (Iterator<Entry> entries = scan.iterator(); entries.hasNext(); ) {
                Entry entry = entries.next();
                Cell cell = new Cell(entry.key(), entry.value());
                writer.write(entry.key(), entry.value());
                progress.add(1, cell.bytes());
            }
        }
    }

    /**
     * Stops at the first bad line, having written exactly what came before it.
     *
     * @return whether it brought {@linkplain ImportedAdditions additions for a combiner}
     */
    public static boolean load(InputStream in, Store store, Progress progress) throws IOException {
        try (Loader loader = new Loader(store, progress);
                JsonLinesReader reader = new JsonLinesReader(in, loader::finish)) {
            BadInputException badLine = null;
            boolean hasAdditions = false;
            try {
                try {
                    for (Cell cell; (cell = reader.next()) != null; ) {
                        hasAdditions |= cell.value() != null
                                && CombinerQueues.isRecord(cell.key().encoded());
                        loader.add(cell, reader.line());
                    }
                } catch (BadInputException e) {
                    badLine = e;
                }
                loader.finish();
            } catch (IOException | RuntimeException e) {
                throw new UnfinishedException(
                        "everything before line %d was imported, and lines from there to %d may have been;"
                                        .formatted(loader.committedThrough() + 1, reader.line())
                                + " import the file again to finish",
                        e);
            }
            if (badLine != null) {
                throw new BadInputException(
                        "line %d: %s; imported: the keys before it (%,d); not imported: all from there on"
                                .formatted(reader.line(), badLine.getMessage(), progress.keys()));
            }
            return hasAdditions;
        }
    }
}
