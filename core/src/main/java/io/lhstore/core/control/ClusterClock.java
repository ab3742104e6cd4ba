package io.lhstore.core.control;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.core.time.SteadyClock;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Time as most live machines report it, by which keys expire and holds end. No single clock moves it ahead. */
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
    private boolean lacksWitness;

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

    /** The latest time of day that most live machines have reached, or 0 if too few have said. */
    long wallMillis() {
        return wall;
    }

    /** Whether the time stands still because too few machines are live. */
    boolean lacksWitness() {
        return lacksWitness;
    }

    /** From any origin. It never steps, and runs as fast as the slower of this node's clock and most nodes'. */
    long steadyMillis() {
        return steady.millis();
    }

    /** The nodes of one machine share its clock, so they have one vote. */
    private long median(long now) {
        List<Member> members = layout.members().stream()
                .filter(member -> member.getState() != Member.State.REMOVED)
                .toList();
        Map<String, List<Long>> live = new HashMap<>();
        for (Member member : members) {
            Heard last = heard.getOrDefault(member.getId(), unheard);
            if (now - last.at < downMillis) {
                live.computeIfAbsent(member.getMachine(), _ -> new ArrayList<>())
                        .add(last.wallMillis);
            }
        }
        long machines = members.stream().map(Member::getMachine).distinct().count();
        int liveNodes = live.values().stream().mapToInt(List::size).sum();
        lacksWitness = live.size() < Math.min(2, machines) || liveNodes < Math.min(2, members.size());
        return live.isEmpty() || lacksWitness
                ? 0
                : lowerMiddle(
                        live.values().stream().map(ClusterClock::lowerMiddle).toList());
    }

    private static long lowerMiddle(List<Long> times) {
        return times.stream().sorted().toList().get((times.size() - 1) / 2);
    }
}
