package io.lhstore.client.process;

import io.lhstore.client.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The runs that have outlasted their time and still have their threads. Nothing can end those, so each further one for a key
 * makes the next try wait four times as long: a key that always hangs takes 5 threads in a day of the default deadline.
 * Thread-safe.
 */
public final class Strays {
    private record OfKey(int count, long lastMillis) {}

    private final Map<Key, OfKey> byKey = new HashMap<>();
    private final long deadlineMillis;

    public Strays(long deadlineMillis) {
        this.deadlineMillis = deadlineMillis;
    }

    public synchronized void add(Key key) {
        byKey.merge(key, new OfKey(1, nowMillis()), (before, one) -> new OfKey(before.count + 1, nowMillis()));
    }

    public synchronized void remove(Key key) {
        byKey.computeIfPresent(
                key, (same, left) -> left.count == 1 ? null : new OfKey(left.count - 1, left.lastMillis));
    }

    public synchronized boolean mayRun(Key key) {
        OfKey strays = byKey.get(key);
        return strays == null
                || nowMillis() - strays.lastMillis >= deadlineMillis * (Math.pow(4, strays.count - 1) - 1);
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
