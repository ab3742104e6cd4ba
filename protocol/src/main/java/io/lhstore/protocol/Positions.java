package io.lhstore.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Ranges of positions as messages have them: the first and the last of each, in order. */
public final class Positions {
    private Positions() {}

    public static List<Long> encode(List<Range> ranges) {
        return ranges.stream()
                .flatMap(range -> Stream.of(range.first(), range.last()))
                .toList();
    }

    public static List<Range> decode(List<Long> bounds) {
        List<Range> ranges = new ArrayList<>(bounds.size() / 2);
        for (int i = 0; i + 1 < bounds.size(); i += 2) {
            ranges.add(new Range(bounds.get(i), bounds.get(i + 1)));
        }
        return ranges;
    }

    /** Whether there is a range, and they are in order with no overlap. */
    public static boolean areValid(List<Long> bounds) {
        for (int i = 1; i < bounds.size(); i++) {
            if (Long.compareUnsigned(bounds.get(i), bounds.get(i - 1)) < (i % 2 == 0 ? 1 : 0)) {
                return false;
            }
        }
        return !bounds.isEmpty() && bounds.size() % 2 == 0;
    }

    /** Whether the pieces, in any order, have each position of the whole once, and no other. */
    public static boolean tile(List<Range> pieces, List<Range> whole) {
        List<Range> sorted = pieces.stream()
                .sorted(Comparator.comparing(Range::first, Long::compareUnsigned))
                .toList();
        return areValid(encode(sorted)) && merged(sorted).equals(merged(whole));
    }

    /** In order, and with those that touch as one. */
    public static List<Range> merged(List<Range> ranges) {
        RangeSet all = new RangeSet();
        ranges.forEach(all::add);
        return all.ranges();
    }

    /** Their share of all positions. */
    public static double width(List<Range> ranges) {
        return ranges.stream()
                .mapToDouble(range -> (((range.last() - range.first()) >>> 1) + 1.0) / 0x1p63)
                .sum();
    }
}
