package io.lhstore.client.engine.calls;

import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.RequestOrBuilder;
import io.lhstore.protocol.wire.Response;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The snapshots and transactions that were open when this client learned of a recovery. Nodes that were given up may
 * have issued their timestamps and taken their locks, and no survivor can tell. So nothing more is sent for them.
 */
public final class Voided {
    static final Response ANSWER = Response.newBuilder()
            .setCode(Response.Code.TOO_OLD)
            .setDetail("too old: it began before a recovery of the cluster")
            .build();

    /** A timestamp that is neither open nor used for this long may be asked for anew, and is then the nodes' to judge. */
    private static final int FORGET_MILLIS = 5000;

    private final Timers.Chore forgetting;
    private final Set<Long> starts = new HashSet<>();
    private final Set<Long> used = new HashSet<>();
    private Supplier<Collection<Long>> open = List::of;

    Voided(Timers timers) {
        forgetting = timers.chore(FORGET_MILLIS, this::forget);
    }

    public void watch(Supplier<Collection<Long>> openStarts) {
        open = openStarts;
    }

    /** Voids all that is open, and what these requests are part of. */
    void addAll(Collection<Call> pending) {
        used.addAll(open.get());
        pending.forEach(call -> used.add(call.request.getTimestamp()));
        used.remove(0L);
        if (!Plants.isOn("generation-keeps-open-work")) {
            starts.addAll(used);
        }
        forgetting.wake();
    }

    /** The primary may still be asked for an outcome. */
    boolean covers(RequestOrBuilder request) {
        return !starts.isEmpty()
                && !request.hasCheck()
                && (covers(request.getTimestamp())
                        || covers(request.getChanges().getSince()));
    }

    private boolean covers(long timestamp) {
        if (!starts.contains(timestamp)) {
            return false;
        }
        used.add(timestamp);
        return true;
    }

    private boolean forget() {
        used.addAll(open.get());
        starts.retainAll(used);
        used.clear();
        return !starts.isEmpty();
    }
}
