package io.lhstore.cli.data;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Durable;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.Reading;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.backup.BackupCommands;
import io.lhstore.cli.bulk.Bookmark;
import io.lhstore.cli.bulk.ImportedAdditions;
import io.lhstore.cli.bulk.JsonLines;
import io.lhstore.cli.bulk.LiveWrites;
import io.lhstore.cli.bulk.Progress;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.RowOptions;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.cli.shared.SnapshotOptions;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.transport.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code export} and {@code import}. They report on standard error, apart from the data. */
public final class BulkCommands {
    static final Path STANDARD_STREAM = Path.of("-");

    private BulkCommands() {}

    static InputStream open(Path file) throws IOException {
        refuseFolder(file);
        return file.equals(STANDARD_STREAM) ? System.in : Files.newInputStream(file);
    }

    static void refuseFolder(Path file) {
        if (Files.isDirectory(file)) {
            throw new BadInputException(file + " is a folder, not a file");
        }
    }

    /** Whether it leads through /proc, as /dev/stdout and /dev/fd/3 do. */
    private static boolean isOpenDescriptor(Path file) throws IOException {
        if (!Files.isSymbolicLink(file)) {
            return false;
        }
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
        return folder.startsWith("/proc") || isOpenDescriptor(folder.resolve(Files.readSymbolicLink(file)));
    }

    @Command(
            name = "export",
            description = "Write the keys at one snapshot as JSON Lines.",
            footer = {"  lhstore export pages.jsonl", "  lhstore export - | gzip > pages.jsonl.gz"})
    public static final class Export implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "Replaced only once the export is whole; - for standard output.")
        Path file = STANDARD_STREAM;

        @Mixin
        final SnapshotOptions source = new SnapshotOptions();

        @Mixin
        final ScanOptions which = new ScanOptions();

        @Mixin
        final RowOptions rows = new RowOptions();

        @Option(
                names = "--from-backup",
                paramLabel = "PLACE",
                description =
                        "Read that backup, with no cluster and in hash order. --at then takes its last point at or before that time.")
        @Nullable
        String backup;

        @Override
        public Integer call() throws IOException {
            which.check();
            if (backup != null) {
                fromBackup(Archive.at(BackupCommands.urlOf(backup)));
            } else {
                try (Store store = source.connect();
                        Snapshot snapshot = source.open(store)) {
                    Scan scan = rows.narrow(which.scan(which.table.in(store)));
                    Progress progress = new Progress(System.err, "exported");
                    write(out -> JsonLines.export(snapshot, scan, out, progress), progress, snapshot.timestamp());
                    which.table.nameOthers(store);
                }
            }
            which.reportGaps();
            return Exit.DONE;
        }

        private void fromBackup(Archive place) throws IOException {
            Tally tally = new Tally();
            Instant time = source.at == null ? null : source.at.time();
            long limit = source.at == null ? Reading.NEWEST : source.at.limit();
            Reading point = new Reading(place, time == null ? limit : Reading.timestampAt(place, time), tally);
            try (point) {
                Contents contents = point.chain().newest();
                Scan scan = rows.narrow(which.scan(which.table.in(contents)));
                tally.state().getWarningsList().forEach(warning -> System.err.println("warning: " + warning));
                Progress progress = new Progress(System.err, "exported");
                write(out -> JsonLines.export(point.chain(), scan, out, progress), progress, contents.timestamp());
                which.table.nameOthers(() -> contents.tableEntries().stream()
                        .filter(Catalog::exists)
                        .map(TableEntry::getName)
                        .toList());
            } finally {
                point.release();
            }
        }

        private void write(Durable.Content lines, Progress progress, long timestamp) throws IOException {
            if (file.equals(STANDARD_STREAM)) {
                lines.writeTo(new Stdout());
            } else if (Files.notExists(file) || (Files.isRegularFile(file) && !isOpenDescriptor(file))) {
                Durable.write(Files.exists(file) ? file.toRealPath() : file, lines);
            } else {
                // A pipe, a device or a file that the shell has opened must be written to, not replaced.
                try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
                    lines.writeTo(out);
                }
            }
            System.err.println(progress + ", as of timestamp " + timestamp);
        }
    }

    @Command(
            name = "import",
            description = {
                "Write the keys of a JSON Lines file, in many transactions.",
                "",
                "Each line is {\"row\":\"...\",\"column\":\"...\",\"value\":\"...\"}, and the column is optional. For"
                        + " other bytes than text use rowBase64, columnBase64 or valueBase64."
                        + " It also takes what `changes` prints: a line with \"deleted\":true deletes its key."
            },
            footer = {"  lhstore import pages.jsonl", "  zcat pages.jsonl.gz | lhstore import -"})
    public static final class Import implements Callable<Integer> {
        @Parameters(arity = "0..1", paramLabel = "FILE", description = "The file, or - for standard input.")
        @Nullable
        Path file;

        @Option(
                names = "--finish",
                description = "No other file is still to be imported, so combiners may fold the additions that this"
                        + " import and earlier ones have brought. It needs no FILE.")
        boolean finish;

        @Option(
                names = "--part",
                paramLabel = "I/N",
                description = "Only the rows of part I of N, from 1. Give each of the N importers the whole file.")
        String part = "1/1";

        @Option(
                names = "--resume",
                description = "Skip what an interrupted import of this input has written from this machine.")
        boolean resume;

        @Option(
                names = "--unless-changed-since",
                paramLabel = "HOLD",
                description = "Leave out the keys that were written or deleted since the hold of this name.")
        @Nullable
        String hold;

        @Option(names = "--state", hidden = true, defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}")
        Path state = Path.of("");

        @Mixin
        final TableOption table = new TableOption();

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() throws IOException {
            if (file == null && !finish) {
                throw new BadInputException("give a FILE to import, or - for standard input");
            }
            Scan rows = ScanOptions.inPart(part, Scan.all()::part);
            if (finish && ScanOptions.inPart(part, (_, count) -> count > 1)) {
                throw new BadInputException(
                        "other parts may still be running: run `lhstore import --finish` once all have ended");
            }
            try (InputStream in = file == null ? null : open(file);
                    Store store = cluster.connect()) {
                var bookmark = new Bookmark(
                        store, state.resolve("lhstore", "imports"), part, hold, resume, System.err::println);
                if (in != null) {
                    load(in, rows, bookmark, store);
                }
                if (finish) {
                    Rights rights =
                            cluster.tls().map(Tls::load).flatMap(Tls::rights).orElse(null);
                    System.err.printf(
                            "gave %,d records of additions to their combiners%n",
                            ImportedAdditions.finish(store, rights));
                }
                // Only now, since a run that began again would bring additions that may have been folded.
                bookmark.discard();
                return Exit.DONE;
            }
        }

        private void load(InputStream in, Scan rows, Bookmark bookmark, Store store) throws IOException {
            Progress progress = new Progress(System.err, "imported");
            Table into = table.in(store);
            boolean hasAdditions;
            try (LiveWrites live = hold == null ? null : LiveWrites.since(hold, into, bookmark, store)) {
                hasAdditions = JsonLines.load(in, into, rows, bookmark, live, store, progress);
            }
            System.err.println(progress);
            if (hasAdditions && !finish) {
                System.err.println("a combiner's additions were among them, and wait: run `lhstore import --finish`"
                        + " once every file is imported");
            }
        }
    }
}
