package io.lhstore.core.time;

import java.util.NavigableMap;
import java.util.TreeMap;

/** How far the time of day has been set back while this node ran. A time that was written down before may be so far ahead. */
final class Setbacks {
    private static final int MOST = 64;

    /** Readings of other clocks wander by less. */
    private static final long LEAST_MILLIS = 250;

    /** An origin is the time of day less the monotonic time. These are the earlier ones, by the last time that they gave. */
    private final NavigableMap<Long, Long> origins = new TreeMap<>();

    private long highestOrigin = Long.MIN_VALUE;
    private long origin;

    void note(long timeOfDay, long monotonic) {
        origin = timeOfDay - monotonic;
        if (origin + LEAST_MILLIS < highestOrigin) {
            origins.merge(highestOrigin + monotonic, highestOrigin, Math::max);
            highestOrigin = origin;
            if (origins.size() > MOST) {
                long oldest = origins.pollFirstEntry().getValue();
                origins.merge(origins.firstKey(), oldest, Math::max);
            }
        }
        highestOrigin = Math.max(highestOrigin, origin);
    }

    long since(long millis) {
        return origins.tailMap(millis, true).values().stream().reduce(origin, Math::max) - origin;
    }
}
