package io.lhstore.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of positions. Ranges that touch are merged. */
public final class RangeSet {
    private final NavigableMap<Long, Range> byFirst = new TreeMap<>(Long::compareUnsigned);

    public void add(Range range) {
        long first = range.first();
        long last = range.last();
        long reach = last == Range.ALL.last() ? last : last + 1;
        for (Map.Entry<Long, Range> near; (near = byFirst.floorEntry(reach)) != null; ) {
            Range other = near.getValue();
            if (first != 0 && Long.compareUnsigned(other.last(), first - 1) < 0) {
                break;
            }
            byFirst.remove(other.first());
            first = Long.compareUnsigned(other.first(), first) < 0 ? other.first() : first;
            last = Long.compareUnsigned(other.last(), last) > 0 ? other.last() : last;
        }
        byFirst.put(first, new Range(first, last));
    }

    public boolean covers(Range range) {
        Map.Entry<Long, Range> near = byFirst.floorEntry(range.first());
        return near != null
                && near.getValue().contains(range.first())
                && near.getValue().contains(range.last());
    }

    public boolean contains(long position) {
        return covers(new Range(position, position));
    }

    /** In order. */
    public List<Range> ranges() {
        return new ArrayList<>(byFirst.values());
    }
}
