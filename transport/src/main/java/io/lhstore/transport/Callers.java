package io.lhstore.transport;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.NullMarked;

/** When the certificates end with which others are connected, or were in the last hour. */
@NullMarked
final class Callers {
    private static final Duration MEMORY = Duration.ofHours(1);

    private static final class Use {
        int connections;
        Instant lastClosed = Instant.MIN;
    }

    private final InstantSource clock;
    private final Map<Instant, Use> byExpiry = new TreeMap<>();

    Callers(InstantSource clock) {
        this.clock = clock;
    }

    /** Returns what to run once the connection has closed. */
    synchronized Runnable connected(Instant expiry) {
        if (!expiry.isAfter(clock.instant())) {
            return () -> {};
        }
        if (!byExpiry.containsKey(expiry)) {
            forgetOld();
        }
        Use use = byExpiry.computeIfAbsent(expiry, unused -> new Use());
        use.connections++;
        return () -> closed(use);
    }

    private synchronized void closed(Use use) {
        use.connections--;
        use.lastClosed = clock.instant();
    }

    synchronized Optional<Instant> firstExpiry() {
        forgetOld();
        return byExpiry.keySet().stream().findFirst();
    }

    private void forgetOld() {
        Instant longAgo = clock.instant().minus(MEMORY);
        byExpiry.values().removeIf(use -> use.connections == 0 && use.lastClosed.isBefore(longAgo));
    }
}
