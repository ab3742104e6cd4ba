package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.World;
import java.util.HashSet;
import java.util.Set;

/**
 * Knows when one client's snapshots must be readable: within the retention time, and beyond it while nothing keeps the
 * client from the oracle. A client that does not report its snapshots has no excuse.
 */
public final class SnapshotPromise {
    private static final long NEVER = Long.MAX_VALUE;

    /** A longer pause, or wait for the oracle, is an excuse. */
    private static final long PROMPT = 300 * MILLI;

    /** A snapshot's first report needs some of the retention time. */
    private static final long LEAST_RETENTION = 5 * PROMPT;

    /** What a failover may take from the retention time. */
    private static final long FORGOTTEN_GAIN = 3000 * MILLI;

    private final World world;
    private final Set<Long> unanswered = new HashSet<>();
    private long retention;
    private long limit;
    private long waitingSince = NEVER;
    private long excusedAt;

    /** It promises nothing until {@link #make}. */
    SnapshotPromise(World world) {
        this.world = world;
    }

    public void make(Scenario scenario) {
        // Most of the clocks may run at five times their speed.
        int haste = scenario.faults().contains(Fault.CLOCK) ? 5 : 1;
        retention = scenario.retentionMillis() * MILLI / haste;
        limit = scenario.settings().get(Setting.SNAPSHOT_LIMIT_MILLIS) * MILLI / haste;
    }

    /** A restore and a recovery end snapshots. */
    public void withdraw() {
        retention = limit = 0;
    }

    void sent(Frame frame) {
        for (Request request : frame.getRequestsList()) {
            if (request.hasTimestamps()) {
                unanswered.add(request.getId());
                waitingSince = Math.min(waitingSince, world.now());
            }
        }
    }

    void received(Frame frame) {
        for (Response response : frame.getResponsesList()) {
            if (response.getCode() == Response.Code.OK && unanswered.contains(response.getId())) {
                waited(waitingSince);
                waitingSince = NEVER;
                unanswered.clear();
            }
        }
    }

    /** The client has waited since then, for its turn to run or for a timestamp. */
    public void waited(long since) {
        if (world.now() - since > PROMPT) {
            excusedAt = world.now();
        }
    }

    /** Whether a snapshot that was asked for at that time must still be readable. */
    public boolean holdsFor(long askedAt) {
        waited(waitingSince);
        long age = world.now() - askedAt;
        return age < retention - FORGOTTEN_GAIN || (retention >= LEAST_RETENTION && age < limit && excusedAt < askedAt);
    }
}
