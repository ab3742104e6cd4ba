package io.lhstore.core.control;

import io.lhstore.core.runtime.SteadyClock;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Time as most live nodes report it, by which keys expire and holds end. No single clock moves it ahead. */
final class ClusterClock {
    private static final long READING_MILLIS = 50;

    private record Heard(long wallMillis, long at) {}

    private final Layout layout;
    private final long downMillis;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private final Heard unheard;
    private final SteadyClock steady;

    private long wall;
    private long readAt;

    ClusterClock(Layout layout, Settings settings, long now) {
        this.layout = layout;
        downMillis = settings.get(Setting.DOWN_MILLIS);
        unheard = new Heard(0, now);
        steady = new SteadyClock(now);
        readAt = now;
    }

    void hear(Report report, long now) {
        heard.put(report.getMember().getId(), new Heard(report.getWallMillis(), now));
    }

    void advance(long now) {
        if (now - readAt >= READING_MILLIS) {
            wall = median(now);
            readAt = now;
        }
        steady.advance(now, wall);
    }

    /** The latest time of day that most live nodes have reached, or 0 if too few have said. */
    long wallMillis() {
        return wall;
    }

    /** From any origin. It never steps, and runs as fast as the slower of this node's clock and most nodes'. */
    long steadyMillis() {
        return steady.millis();
    }

    private long median(long now) {
        List<Heard> members = layout.members().stream()
                .filter(member -> member.getState() != Member.State.REMOVED)
                .map(member -> heard.getOrDefault(member.getId(), unheard))
                .toList();
        long[] live = members.stream()
                .filter(one -> now - one.at < downMillis)
                .mapToLong(Heard::wallMillis)
                .sorted()
                .toArray();
        return live.length == 0 || live.length < Math.min(2, members.size()) ? 0 : live[(live.length - 1) / 2];
    }
}
