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

    /** Those that still matter, given that nothing below the safe point does. */
    List<Skip> above(long safePoint) {
        skips.removeIf(skip -> skip.getTo() <= safePoint);
        return List.copyOf(skips);
    }

    /** The timestamp that was current this long before that one. The span is in units of timestamps. */
    long before(long timestamp, long span) {
        long then = timestamp - span;
        for (Skip skip : skips.reversed()) {
            if (skip.getFrom() < timestamp && then < skip.getTo()) {
                then -= Math.min(skip.getTo(), timestamp) - skip.getFrom();
            }
        }
        return then;
    }
}
