package io.lhstore.core.oracle;

import io.lhstore.protocol.wire.Ceiling.Skip;
import java.util.ArrayList;
import java.util.List;

/**
 * The stretches of timestamps that the oracle jumped over, oldest first. History is kept for a time that passes, and
 * none passed in these.
 */
final class Skips {
    private static final int MOST = 256;

    private final List<Skip> skips;

    /** By how much timestamps have gone on faster than time, beyond the skips. It counts as a skip at the present. */
    private long gained;

    Skips(List<Skip> inherited) {
        skips = new ArrayList<>(inherited);
    }

    /** While the safe point is stuck, the oldest are merged, which only keeps more history. */
    void add(long from, long to) {
        if (skips.size() >= MOST) {
            Skip oldest = skips.removeFirst();
            skips.set(0, skips.getFirst().toBuilder().setFrom(oldest.getFrom()).build());
        }
        skips.add(Skip.newBuilder().setFrom(from).setTo(to).build());
    }

    /** Takes a negative gain too. A small sum does not become a skip yet, which bounds their number. */
    void gain(long span, long present, long leastSkip) {
        gained = Math.max(0, gained + span);
        if (gained >= leastSkip) {
            add(present - gained, present);
            gained = 0;
        }
    }

    /** Those that still matter, given that nothing below the safe point does, and the gain if it is as large as that. */
    List<Skip> above(long safePoint, long present, long leastGain) {
        skips.removeIf(skip -> skip.getTo() <= safePoint);
        List<Skip> all = new ArrayList<>(skips);
        if (gained >= leastGain) {
            all.add(Skip.newBuilder().setFrom(present - gained).setTo(present).build());
        }
        return all;
    }

    /** The timestamp that was current this long before that one. The span is in units of timestamps. */
    long before(long timestamp, long span) {
        long then = timestamp - gained - span;
        for (Skip skip : skips.reversed()) {
            if (skip.getFrom() < timestamp && then < skip.getTo()) {
                then -= Math.min(skip.getTo(), timestamp) - skip.getFrom();
            }
        }
        return then;
    }
}
