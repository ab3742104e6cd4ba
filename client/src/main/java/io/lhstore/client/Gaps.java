package io.lhstore.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects what scans {@linkplain Scan#skipUnavailable leave out}. It is thread-safe. */
public final class Gaps {
    private final List<Gap> added = new ArrayList<>();

    public synchronized void add(Gap gap) {
        added.add(gap);
    }

    /** As {@link #list}, and forgets them, so that a long scan need not keep them all. */
    public synchronized List<Gap> take() {
        List<Gap> gaps = list();
        added.clear();
        return gaps;
    }

    /** The ranges in order, with neighbours joined, and then the single keys. */
    public synchronized List<Gap> list() {
        List<Gap> gaps = new ArrayList<>();
        added.sort(Comparator.comparing(Gap::first, Long::compareUnsigned));
        for (Gap gap : added) {
            if (gap.key() == null) {
                boolean joins = !gaps.isEmpty() && gaps.get(gaps.size() - 1).last() + 1 == gap.first();
                gaps.add(joins ? new Gap(gaps.remove(gaps.size() - 1).first(), gap.last(), null) : gap);
            }
        }
        added.stream().filter(gap -> gap.key() != null).forEach(gaps::add);
        return gaps;
    }
}
