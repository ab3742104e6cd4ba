package io.lhstore.core.replica;

import io.lhstore.core.time.Period;

/**
 * Bounds the leases that a node keeps. Each costs a round at every heartbeat, so thousands of buckets that are seldom
 * read would cost far more than their reads. A bucket that is read often soon gets a place, and then does not lose it.
 */
public final class LeaseQuota {
    private static final int PLACES = 500;

    private final Period heartbeat;
    private int taken;
    private int renewed;

    LeaseQuota(Period heartbeat) {
        this.heartbeat = heartbeat;
    }

    public boolean takePlace() {
        recount();
        return taken++ < PLACES;
    }

    public void renewed() {
        recount();
        renewed++;
    }

    private void recount() {
        if (heartbeat.isDue()) {
            taken = renewed;
            renewed = 0;
        }
    }
}
