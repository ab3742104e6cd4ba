package io.lhstore.core.control.members;

import io.lhstore.core.relay.VersionAges;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import java.util.List;

/**
 * The oldest table under which any node still forwards. A few late nodes are not waited for: each has by then seen
 * from its peers that it is {@linkplain io.lhstore.core.relay.TableLag late}, and forwards no more. Likewise the oldest
 * table that any has on its disk.
 */
public final class ViewBarrier {
    /** If more than one in so many are late, it is the cluster that is slow, and more changes would not help it. */
    private static final int NODES_PER_LATE_ONE = 10;

    private final VersionAges ages = new VersionAges();
    private final VersionAges agesOnMostDisks = new VersionAges();
    private final long lateMillis;
    private long version;
    private long stored;

    ViewBarrier(Settings settings) {
        lateMillis = VersionAges.lateMillis(settings);
    }

    public void review(List<NodeLoad> hosts, Layout layout, long now) {
        List<NodeLoad> live = hosts.stream().filter(host -> host.live).toList();
        long allowance =
                live.stream().mapToLong(host -> host.allowanceMillis).max().orElse(0);
        ages.note(layout.version(), now);
        long due = ages.asOf(now - 2 * (lateMillis + allowance));
        long[] views = live.stream().mapToLong(host -> host.oldestView).sorted().toArray();
        version = oldest(views, views.length / NODES_PER_LATE_ONE, due);
        long[] disks =
                live.stream().mapToLong(host -> host.storedVersion).sorted().toArray();
        stored = disks.length == 0 ? 0 : oldestStored(disks, now);
    }

    /** A node is late by comparison with most others. Its allowance would let one clogged link hold up every order. */
    private long oldestStored(long[] sorted, long now) {
        int excused = (sorted.length - 1) / 2;
        agesOnMostDisks.note(sorted[excused], now);
        return oldest(sorted, excused, agesOnMostDisks.asOf(now - 2 * lateMillis));
    }

    private static long oldest(long[] sorted, int excused, long due) {
        return sorted.length == 0 ? Long.MAX_VALUE : Math.clamp(due, sorted[0], sorted[excused]);
    }

    /**
     * All live nodes have this version on their disks, but for fewer than half that are late. To wait for those would
     * let one sick node stop all orders, even the one to remove it.
     */
    public long stored() {
        return stored;
    }

    public long version() {
        return version;
    }
}
