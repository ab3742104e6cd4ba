package io.lhstore.core.settings;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** One node's counts, owned by its thread. */
@SuppressWarnings("EnumOrdinal") // The array never leaves this class, and counting is on every hot path.
public final class Counters {
    private final long[] counts = new long[Counter.values().length];

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public long get(Counter counter) {
        return counts[counter.ordinal()];
    }

    public Map<String, Long> byName() {
        Map<String, Long> byName = new LinkedHashMap<>();
        for (Counter counter : Counter.values()) {
            byName.put(counter.name().toLowerCase(Locale.ROOT), counts[counter.ordinal()]);
        }
        return byName;
    }
}
