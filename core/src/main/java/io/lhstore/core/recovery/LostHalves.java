package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.Doubt;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The positions at which torn and undecided transactions may have lost writes, as their footprints name them. */
final class LostHalves {
    /** Reports and the table list the ranges, and each read tests them. Any more are joined with their neighbours. */
    private static final int MOST = 256;

    private final RangeSet ranges = new RangeSet();
    private int addedSinceJoining;

    /** Only the rules that await their review count. The others have had theirs. */
    void add(List<Doubt> rules, long start, long commit, ByteString footprint) {
        rules.stream()
                .filter(Doubts::awaitsReview)
                .flatMap(rule -> Doubts.lostHalves(rule, start, commit, footprint))
                .forEach(this::add);
    }

    private void add(Range range) {
        if (!ranges.covers(range)) {
            ranges.add(range);
            if (++addedSinceJoining > MOST) {
                join();
            }
        }
    }

    /** Closes the narrowest gaps. */
    private List<Range> join() {
        addedSinceJoining = 0;
        List<Range> all = ranges.ranges();
        IntStream.range(1, all.size())
                .mapToObj(i -> new Range(all.get(i - 1).last(), all.get(i).first()))
                .sorted(Comparator.comparing(gap -> gap.last() - gap.first(), Long::compareUnsigned))
                .limit(Math.max(0, all.size() - MOST))
                .forEach(ranges::add);
        return ranges.ranges();
    }

    /** The first and the last position of each range. */
    List<Long> encode() {
        return join().stream()
                .flatMap(range -> Stream.of(range.first(), range.last()))
                .toList();
    }

    void addEncoded(List<Long> ends) {
        for (int i = 0; i + 1 < ends.size(); i += 2) {
            add(new Range(ends.get(i), ends.get(i + 1)));
        }
    }

    /**
     * The rule that refuses the keys there until they are written from {@code until} on, if there are any. It has no part
     * of a bucket that was not lost, though a joined range may.
     */
    Stream<Doubt.Builder> rule(List<Doubt> rules, long until) {
        RangeSet lost = new RangeSet();
        rules.stream()
                .filter(Doubts::awaitsReview)
                .flatMap(rule -> rule.getRangesList().stream())
                .forEach(range -> lost.add(Doubts.range(range)));
        Doubt.Builder rule = Doubt.newBuilder()
                .setCause(Doubt.Cause.STALE)
                .setLostHalves(true)
                .setUntil(until)
                .setOrigin("a transaction that shows in other rows may have lost its write of this one");
        List<Range> halves = join();
        for (Range range : lost.ranges()) {
            halves.stream().filter(range::overlaps).forEach(half -> rule.addRanges(Doubts.over(half.within(range))));
        }
        return rule.getRangesCount() == 0 ? Stream.of() : Stream.of(rule);
    }
}
