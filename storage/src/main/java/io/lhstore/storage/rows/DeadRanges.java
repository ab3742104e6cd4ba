package io.lhstore.storage.rows;

import io.lhstore.protocol.Range;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Ranges whose tables are worth compacting, each once the floor has passed the stamp at which much of it died. */
public final class DeadRanges {
    private final Map<Range, Long> stamps = new HashMap<>();

    public synchronized void add(Range range, long stamp) {
        stamps.merge(range, stamp, Math::max);
    }

    /** Removes and returns those that are due, in order. */
    public synchronized List<Range> takeBelow(long floor) {
        List<Range> due = stamps.entrySet().stream()
                .filter(dead -> dead.getValue() < floor)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparing(Range::first, Long::compareUnsigned))
                .toList();
        due.forEach(stamps::remove);
        return due;
    }
}
