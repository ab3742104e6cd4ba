package io.lhstore.cli.backup;

import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.Timestamps;
import io.lhstore.server.RescuedKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rescue",
        description = {
            "Print the sound keys of data that a node has set aside as damaged, as JSON Lines.",
            "",
            "It changes nothing. The keys are as that disk last stored them, and are no snapshot. Exits with 1 if some"
                    + " are unreadable, or may be older than that."
        },
        footer = {"  lhstore node rescue /data/damaged --range 8000000000000000-bfffffffffffffff > keys.jsonl"})
public final class RescueCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FOLDER",
            description = "`damaged` in the node's data folder, or a file in `current/kept`.")
    Path folder = Path.of("");

    @Option(
            names = "--range",
            paramLabel = "RANGE",
            description = "A hash range, as `recover` prints it. Default: all.")
    String range = "0000000000000000-ffffffffffffffff";

    @Option(
            names = "--table",
            paramLabel = "ID",
            description = "A table's id, as `table list` prints it. Default: the default table.")
    String table = TableIds.text(TableIds.DEFAULT);

    private final SortedMap<String, Long> otherTables = new TreeMap<>();
    private boolean hasLosses;

    @Override
    public Integer call() throws IOException {
        Range wanted = parse(range);
        if (!table.matches("\\p{XDigit}{16}")) {
            throw new IllegalArgumentException(
                    "the folder has no names of tables, so --table takes an id of `table list`");
        }
        long id = HexFormat.fromHexDigitsToLong(table);
        long newest;
        try (JsonLinesWriter writer = new JsonLinesWriter(new Stdout())) {
            RescuedKeys.Writer ofTable = (key, value) -> {
                if (key.tableId() == id) {
                    writer.write(key, value);
                } else {
                    otherTables.merge(TableIds.text(key.tableId()), 1L, Long::sum);
                }
            };
            newest = RescuedKeys.read(folder, wanted, ofTable, loss -> {
                hasLosses = true;
                System.err.println(loss);
            });
        }
        System.err.println(
                newest == 0
                        ? "found no keys"
                        : "the newest key was written no later than "
                                + Instant.ofEpochMilli(Timestamps.millis(newest)));
        otherTables.forEach((other, keys) -> System.err.printf("--table %s gives %,d other keys%n", other, keys));
        return hasLosses ? Exit.CHECK_FAILED : Exit.DONE;
    }

    private static Range parse(String text) {
        if (text.matches("\\p{XDigit}{16}-\\p{XDigit}{16}")) {
            Range range =
                    new Range(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 17, 33));
            if (range.contains(range.last())) {
                return range;
            }
        }
        throw new IllegalArgumentException(
                "--range takes two numbers of 16 hexadecimal digits, the lower first, such as"
                        + " 8000000000000000-bfffffffffffffff");
    }
}
