package io.lhstore.core.settings;

import io.lhstore.protocol.request.Refusal.Reason;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** One node's counts, owned by its thread. */
@SuppressWarnings("EnumOrdinal") // The arrays never leave this class, and counting is on every hot path.
public final class Counters {
    private final long[] counts = new long[Counter.values().length];
    private final long[] refusals = new long[Reason.values().length];

    public void increment(Reason refused) {
        refusals[refused.ordinal()]++;
    }

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public long get(Counter counter) {
        return counts[counter.ordinal()];
    }

    /** Of the count of such refusals. */
    public static String nameOf(Reason refused) {
        return "refused_" + refused.label();
    }

    public Map<String, Long> byName() {
        Map<String, Long> byName = new LinkedHashMap<>();
        for (Counter counter : Counter.values()) {
            byName.put(counter.name().toLowerCase(Locale.ROOT), counts[counter.ordinal()]);
        }
        for (Reason reason : Reason.values()) {
            byName.put(nameOf(reason), refusals[reason.ordinal()]);
        }
        return byName;
    }
}
