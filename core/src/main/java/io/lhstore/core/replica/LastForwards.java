package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Plants;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The requests that come to this node's leaders with no forward left. Each is announced first, and its bucket neither
 * splits nor is handed over until it has been answered.
 */
public final class LastForwards {
    private record Forward(long sender, long id) {}

    private static final class Bucket {
        /** With the time at which the sender gives it up. */
        final Map<Forward, Long> expected = new HashMap<>();

        long closedUntil;
    }

    private final Context context;
    private final Replicas replicas;
    private final Int2ObjectMap<Bucket> buckets = new Int2ObjectOpenHashMap<>();

    LastForwards(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /** Whether a change waits for those that are expected. More of them could keep it waiting for ever. */
    public boolean areClosed(int group) {
        Bucket bucket = buckets.get(group);
        return bucket != null && context.now() < bucket.closedUntil;
    }

    public void expect(int group, long sender, long id, long until) {
        buckets.computeIfAbsent(group, _ -> new Bucket()).expected.put(new Forward(sender, id), until);
    }

    public void answered(int group, long sender, long id) {
        Bucket bucket = buckets.get(group);
        Replica replica = replicas.find(group);
        if (bucket != null
                && bucket.expected.remove(new Forward(sender, id)) != null
                && bucket.expected.isEmpty()
                && areClosed(group)
                && replica != null) {
            replicas.reshaped(replica);
        }
    }

    /** Returns whether the bucket may change now. If not, it accepts no more of them while the caller keeps asking. */
    boolean close(int group) {
        Bucket bucket = buckets.get(group);
        if (bucket == null || bucket.expected.isEmpty() || Plants.isOn("hand-over-ignores-last-forward")) {
            buckets.remove(group);
            return true;
        }
        bucket.closedUntil = context.now() + 2 * context.settings.get(Setting.HEARTBEAT_MILLIS);
        return false;
    }

    void tick() {
        buckets.values().removeIf(bucket -> {
            bucket.expected.values().removeIf(until -> context.now() > until);
            return bucket.expected.isEmpty() && context.now() >= bucket.closedUntil;
        });
    }
}
