package io.lhstore.simulator.cluster;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires.Port;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes on old disks against which the control group may still hold a mark. A copy that has passed unnoticed can be
 * proven everywhere, and yet be caught by that mark at its next start. So its fault is not over until the mark is replaced.
 */
final class OutdatedMarks {
    private final Cluster cluster;
    private final Map<Port, Long> starts = new HashMap<>();

    /** With the last start before the disk was rolled back. */
    private final Map<Host, Long> rolledBack = new LinkedHashMap<>();

    OutdatedMarks(Cluster cluster) {
        this.cluster = cluster;
    }

    Frame hear(Port from, Frame frame) {
        starts.merge(from, frame.getStart(), Math::max);
        return frame;
    }

    void add(Host host) {
        rolledBack.put(host, starts.getOrDefault(host.port(), 0L));
    }

    boolean areGone() {
        return rolledBack.isEmpty();
    }

    void review() {
        rolledBack
                .keySet()
                .removeIf(host -> host.isDestroyed() || cluster.member(host).isEmpty());
        if (!areGone()) {
            cluster.leader(Groups.CONTROL)
                    .ifPresent(leader -> rolledBack.forEach((host, start) -> ask(leader, host, start)));
        }
    }

    private void ask(Host leader, Host host, long start) {
        Request.Builder question = Request.newBuilder();
        question.getFetchTableBuilder()
                .setSince(cluster.layout.version())
                .setPage(0)
                .setConfirmed(true)
                .setMarksOf(cluster.member(host).orElseThrow().getId());
        cluster.probe.ask(leader, question, answer -> {
            List<Footprint> marks = answer.getTable().getMarks().getMarksList();
            if (answer.getCode() == Response.Code.OK
                    && (marks.isEmpty() || marks.getFirst().getStart() > start)) {
                rolledBack.remove(host, start);
            }
        });
    }
}
