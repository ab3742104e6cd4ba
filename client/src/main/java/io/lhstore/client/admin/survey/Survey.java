package io.lhstore.client.admin.survey;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A placement table, and what its members said about themselves at about the same time. */
public record Survey(Layout layout, Request.Inspect asked, Cluster.Answers answers) {
    /** Without the removed ones. */
    public static List<Member> members(Layout layout) {
        return layout.members().stream()
                .filter(member -> member.getState() != Member.State.REMOVED)
                .toList();
    }

    /** The oracle, the control group and the buckets, also those beyond the image. */
    public static List<Placement> placements(Layout layout) {
        return IntStream.range(Groups.ORACLE, layout.bucketLimit())
                .mapToObj(layout::placement)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Null unless this very member answered: another cluster's node, or an empty one, may be at its address. */
    public @Nullable NodeInfo info(int id) {
        Member member = layout.member(id);
        NodeInfo info = member == null ? null : answers.infos().get(member.getAddress());
        boolean same = info != null
                && info.getCluster() == layout.parameters().getCluster()
                && info.getMember().getId() == id;
        return same ? info : null;
    }

    /** Those that did not answer, although the control group has a leader, which has not called them down. */
    public List<Member> late() {
        boolean controlled =
                infos().stream().anyMatch(info -> info.getLeadsList().contains(Groups.CONTROL));
        return members(layout).stream()
                .filter(member -> controlled
                        && member.getState() == Member.State.UP
                        && answers.failures().containsKey(member.getAddress()))
                .toList();
    }

    /** The Unix time by most nodes. */
    public long nowMillis() {
        return nowMillis(infos());
    }

    static long nowMillis(List<NodeInfo> infos) {
        long[] times = infos.stream()
                .mapToLong(NodeInfo::getMillis)
                .filter(millis -> millis != 0)
                .sorted()
                .toArray();
        return times.length == 0 ? System.currentTimeMillis() : times[times.length / 2];
    }

    public List<NodeInfo> infos() {
        return members(layout).stream()
                .map(member -> info(member.getId()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** The members that answered with a table older than that, without those that the control group doesn't hear. */
    public List<Member> behind(long version) {
        return members(layout).stream()
                .filter(member -> member.getState() != Member.State.DOWN && !member.getSilent())
                .filter(member -> {
                    NodeInfo info = info(member.getId());
                    return info != null && info.getTableVersion() < version;
                })
                .toList();
    }
}
