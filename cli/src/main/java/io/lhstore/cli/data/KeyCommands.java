package io.lhstore.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.SnapshotOptions;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.shared.SweepOptions;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.admin.Sweep;
import io.lhstore.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read or write one key, and the one that asks whether a write happened. */
public final class KeyCommands {
    private KeyCommands() {}

    static final class KeyArguments {
        @Parameters(index = "0", paramLabel = "ROW", description = "The row.")
        String row = "";

        @Parameters(index = "1", arity = "0..1", paramLabel = "COLUMN", description = "The column. Default: empty.")
        String column = "";

        @Mixin
        final TableOption table = new TableOption();

        Key key(Store store) {
            return table.in(store).key(row, column);
        }
    }

    @Command(
            name = "get",
            description = "Print one value and a newline. Exit 1 if there is none.",
            footer = {"  lhstore get example.org/ title", "  lhstore get logo --raw > logo.png"})
    public static final class Get implements Callable<Integer> {
        @Mixin
        final KeyArguments arguments = new KeyArguments();

        @Mixin
        final SnapshotOptions source = new SnapshotOptions();

        @Option(names = "--raw", description = "Print no newline after the value.")
        boolean raw;

        @Override
        public Integer call() throws IOException {
            try (Store store = source.connect();
                    Snapshot snapshot = source.open(store);
                    Stdout out = new Stdout()) {
                Optional<byte[]> value = snapshot.get(arguments.key(store));
                if (value.isEmpty()) {
                    return new Exit(Exit.NOT_FOUND, "not found").report();
                }
                out.write(value.get());
                if (!raw) {
                    out.write('\n');
                }
                return Exit.DONE;
            }
        }
    }

    @Command(
            name = "put",
            description = "Write one value.",
            customSynopsis = {
                "lhstore put [OPTIONS] ROW [COLUMN] VALUE",
                "   or: lhstore put [OPTIONS] ROW [COLUMN] --file FILE"
            },
            footer = {
                "  lhstore put greeting hello",
                "  lhstore put example.org/ title 'Example Domain'",
                "  lhstore put logo --file logo.png",
                "  lhstore put -- flags --verbose"
            })
    public static final class Put implements Callable<Integer> {
        @Parameters(hidden = true)
        List<String> words = new ArrayList<>();

        @Option(
                names = "--file",
                paramLabel = "FILE",
                description = "Take the value from a file, or - for standard input.")
        @Nullable
        Path file;

        @Mixin
        final TableOption table = new TableOption();

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() throws IOException {
            int keyWords = file == null ? words.size() - 1 : words.size();
            if (keyWords < 1 || keyWords > 2) {
                throw new BadInputException("put takes ROW [COLUMN], and then either VALUE or --file FILE");
            }
            byte[] value = file == null ? words.getLast().getBytes(UTF_8) : read(file);
            try (Store store = cluster.connect()) {
                Key key = table.in(store).key(words.get(0), keyWords == 2 ? words.get(1) : "");
                return store.transact(tx -> {
                    tx.put(key, value);
                    return Exit.DONE;
                });
            }
        }

        private static byte[] read(Path file) throws IOException {
            try (InputStream in = BulkCommands.open(file)) {
                byte[] value = in.readNBytes(Limits.VALUE_BYTES + 1);
                if (value.length > Limits.VALUE_BYTES) {
                    throw new BadInputException(
                            "the value is over the limit of " + (Limits.VALUE_BYTES >> 20) + " MiB");
                }
                return value;
            }
        }
    }

    @Command(
            name = "delete",
            description = "Delete one key, whether or not it exists, a row, or all the keys with a prefix.",
            customSynopsis = {
                "lhstore delete [OPTIONS] ROW [COLUMN]",
                "   or: lhstore delete [OPTIONS] ROW --all-columns",
                "   or: lhstore delete [OPTIONS] [--row-prefix P] [--column-prefix P]"
            },
            footer = {
                "  lhstore delete example.org/ title",
                "  lhstore delete example.org/ --all-columns",
                "  lhstore delete --row-prefix example.org/ --dry-run",
                "  lhstore delete --row-prefix example.org/"
            })
    public static final class Delete implements Callable<Integer> {
        /** So many of the longest keys fit a transaction. */
        private static final int PIECE_COLUMNS = 4000;

        @Parameters(hidden = true)
        List<String> words = new ArrayList<>();

        @Option(
                names = "--all-columns",
                description = "Delete the whole row: at once, unless no transaction can hold it.")
        boolean allColumns;

        @Mixin
        final SweepOptions keys = new SweepOptions();

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() {
            if (allColumns && (words.size() != 1 || keys.isGiven())) {
                throw new BadInputException("--all-columns takes one ROW, and no column, prefix or --dry-run");
            } else if (words.isEmpty() ? !keys.hasPrefix() : words.size() > 2 || keys.isGiven()) {
                // A table alone is not enough, since a shell variable that is not set must not empty it.
                throw new BadInputException(
                        "delete takes either ROW [COLUMN], or a --row-prefix or --column-prefix that is not empty");
            }
            try (Store store = cluster.connect()) {
                if (words.isEmpty()) {
                    return keys.run(store.admin(), Sweep.Task.delete(), "delete", "deleted");
                } else if (allColumns) {
                    deleteRow(store, keys.table.in(store), words.getFirst());
                    return Exit.DONE;
                }
                Key key = keys.table.in(store).key(words.get(0), words.size() == 2 ? words.get(1) : "");
                return store.transact(tx -> {
                    tx.delete(key);
                    return Exit.DONE;
                });
            }
        }

        private static void deleteRow(Store store, Table table, String row) {
            try {
                store.transact(tx -> tx.deleteRow(table, row));
            } catch (LimitExceededException tooLarge) {
                Columns piece = Columns.all().keysOnly().limit(PIECE_COLUMNS);
                for (List<Key> done = delete(store, table, row, piece); done.size() == PIECE_COLUMNS; ) {
                    done = delete(store, table, row, piece.after(done.getLast().column()));
                }
                // Only this keeps an import from bringing more, and takes what one has brought meanwhile.
                store.transact(tx -> tx.deleteRow(table, row));
            }
        }

        private static List<Key> delete(Store store, Table table, String row, Columns columns) {
            return store.transact(tx -> {
                List<Key> listed = tx.list(table, row, columns).map(Entry::key).toList();
                listed.forEach(tx::delete);
                return listed;
            });
        }
    }

    @Command(
            name = "outcome",
            description = "Settle a commit whose outcome was unknown. Exit 1 if it did not commit.",
            footer = "  lhstore outcome HANDLE")
    public static final class Outcome implements Callable<Integer> {
        @Parameters(paramLabel = "HANDLE", description = "From the error that said the outcome was unknown.")
        String handle = "";

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() {
            try (Store store = cluster.connect()) {
                var outcome = store.outcome(handle);
                System.out.println(outcome.committed() ? "committed at " + outcome.commitTimestamp() : "not committed");
                return outcome.committed() ? Exit.DONE : Exit.NOT_FOUND;
            }
        }
    }
}
