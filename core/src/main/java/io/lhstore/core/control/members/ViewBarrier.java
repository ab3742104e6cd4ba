package io.lhstore.core.control.members;

import io.lhstore.core.relay.VersionAges;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import java.util.List;

/**
 * The oldest table under which any node still forwards. A few late nodes are not waited for: each has by then seen
 * from its peers that it is {@linkplain io.lhstore.core.relay.TableLag late}, and forwards no more.
 */
public final class ViewBarrier {
    /** If more than one in so many are late, it is the cluster that is slow, and more changes would not help it. */
    private static final int NODES_PER_LATE_ONE = 10;

    private final VersionAges ages = new VersionAges();
    private final long lateMillis;
    private long version;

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
        int excused = views.length / NODES_PER_LATE_ONE;
        version = views.length == 0 ? Long.MAX_VALUE : Math.clamp(due, views[0], views[excused]);
    }

    public long version() {
        return version;
    }
}
