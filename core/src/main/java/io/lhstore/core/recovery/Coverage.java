package io.lhstore.core.recovery;

import io.lhstore.protocol.Range;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The part of the hash space for which a step is done. It goes by ranges, since buckets split and move meanwhile. */
final class Coverage {
    /** From first to last positions. No two touch. */
    private final NavigableMap<Long, Long> ranges = new TreeMap<>(Long::compareUnsigned);

    boolean covers(Range range) {
        Map.Entry<Long, Long> below = ranges.floorEntry(range.first());
        return below != null && Long.compareUnsigned(below.getValue(), range.last()) >= 0;
    }

    void add(Range range) {
        long first = range.first();
        long last = range.last();
        long after = last == -1 ? last : last + 1;
        for (var near = ranges.floorEntry(after);
                near != null && (first == 0 || Long.compareUnsigned(near.getValue(), first - 1) >= 0);
                near = ranges.floorEntry(after)) {
            ranges.remove(near.getKey());
            first = Long.compareUnsigned(near.getKey(), first) < 0 ? near.getKey() : first;
            last = Long.compareUnsigned(near.getValue(), last) > 0 ? near.getValue() : last;
        }
        ranges.put(first, last);
    }

    /** The first and the last position of each range. */
    List<Long> encode() {
        return ranges.entrySet().stream()
                .flatMap(range -> Stream.of(range.getKey(), range.getValue()))
                .toList();
    }

    void addEncoded(List<Long> ends) {
        for (int i = 0; i + 1 < ends.size(); i += 2) {
            add(new Range(ends.get(i), ends.get(i + 1)));
        }
    }
}
