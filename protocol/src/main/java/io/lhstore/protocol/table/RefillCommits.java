package io.lhstore.protocol.table;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * The commits that a refill gives its keys. All are new, but keys that a running sweep would have told apart by their old
 * commits get different ones. So the sweep takes just those that it would have taken from the lost bucket.
 */
@NullMarked
public final class RefillCommits {
    /** More than sweeps can run at once. Without one of its cuts, a sweep only spares more. */
    private static final int MOST_CUTS = 40;

    /** How many a restore takes from the oracle: a start, which no transaction may share, before each commit. */
    public static final int TIMESTAMPS = 2 * (MOST_CUTS + 1);

    private RefillCommits() {}

    /** The plan's {@code cuts}, for the sweeps that go by the age of the backup's keys, and the first commit that other buckets may lack. */
    public static List<Long> cuts(List<SweepPlan> sweeps, long backup, long firstLacked) {
        return Stream.of(
                        Stream.of(firstLacked),
                        sweeps.stream().map(RefillCommits::dueBefore),
                        sweeps.stream()
                                .flatMap(sweep -> sweep.getRefillsList().stream())
                                .flatMap(earlier -> Stream.of(earlier, earlier + 1)),
                        ages(sweeps, backup))
                .flatMap(cuts -> cuts)
                .filter(cut -> cut > 0 && cut <= backup)
                .distinct()
                .limit(MOST_CUTS)
                .sorted()
                .toList();
    }

    /** They divide the keys that are not yet due to a rule by their age, so that those expire in time. */
    private static Stream<Long> ages(List<SweepPlan> sweeps, long backup) {
        List<SweepPlan> rules = sweeps.stream()
                .filter(sweep -> SweepPlans.isRule(sweep.getTask()))
                .toList();
        return rules.stream().flatMap(rule -> {
            int steps = 1 + (MOST_CUTS - sweeps.size()) / rules.size();
            long oldest = Math.max(
                    dueBefore(rule), backup - Timestamps.ofMillis(rule.getTask().getAfterMillis()));
            return IntStream.range(1, steps).mapToObj(step -> oldest + (backup - oldest) / steps * step);
        });
    }

    /** For a key with that commit in the backup, which is 0 if it is unknown. */
    public static long of(RestorePlan refill, long commit) {
        for (int cut = 0; commit != 0 && cut < refill.getCutsCount(); cut++) {
            if (commit < refill.getCuts(cut)) {
                return below(refill, cut);
            }
        }
        return refill.getTimestamp();
    }

    public static List<Long> all(RestorePlan refill) {
        return from(refill, 0);
    }

    /** Those of which some key may have had that commit or a later one. */
    public static List<Long> from(RestorePlan refill, long commit) {
        IntStream later = IntStream.range(0, refill.getCutsCount()).filter(cut -> refill.getCuts(cut) > commit);
        return Stream.concat(Stream.of(refill.getTimestamp()), later.mapToObj(cut -> below(refill, cut)))
                .toList();
    }

    /** Those whose keys all had commits that the sweep covers. */
    public static List<Long> dueTo(SweepPlan sweep, RestorePlan refill) {
        if (refill.getBackupTimestamp() < dueBefore(sweep)) {
            return all(refill);
        }
        List<Long> due = new ArrayList<>();
        for (int cut = 0; cut < refill.getCutsCount(); cut++) {
            long last = refill.getCuts(cut) - 1;
            boolean isOneCommit = cut > 0 && refill.getCuts(cut - 1) == last;
            if (last < dueBefore(sweep) || (isOneCommit && SweepPlans.covers(sweep, last))) {
                due.add(below(refill, cut));
            }
        }
        return due;
    }

    private static long below(RestorePlan refill, int cut) {
        return refill.getTimestamp() + 2L * (cut + 1);
    }

    /** The sweep has taken no key that was written since, but for those of its refills. */
    public static long dueBefore(SweepPlan sweep) {
        return Math.max(sweep.getWrittenBefore(), sweep.getLapWrittenBefore());
    }
}
