package io.lhstore.cli.shared;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which keys {@code scan}, {@code export} and {@code changes} read. */
public final class ScanOptions {
    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Only part I of N, from 1. The parts of one --at add up to the whole.")
    String part = "1/1";

    @Option(names = "--row-prefix", paramLabel = "P", description = "Only rows that start so.")
    String rowPrefix = "";

    @Option(names = "--column-prefix", paramLabel = "P", description = "Only columns that start so.")
    String columnPrefix = "";

    @Option(
            names = "--after-row",
            paramLabel = "ROW",
            description = "Go on after the key that a scan gave last, written as scan prints it.")
    public @Nullable String afterRow;

    @Option(names = "--after-column", paramLabel = "COLUMN", description = "That key's column. Default: the empty one.")
    @Nullable
    String afterColumn;

    @Option(
            names = "--skip-unavailable",
            description = "Go on without buckets that give no answer within the timeout, and list them at the end.")
    public boolean skipUnavailable;

    private final Gaps gaps = new Gaps();

    public Scan scan() {
        if (!part.matches("[0-9]{1,9}/[0-9]{1,9}")) {
            throw new BadInputException("--part takes I/N, such as 3/8, not '" + part + "'");
        } else if (afterRow == null && afterColumn != null) {
            throw new BadInputException("--after-column needs --after-row");
        }
        String[] numbers = part.split("/", 2);
        Scan scan = Scan.all()
                .part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]))
                .rowPrefix(rowPrefix)
                .columnPrefix(columnPrefix);
        if (afterRow != null) {
            scan = scan.after(
                    Key.of(Escapes.unescape(afterRow), Escapes.unescape(afterColumn == null ? "" : afterColumn)));
        }
        return skipUnavailable ? scan.skipUnavailable(gaps) : scan;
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
