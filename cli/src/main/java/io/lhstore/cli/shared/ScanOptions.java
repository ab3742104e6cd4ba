package io.lhstore.cli.shared;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Scan;
import io.lhstore.client.Table;
import io.lhstore.client.feed.Feed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which keys {@code scan}, {@code count}, {@code export} and {@code changes} read. */
public final class ScanOptions {
    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Only part I of N, from 1. The parts of one --at add up to the whole.")
    String part = "1/1";

    @Mixin
    public final TableOption table = new TableOption();

    @Option(names = "--row-prefix", paramLabel = "P", description = "Only rows that start so.")
    String rowPrefix = "";

    @Option(
            names = "--column-prefix",
            paramLabel = "P",
            description = "Only columns that start so. Repeat it for any of several.")
    List<String> columnPrefixes = new ArrayList<>();

    @Option(
            names = "--after-row",
            paramLabel = "ROW",
            parameterConsumer = AnyText.class,
            description = "Go on after the key that a scan gave last, written as scan prints it.")
    public @Nullable String afterRow;

    @Option(
            names = "--after-column",
            paramLabel = "COLUMN",
            parameterConsumer = AnyText.class,
            description = "That key's column. Default: the empty one.")
    @Nullable
    String afterColumn;

    @Option(
            names = "--skip-unavailable",
            description = "Go on without buckets that give no answer within the timeout, and list them at the end."
                    + " It reads in hash order.")
    public boolean skipUnavailable;

    private final Gaps gaps = new Gaps();

    /** The reader of that part and those prefixes. */
    public Feed of(Feed feed, Table in) {
        if (columnPrefixes.size() > 1) {
            throw new BadInputException("a feed is read with one --column-prefix: give each a feed of its own");
        }
        Feed rows = inPart(part, feed::part).table(in).rowPrefix(rowPrefix);
        return columnPrefixes.isEmpty() ? rows : rows.columnPrefix(columnPrefixes.getFirst());
    }

    /** Passes on the two numbers of a {@code --part}. */
    public static <T> T inPart(String part, BiFunction<Integer, Integer, T> narrow) {
        if (!part.matches("[0-9]{1,9}/[0-9]{1,9}")) {
            throw new BadInputException("--part takes I/N, such as 3/8, not '" + part + "'");
        }
        String[] numbers = part.split("/", 2);
        return narrow.apply(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
    }

    public Scan scan(Table in) {
        if (afterRow == null && afterColumn != null) {
            throw new BadInputException("--after-column needs --after-row");
        }
        Scan scan = inPart(part, in.scan()::part).rowPrefix(rowPrefix);
        scan = columnPrefixes.isEmpty() ? scan : scan.columnPrefixes(columnPrefixes.toArray(String[]::new));
        if (afterRow != null) {
            scan = scan.after(
                    in.key(Escapes.unescape(afterRow), Escapes.unescape(afterColumn == null ? "" : afterColumn)));
        }
        return skipUnavailable ? scan.skipUnavailable(gaps) : scan;
    }

    /** For bad options to fail before the cluster is asked. */
    public void check() {
        var _ = scan(Table.DEFAULT);
    }

    public boolean hasGaps() {
        return !gaps.list().isEmpty();
    }

    public void reportGaps() {
        report(gaps.list());
    }

    public static void report(List<Gap> gaps) {
        gaps.forEach(gap -> System.err.println("left out: " + gap.toString().replaceAll("\\p{Cc}", "?")));
    }
}
