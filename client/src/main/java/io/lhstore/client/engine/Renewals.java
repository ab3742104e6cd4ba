package io.lhstore.client.engine;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the primaries of slow commits that their owner is alive. Most commits end before their first renewal. */
final class Renewals {
    private static final int CHECK_MILLIS = 50;
    /** About half of the time after which a lock expires. */
    private static final int LONG_PERIOD_MILLIS = 800;

    private static final Request.Renew RENEW = Request.Renew.getDefaultInstance();

    private final Timers timers;
    private final Calls calls;
    private final BusyNodes busyNodes;
    private final Timers.Chore checker;
    private final Map<Commit, Long> renewedAt = new LinkedHashMap<>();

    Renewals(Timers timers, Calls calls, BusyNodes busyNodes) {
        this.busyNodes = busyNodes;
        this.timers = timers;
        this.calls = calls;
        this.checker = timers.chore(CHECK_MILLIS, this::renewDue);
    }

    void start(Commit commit) {
        renewedAt.put(commit, timers.now());
        checker.wake();
    }

    void stop(Commit commit) {
        renewedAt.remove(commit);
    }

    private boolean renewDue() {
        // Where a store or a node is behind, all commits need renewing, so each renewal must cost less.
        boolean behind = calls.allowanceMillis() > Limits.LOCK_RENEWAL_MILLIS || busyNodes.isAnyBusy();
        int period = (behind ? LONG_PERIOD_MILLIS : Limits.LOCK_RENEWAL_MILLIS) - CHECK_MILLIS;
        for (Map.Entry<Commit, Long> entry : renewedAt.entrySet()) {
            if (timers.now() - entry.getValue() >= period) {
                entry.setValue(timers.now());
                Handle handle = entry.getKey().handle();
                Request.Builder renewal =
                        Engine.request(handle.primary(), handle.start()).setRenew(RENEW);
                if (behind) {
                    calls.post(renewal, true);
                } else {
                    // With an answer asked for, a renewal follows its bucket through a failover.
                    calls.start(renewal, timers.now() + 2 * Limits.LOCK_RENEWAL_MILLIS, response -> {}, failure -> {});
                }
            }
        }
        return !renewedAt.isEmpty();
    }
}
