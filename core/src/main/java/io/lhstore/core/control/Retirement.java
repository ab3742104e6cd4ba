package io.lhstore.core.control;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An operator's drain and remove, and the reasons to refuse them. */
final class Retirement {
    private final Plan plan;
    private final Roster roster;
    private final long reportMillis;
    private final Map<Integer, Long> removalAskedAt = new HashMap<>();

    Retirement(Plan plan, Roster roster, Settings settings) {
        reportMillis = settings.get(Setting.REPORT_MILLIS);
        this.plan = plan;
        this.roster = roster;
    }

    Response.Builder drain(int id) {
        return answer(retire(id, Member.State.DRAINING));
    }

    /** A node that was stopped a moment ago still counts as live, so the refusal waits until it has been heard again. */
    Response.Builder remove(int id) {
        Host host = roster.find(id);
        if (host != null && host.live && !held(host).isEmpty()) {
            long askedAt = removalAskedAt.computeIfAbsent(id, unused -> plan.now());
            if (host.heardAt <= askedAt + reportMillis) {
                return Response.newBuilder()
                        .setCode(Response.Code.RETRY)
                        .setDetail("node " + id + " may still be alive");
            }
        }
        removalAskedAt.remove(id);
        return answer(retire(id, Member.State.REMOVED));
    }

    private static Response.Builder answer(@Nullable String objection) {
        return objection == null
                ? Response.newBuilder()
                : Response.newBuilder().setCode(Response.Code.INVALID).setDetail(objection);
    }

    /** Returns why the node cannot take that state, or null once it has it. */
    private @Nullable String retire(int id, Member.State state) {
        Host host = roster.find(id);
        if (host == null) {
            return "there is no node " + Integer.toUnsignedString(id);
        }
        if (host.member.getState() == state) {
            return null;
        }
        if (host.removed()) {
            return "node " + id + " has been removed";
        }
        String objection = shortage(host);
        if (objection == null && state == Member.State.REMOVED) {
            objection = needed(host);
        }
        if (objection == null) {
            roster.setState(host, state);
        }
        return objection;
    }

    private @Nullable String shortage(Host leaving) {
        List<Placement> held = held(leaving);
        List<Host> rest = Host.without(roster.all(), leaving).stream()
                .filter(host -> host.live && SystemGroups.mayHost(host))
                .toList();
        long storage = rest.stream().filter(Host::keepsBuckets).count();
        int replicas = plan.parameters().getReplicas();
        if (storage < replicas && held.stream().anyMatch(placement -> Groups.isBucket(placement.getGroup()))) {
            return "without node %d, only %d live storage nodes would be left for %d replicas; add a node first"
                    .formatted(leaving.id, storage, replicas);
        }
        int voters = Math.min(3, plan.get(Groups.CONTROL).getReplicasCount());
        if (rest.size() < voters && !held.isEmpty()) {
            return "without node %d, only %d live nodes would be left for a control group of %d; add a node first"
                    .formatted(leaving.id, rest.size(), voters);
        }
        return null;
    }

    private @Nullable String needed(Host host) {
        List<Placement> held = held(host);
        if (host.live && !held.isEmpty()) {
            return "node %d is alive and holds %d replicas; drain it first, or stop it".formatted(host.id, held.size());
        }
        for (Placement placement : held) {
            if (!Host.majorityLive(roster.get(placement.getReplicasList()))) {
                return "%s has no majority among its nodes %s; start one of them first"
                        .formatted(Groups.name(placement.getGroup()), placement.getReplicasList());
            }
        }
        return null;
    }

    private List<Placement> held(Host host) {
        Set<Integer> groups = new TreeSet<>(plan.moves().keySet());
        groups.addAll(host.buckets);
        groups.add(Groups.CONTROL);
        groups.add(Groups.ORACLE);
        return groups.stream()
                .map(plan::get)
                .filter(placement -> Layout.names(placement, host.id))
                .toList();
    }
}
