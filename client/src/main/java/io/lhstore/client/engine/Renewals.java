package io.lhstore.client.engine;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the primaries of slow commits that their owner is alive. Most commits end before their first renewal. */
final class Renewals {
    private static final int CHECK_MILLIS = 50;
    private static final Request.Renew RENEW = Request.Renew.getDefaultInstance();

    private final Timers timers;
    private final Calls calls;
    private final Timers.Chore checker;
    private final Map<Commit, Long> due = new LinkedHashMap<>();

    Renewals(Timers timers, Calls calls) {
        this.timers = timers;
        this.calls = calls;
        this.checker = timers.chore(CHECK_MILLIS, this::renewDue);
    }

    void start(Commit commit) {
        due.put(commit, nextDue());
        checker.wake();
    }

    void stop(Commit commit) {
        due.remove(commit);
    }

    private long nextDue() {
        return timers.now() + Limits.LOCK_RENEWAL_MILLIS - CHECK_MILLIS;
    }

    private boolean renewDue() {
        for (Map.Entry<Commit, Long> entry : due.entrySet()) {
            if (entry.getValue() <= timers.now()) {
                entry.setValue(nextDue());
                Handle handle = entry.getKey().handle();
                // With an answer asked for, a renewal follows its bucket through a failover.
                calls.start(
                        Engine.request(handle.primary(), handle.start()).setRenew(RENEW),
                        timers.now() + 2 * Limits.LOCK_RENEWAL_MILLIS,
                        response -> {},
                        failure -> {});
            }
        }
        return !due.isEmpty();
    }
}
