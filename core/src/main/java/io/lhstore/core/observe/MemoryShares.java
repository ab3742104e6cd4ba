package io.lhstore.core.observe;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;

/** Divides the memory for notifications among buckets. Followers hold as much as leaders do, so the replica with the most buckets decides. */
final class MemoryShares {
    private final Layout layout;
    private final long memoryBytes;

    /** Keeps a bucket's state quick to save, send and list. */
    private final long mostPerBucket;

    private long storageNodes = 1;
    private long membersVersion;

    MemoryShares(Layout layout, Settings settings) {
        this.layout = layout;
        memoryBytes = settings.get(Setting.NOTIFICATION_BYTES);
        mostPerBucket = Math.min(4 * settings.get(Setting.BATCH_BYTES), Limits.VALUE_BYTES / 2);
    }

    /** @param led how many buckets this node leads, which may be fewer than its share */
    long bytesFor(int bucket, int led) {
        if (membersVersion != layout.version()) {
            membersVersion = layout.version();
            storageNodes = layout.members().stream()
                    .filter(member -> member.getRole() == Member.Role.ANY && member.getState() != Member.State.REMOVED)
                    .count();
        }
        long held = Math.max(led, Math.ceilDiv(layout.buckets(), Math.max(1, storageNodes)))
                * Math.max(1, layout.replicaCount());
        for (int node : layout.replicas(bucket)) {
            held = Math.max(held, layout.bucketsOn(node));
        }
        return Math.clamp(memoryBytes / Math.max(1, held), 1, mostPerBucket);
    }
}
