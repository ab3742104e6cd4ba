package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Chain;
import io.lhstore.client.engine.calls.Permits;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;

/** Tells the primaries of slow commits that their owner is alive. Most commits end before their first renewal. */
final class Renewals {
    private static final int CHECK_MILLIS = 50;
    /** About half of the time after which a lock expires. */
    private static final int LONG_PERIOD_MILLIS = 800;

    private static final Request.Renew RENEW = Request.Renew.getDefaultInstance();

    /** One commit's renewals. */
    static final class Owner extends Chain.Link<Owner> {
        private final ByteString primary;
        private final long start;
        ByteString client = ByteString.EMPTY;
        private long renewedAt;
        /** The renewals since the last answer. */
        private int unanswered;

        Owner(ByteString primary, long start) {
            this.primary = primary;
            this.start = start;
        }
    }

    private final Timers timers;
    private final Calls calls;
    private final Permits permits;
    private final Timers.Chore checker;
    private final Chain<Owner> owners = new Chain<>();

    Renewals(Timers timers, Calls calls, Permits permits) {
        this.permits = permits;
        this.timers = timers;
        this.calls = calls;
        this.checker = timers.chore(CHECK_MILLIS, this::renewDue);
    }

    void start(Owner owner, long since) {
        owner.renewedAt = since;
        owners.add(owner);
        checker.wakeBy(since + Limits.LOCK_RENEWAL_MILLIS - CHECK_MILLIS);
    }

    void stop(Owner owner) {
        if (owners.remove(owner) && owners.isEmpty()) {
            checker.rest();
        }
    }

    private boolean renewDue() {
        // Where a store or a node is behind, all commits need renewing, so each renewal must cost less.
        boolean behind = calls.allowanceMillis() > Limits.LOCK_RENEWAL_MILLIS || permits.isAnyOverloaded();
        int period = (behind ? LONG_PERIOD_MILLIS : Limits.LOCK_RENEWAL_MILLIS) - CHECK_MILLIS;
        for (Owner owner : owners.toList()) {
            if (timers.now() - owner.renewedAt >= period) {
                owner.renewedAt = timers.now();
                Request.Builder renewal = Calls.request(owner.primary, owner.start)
                        .setRenew(RENEW)
                        .setClient(owner.client);
                if (behind) {
                    calls.post(renewal, true);
                } else {
                    follow(owner, renewal);
                }
            }
        }
        return !owners.isEmpty();
    }

    /** A node may hold a request for longer than a renewal lasts, so the next one takes over the search for the leader. */
    private void follow(Owner owner, Request.Builder renewal) {
        Call call = new Call(
                renewal,
                timers.now() + 2 * Limits.LOCK_RENEWAL_MILLIS,
                response -> owner.unanswered = 0,
                failure -> {});
        call.rotation = owner.unanswered++;
        call.doubtsLeader = call.rotation > 0;
        calls.start(call);
    }
}
