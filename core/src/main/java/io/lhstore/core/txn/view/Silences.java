package io.lhstore.core.txn.view;

import io.lhstore.protocol.Plants;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * How long one replica has waited to hear from the transactions that it inherited, over all its tenures. Renewals are not
 * logged, so a new leader must give their owners time. If each tenure gave all of it anew, short ones would keep a dead
 * owner's locks for ever. Only time in which the replica led counts, since it could hear nobody in between.
 */
public final class Silences {
    /** After this many expiries of leading, all that it has waited for has been ended or heard. */
    private static final int EXPIRIES_REMEMBERED = 4;

    /** A leader that was cut off from its start has heard nobody either, so it takes this many past tenures to fill an expiry. */
    private static final int LEAST_TENURES = 3;

    /** On the clock that runs only while this replica leads. */
    private final Object2LongOpenHashMap<Owner> awaitedFrom = new Object2LongOpenHashMap<>();

    private long led;
    private long ledBeforeTenure;
    private long tenureBegan;
    private long forgottenAt;
    private long mostCarriedOver;

    void beginTenure(long now) {
        tenureBegan = now;
        led = Math.min(led, ledBeforeTenure + mostCarriedOver);
        ledBeforeTenure = led;
        forgottenAt = Math.min(forgottenAt, led);
        if (Plants.isOn("tenure-renews-locks")) {
            awaitedFrom.clear();
        }
    }

    /** For an owner that this tenure has not heard: when its silence began, had the replica led without a break. */
    public long since(Owner owner) {
        if (awaitedFrom.isEmpty()) {
            forgottenAt = led;
        }
        return tenureBegan - (ledBeforeTenure - awaitedFrom.computeIfAbsent(owner, (Owner _) -> ledBeforeTenure));
    }

    public void heard(Owner owner) {
        if (!awaitedFrom.isEmpty()) {
            awaitedFrom.removeLong(owner);
        }
    }

    public void tick(long now, long expiryMillis) {
        led = ledBeforeTenure + now - tenureBegan;
        mostCarriedOver = expiryMillis / LEAST_TENURES;
        if (!awaitedFrom.isEmpty() && led - forgottenAt > EXPIRIES_REMEMBERED * expiryMillis) {
            awaitedFrom.clear();
            awaitedFrom.trim();
        }
    }
}
