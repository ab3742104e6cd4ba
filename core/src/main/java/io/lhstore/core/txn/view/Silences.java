package io.lhstore.core.txn.view;

import io.lhstore.core.replica.Tenure;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Plants;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * How long one replica has waited to hear from the transactions that it inherited, over all its tenures. Renewals are not
 * logged, so a new leader must give their owners time. If each tenure gave all of it anew, short ones would keep a dead
 * owner's locks for ever. Of a past tenure, only the time until a quorum last confirmed it counts: after that it may have
 * been cut off, while the owners renewed with another leader.
 */
public final class Silences {
    /** After this many expiries of leading, all that it has waited for has been ended or heard. */
    private static final int EXPIRIES_REMEMBERED = 4;

    /** An owner may be slow to find a new leader, so it takes this many past tenures to fill an expiry. */
    private static final int LEAST_TENURES = 3;

    /** In a shorter tenure, a live owner may not have sent anything. */
    private static final int SHORTEST_TENURE_MILLIS = 2 * Limits.LOCK_RENEWAL_MILLIS;

    /** On the clock that runs only while this replica leads. */
    private final Object2LongOpenHashMap<Owner> awaitedFrom = new Object2LongOpenHashMap<>(0);

    private long led;
    private long ledBeforeTenure;
    private long tenureBegan;
    private long forgottenAt;
    private long mostCarriedOver;

    void beginTenure(long now) {
        tenureBegan = now;
        led = Math.min(led, ledBeforeTenure + mostCarriedOver);
        ledBeforeTenure = led;
        mostCarriedOver = 0;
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

    public void tick(Tenure tenure, long expiryMillis) {
        long lasted = tenure.context().now() - tenureBegan;
        led = ledBeforeTenure + lasted;
        if (awaitedFrom.isEmpty()) {
            return;
        }
        Runnable count = () -> mostCarriedOver = Math.min(lasted, expiryMillis / LEAST_TENURES);
        if (led - forgottenAt > EXPIRIES_REMEMBERED * expiryMillis) {
            awaitedFrom.clear();
            awaitedFrom.trim();
        } else if (Plants.isOn("cut-off-tenure-counts")) {
            count.run();
        } else if (lasted >= SHORTEST_TENURE_MILLIS && mostCarriedOver < expiryMillis / LEAST_TENURES) {
            tenure.confirmUnhurried(count);
        }
    }
}
