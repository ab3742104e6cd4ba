package io.lhstore.cli.data;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.pack.Pack;
import io.lhstore.backup.pack.Sorter;
import io.lhstore.cli.backup.BackupCommands;
import io.lhstore.cli.bulk.PackInput;
import io.lhstore.cli.bulk.Progress;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.protocol.TableIds;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pack}. */
@Command(
        name = "pack",
        description =
                "Sort files of import's format into a backup, with no cluster, for `restore` to load. Of two lines"
                        + " for one key, the later wins. Run again, it goes on from where it stopped.",
        footer = {
            "  lhstore pack pages.jsonl links.jsonl --to /backups/first",
            "  zcat crawl/*.gz | lhstore pack - --to s3://backups/first --machine 3/8"
        })
public final class PackCommand implements Callable<Integer> {
    private static final Pattern MACHINE = Pattern.compile("([1-9][0-9]{0,3})/([1-9][0-9]{0,3})");

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files in their order, or - for standard input.")
    List<Path> files = List.of();

    @Option(
            names = "--to",
            required = true,
            paramLabel = "PLACE",
            description = "s3://BUCKET/PATH, file:///PATH or a folder, which is new or empty. For a while it needs"
                    + " room for the keys twice.")
    String place = "";

    @Option(
            names = "--machine",
            paramLabel = "I/N",
            description = "This is machine I of N, from 1. Each has files of its own, which count as later than those"
                    + " of lower numbers. All run at the same time, with the same place.")
    String machine = "1/1";

    @Option(
            names = "--table",
            paramLabel = "NAME",
            description = "The table of these files, which the restore creates. For several, run one command for each,"
                    + " as machines of their own. Default: the default one.")
    String table = TableIds.DEFAULT_NAME;

    @Option(names = "--ordered", description = "That table is an ordered one.")
    boolean ordered;

    @Override
    public Integer call() throws IOException {
        Matcher numbers = MACHINE.matcher(machine);
        if (!numbers.matches() || Integer.parseInt(numbers.group(1)) > Integer.parseInt(numbers.group(2))) {
            throw new BadInputException("--machine takes I/N with I from 1 to N, such as 3/8, not '" + machine + "'");
        } else if (place.isEmpty()) {
            throw new BadInputException("--to needs a place");
        }
        String problem = table.equals(TableIds.DEFAULT_NAME) && !ordered ? null : TableIds.problem(table);
        if (problem != null) {
            throw new BadInputException(problem);
        }
        requireFiles();
        Pack pack = Pack.open(
                Archive.at(BackupCommands.urlOf(place)),
                Integer.parseInt(numbers.group(1)),
                Integer.parseInt(numbers.group(2)),
                Runtime.getRuntime().maxMemory());
        long began = System.nanoTime();
        Progress progress = new Progress(System.err, "sorted");
        try (Sorter sorter = pack.sorter(table, ordered)) {
            PackInput input = new PackInput(sorter, progress);
            for (Path file : files) {
                try (InputStream in = BulkCommands.open(file)) {
                    input.read(file.equals(BulkCommands.STANDARD_STREAM) ? "the input" : file.toString(), in);
                }
            }
            input.end();
        }
        Pack.Packed packed = pack.merge(progress::note);
        long keys = packed.contents().keys();
        System.err.printf(
                "packed %,d %s in %.1f s%n", keys, keys == 1 ? "key" : "keys", (System.nanoTime() - began) / 1e9);
        if (packed.additions()) {
            System.err.println("a combiner's additions were among them, and wait: run `lhstore import --finish`"
                    + " after the restore, once every file is loaded");
        }
        return Exit.DONE;
    }

    /** Before hours of work, and without opening them, which would end a pipe. */
    private void requireFiles() throws IOException {
        if (Collections.frequency(files, BulkCommands.STANDARD_STREAM) > 1) {
            throw new BadInputException("standard input can be read only once");
        }
        for (Path file : files) {
            if (!file.equals(BulkCommands.STANDARD_STREAM)) {
                BulkCommands.refuseFolder(file);
                file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
            }
        }
    }
}
