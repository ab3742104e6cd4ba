package io.lhstore.bench.workload;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a workload's checks.
 *
 * @param checks how many were made
 * @param wrong how many failed
 * @param examples the first few that failed
 * @param settled commits whose outcome was unknown at first, and was asked for later
 * @param unsettled commits whose outcome is still unknown
 * @param unaudited why the closing audit did not finish, or null if it did
 */
public record Verdict(
        long checks,
        long wrong,
        List<String> examples,
        long settled,
        long unsettled,
        @Nullable String unaudited) {
    public static final Verdict EMPTY = new Verdict(0, 0, List.of(), 0, 0, null);
    static final int MAX_EXAMPLES = 10;

    public boolean passed() {
        return wrong == 0;
    }

    public Verdict plus(Verdict other) {
        return new Verdict(
                checks + other.checks,
                wrong + other.wrong,
                Stream.concat(examples.stream(), other.examples.stream())
                        .limit(MAX_EXAMPLES)
                        .toList(),
                settled + other.settled,
                unsettled + other.unsettled,
                unaudited != null ? unaudited : other.unaudited);
    }

    @Override
    public String toString() {
        return "%,d checks, %,d wrong".formatted(checks, wrong)
                + (settled > 0 ? "; %,d unknown outcomes settled".formatted(settled) : "")
                + (unsettled > 0 ? "; %,d outcomes still unknown".formatted(unsettled) : "")
                + (unaudited != null ? "\n  UNAUDITED: the closing audit did not finish: " + unaudited : "")
                + examples.stream().map(example -> "\n  WRONG: " + example).collect(Collectors.joining());
    }
}
