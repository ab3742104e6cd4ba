package io.lhstore.core.runtime;

import io.lhstore.protocol.Groups;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The log lines from which an operator can reconstruct what happened to a node's groups. One failure can start hundreds
 * of elections, so each kind has a few lines in a period, and the rest are counted. Lines about the control group and
 * the oracle have an allowance of their own.
 */
public final class EventLog {
    static final int LINES_PER_PERIOD = 20;
    static final long PERIOD_MILLIS = 10_000;

    public enum Kind {
        ELECTIONS,
        HAND_OVERS,
        SPLITS,
        MOVES,
        SNAPSHOTS
    }

    private final LongSupplier clock;
    private final Consumer<String> out;
    private final Map<Kind, Integer> aboutBuckets = new EnumMap<>(Kind.class);
    private final Map<Kind, Integer> aboutOthers = new EnumMap<>(Kind.class);
    private long periodEnd = PERIOD_MILLIS;

    public EventLog(LongSupplier clock, Consumer<String> out) {
        this.clock = clock;
        this.out = out;
    }

    public void note(Kind kind, int group, Supplier<String> what) {
        Map<Kind, Integer> lines = Groups.isBucket(group) ? aboutBuckets : aboutOthers;
        if (lines.merge(kind, 1, Integer::sum) <= LINES_PER_PERIOD) {
            out.accept(Groups.name(group) + ": " + what.get());
        }
    }

    public void tick() {
        if (clock.getAsLong() < periodEnd) {
            return;
        }
        periodEnd = clock.getAsLong() + PERIOD_MILLIS;
        for (Kind kind : Kind.values()) {
            int omitted = omitted(aboutBuckets, kind) + omitted(aboutOthers, kind);
            if (omitted > 0) {
                out.accept("left out %d lines about %s in the last %d s"
                        .formatted(
                                omitted, kind.name().toLowerCase(Locale.ROOT).replace('_', '-'), PERIOD_MILLIS / 1000));
            }
        }
    }

    private static int omitted(Map<Kind, Integer> lines, Kind kind) {
        int omitted = Math.max(0, lines.getOrDefault(kind, 0) - LINES_PER_PERIOD);
        lines.remove(kind);
        return omitted;
    }
}
