package io.lhstore.core.control;

import static io.lhstore.protocol.request.LiveChanges.MOST_REPLICAS;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.core.control.placement.Placer;
import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.control.placement.Ring;
import io.lhstore.core.control.placement.Splitter;
import io.lhstore.core.control.placement.SystemGroups;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** The first table of a cluster. */
public final class Genesis {

    /** For each bucket that a node leads. Zones can leave it as the only mate of several others. */
    private static final double MOST_INHERITED = 1.5;

    private static final String FEWER = ": begin with fewer, or give the nodes more --memory";

    private Genesis() {}

    /**
     * With no initial bucket count, the file starts with enough to spread over the nodes.
     *
     * @throws IllegalArgumentException if the request describes no workable cluster
     */
    public static Table table(AdminRequest.Init init) {
        check(init);
        Roster roster = new Roster(init.getMembersList(), Settings.DEFAULTS);
        List<NodeLoad> storage =
                roster.all().stream().filter(NodeLoad::keepsBuckets).toList();
        Parameters.Builder parameters = init.getParameters().toBuilder();
        int processes = NodeLoad.onePerProcess(storage.stream()).size();
        require(
                processes >= parameters.getReplicas(),
                "%d replicas need as many storage nodes, but init was given %d. It uses only the nodes whose addresses it is given, so name them all"
                        .formatted(parameters.getReplicas(), processes));
        if (parameters.getInitialBuckets() == 0) {
            parameters.setInitialBuckets(Splitter.enoughToSpread(storage.size(), Settings.DEFAULTS));
        }
        long most = roster.mostReplicas() / parameters.getReplicas();
        require(parameters.getInitialBuckets() <= most, "the nodes' memory holds at most " + most + " buckets" + FEWER);
        Table.Builder table = Table.newBuilder()
                .setVersion(1)
                .setBuckets(parameters.getInitialBuckets())
                .setParameters(parameters)
                .setFeatureLevel(Roster.commonLevel(init.getMembersList().stream()))
                .setRestoreMark(Table.RestoreMark.ABSENT)
                .addAllMembers(init.getMembersList());

        List<NodeLoad> system =
                SystemGroups.choose(roster.all(), List.of(roster.get(1)), List.of(), parameters.getReplicas());
        table.addPlacements(placement(Groups.CONTROL, system).setVersion(1));
        Collections.rotate(system, -1);
        table.addPlacements(placement(Groups.ORACLE, system).setVersion(1));

        Layout layout = new Layout();
        layout.apply(table.build());
        Plan plan = new Plan(layout, roster);
        Ring ring = new Ring();
        ring.review(roster.all());
        Placer placer = new Placer(plan, ring, () -> Integer.MAX_VALUE, new Random(parameters.getCluster()));
        // From the back: a bucket too many should not fall to the nodes that lead the control group and the oracle.
        List<NodeLoad> leaders = storage.reversed();
        if (parameters.getReplicas() > 2) {
            placeOnMates(plan, placer, leaders, table.getBuckets());
        }
        for (int bucket = 0; bucket < table.getBuckets(); bucket++) {
            Placement begun = plan.find(bucket);
            List<NodeLoad> kept = begun != null ? plan.hosts(begun) : List.of(leaders.get(bucket % leaders.size()));
            Placement.Builder placement = placement(bucket, placer.complete(kept, host -> true))
                    .setLevel(Lh.bucketLevel(bucket, table.getBuckets()));
            plan.put(placement);
            // Zones and unequal nodes give some more than their share.
            for (NodeLoad host : roster.get(placement.getReplicasList())) {
                if (host.buckets.size() > host.mostReplicas()) {
                    throw new IllegalArgumentException(
                            "the memory of " + host.process + " can't hold its share of the buckets" + FEWER);
                }
            }
            table.addPlacements(placement.setVersion(1));
        }
        return table.build();
    }

    /** Each leader's mates take turns. All get theirs before any third replica is placed, so that those can even out the load. */
    private static void placeOnMates(Plan plan, Placer placer, List<NodeLoad> leaders, int buckets) {
        List<List<NodeLoad>> mates = leaders.stream().map(placer::mates).toList();
        for (int bucket = 0; bucket < buckets; bucket++) {
            int round = bucket / leaders.size();
            List<NodeLoad> free = mates.get(bucket % leaders.size()).stream()
                    .filter(mate -> mate.buckets.size() - mate.leaders < MOST_INHERITED * (round + 1))
                    .toList();
            if (!free.isEmpty()) {
                List<NodeLoad> pair = List.of(leaders.get(bucket % leaders.size()), free.get(round % free.size()));
                plan.put(placement(bucket, pair).setLevel(Lh.bucketLevel(bucket, buckets)));
            }
        }
    }

    private static Placement.Builder placement(int group, List<NodeLoad> hosts) {
        return Placement.newBuilder().setGroup(group).addAllReplicas(NodeLoad.ids(hosts));
    }

    private static void check(AdminRequest.Init init) {
        Parameters parameters = init.getParameters();
        require(
                parameters.getReplicas() >= 1 && parameters.getReplicas() <= MOST_REPLICAS,
                "the number of replicas must be from 1 to " + MOST_REPLICAS);
        require(parameters.getBucketBytes() > 0, "the bucket size must be positive");
        require(
                parameters.getInitialBuckets() >= 0 && parameters.getInitialBuckets() <= Splitter.MOST_BUCKETS,
                "a file has at most " + Splitter.MOST_BUCKETS + " buckets");
        require(parameters.getRetentionMillis() >= 0, "the retention time must not be negative");
        require(init.getMembersCount() > 0, "a cluster needs at least one node");
        Set<String> addresses = new HashSet<>();
        for (Member member : init.getMembersList()) {
            require(!member.getAddress().isEmpty(), "every node needs an address");
            require(addresses.add(member.getAddress()), member.getAddress() + " is listed twice");
            require(member.getId() == addresses.size(), "nodes must be numbered from 1, in order");
            require(member.getState() == Member.State.UP, "every node must start as up");
        }
        require(
                init.getMembers(0).getRole() != Member.Role.RELAY,
                "the first node hosts the control group, so it cannot be a relay");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
