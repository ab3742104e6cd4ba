package io.lhstore.storage.rows;

import io.lhstore.protocol.Range;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Ranges whose tables are worth compacting, each once the floor has passed the stamp at which much of it died. */
public final class DeadRanges {
    private final Map<Range, Long> stamps = new HashMap<>();
    private Map<Range, Long> taken = Map.of();
    private boolean lastRoundFailed;

    public synchronized void add(Range range, long stamp) {
        stamps.merge(range, stamp, Math::max);
    }

    /** Returns those that are due, in order. Unless there are none, {@link #finish} must follow. */
    public synchronized List<Range> takeBelow(long floor) {
        List<Range> due = stamps.entrySet().stream()
                .filter(dead -> dead.getValue() < floor)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing(Range::first, Long::compareUnsigned))
                .toList();
        taken = due.stream().collect(Collectors.toMap(range -> range, stamps::remove));
        return due;
    }

    /** Those that were taken have been compacted, except within these. */
    public synchronized void finish(List<Range> putOff) {
        taken.forEach((range, stamp) -> {
            if (putOff.stream().anyMatch(range::overlaps)) {
                add(range, stamp);
            }
        });
        taken = Map.of();
        lastRoundFailed = !putOff.isEmpty();
    }

    /** Whether it has been added, and not compacted since. */
    public synchronized boolean has(Range range) {
        return stamps.containsKey(range) || taken.containsKey(range);
    }

    /** Whether some are left, and compactions are getting on with them. */
    public synchronized boolean isShrinking() {
        return !lastRoundFailed && !(stamps.isEmpty() && taken.isEmpty());
    }
}
