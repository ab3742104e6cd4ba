package io.lhstore.cli.data;

import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.RowOptions;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.cli.shared.SnapshotOptions;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints many keys of one snapshot, one a line. */
public abstract class ListingCommand implements Callable<Integer> {
    @Mixin
    final SnapshotOptions source = new SnapshotOptions();

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys.")
    long limit = Long.MAX_VALUE;

    @Option(names = "--json", description = "Print JSON Lines, as export does.")
    boolean json;

    @Option(names = "--keys-only", description = "Print no values. The nodes send none.")
    boolean keysOnly;

    abstract Stream<Entry> entries(Store store, Snapshot snapshot);

    abstract void print(Entry entry, Stdout out) throws IOException;

    private void write(Entry entry, JsonLinesWriter lines) throws IOException {
        if (keysOnly) {
            lines.writeKey(entry.key());
        } else {
            lines.write(entry.key(), entry.value());
        }
    }

    @Override
    public Integer call() throws IOException {
        if (limit < 0) {
            return new Exit(Exit.BAD_INPUT, "--limit must not be negative").report();
        }
        try (Store store = source.connect();
                Snapshot snapshot = source.open(store);
                Stream<Entry> stream = entries(store, snapshot);
                Stdout out = new Stdout();
                JsonLinesWriter lines = json ? new JsonLinesWriter(out) : null) {
            for (Iterator<Entry> entries = stream.limit(limit).iterator(); entries.hasNext(); ) {
                Entry entry = entries.next();
                if (lines != null) {
                    write(entry, lines);
                } else {
                    print(entry, out);
                }
            }
            return Exit.DONE;
        }
    }

    @Command(
            name = "list",
            description = "Print a row's columns in order: column, tab, value.",
            footer = {
                "  lhstore list example.org/",
                "  lhstore list example.org/ from: --limit 10",
                "  lhstore list fetches --from 2027-01 --to 2027-02 --backwards"
            })
    public static final class Row extends ListingCommand {
        @Parameters(index = "0", paramLabel = "ROW", description = "The row.")
        String row = "";

        @Parameters(index = "1", arity = "0..1", paramLabel = "PREFIX", description = "Only columns that start so.")
        String prefix = "";

        @Option(names = "--from", paramLabel = "COLUMN", description = "Only this column and those above it.")
        @Nullable
        String from;

        @Option(names = "--to", paramLabel = "COLUMN", description = "Only the columns below this one.")
        @Nullable
        String to;

        @Option(names = "--backwards", description = "Print the highest column first. --from is still the lowest.")
        boolean backwards;

        @Mixin
        final TableOption table = new TableOption();

        @Override
        Stream<Entry> entries(Store store, Snapshot snapshot) {
            Columns columns = Columns.startingWith(prefix).limit(limit);
            columns = keysOnly ? columns.keysOnly() : columns;
            columns = from == null ? columns : columns.from(from);
            columns = to == null ? columns : columns.to(to);
            return snapshot.list(table.in(store), row, backwards ? columns.backwards() : columns);
        }

        @Override
        void print(Entry entry, Stdout out) throws IOException {
            if (keysOnly) {
                out.fields(entry.key().column());
            } else {
                out.fields(entry.key().column(), entry.value());
            }
        }
    }

    @Command(
            name = "scan",
            description = {
                "Print the keys at one snapshot: row, tab, column, tab, value.",
                "",
                "Rows come in byte order in an ordered table, and otherwise in that of their hashes."
            },
            footer = {
                "  lhstore scan --limit 20",
                "  lhstore scan --at $at --part 3/8 --column-prefix link:",
                "  lhstore scan --table pages --from org.example/a --to org.example/n --keys-only",
                "  lhstore scan --json | jq -r .row"
            })
    public static final class Scan extends ListingCommand {
        @Mixin
        final ScanOptions which = new ScanOptions();

        @Mixin
        final RowOptions rows = new RowOptions();

        @Override
        Stream<Entry> entries(Store store, Snapshot snapshot) {
            var scan = rows.narrow(which.scan(which.table.in(store)));
            which.table.nameOthers(store);
            return snapshot.scan(keysOnly ? scan.keysOnly() : scan);
        }

        @Override
        public Integer call() throws IOException {
            Integer code = super.call();
            which.reportGaps();
            return code;
        }

        @Override
        void print(Entry entry, Stdout out) throws IOException {
            if (keysOnly) {
                out.fields(entry.key().row(), entry.key().column());
            } else {
                out.fields(entry.key().row(), entry.key().column(), entry.value());
            }
        }
    }
}
