package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import io.lhstore.core.control.Genesis;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Period;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Snapshot;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which cluster this node is in, and under which id: finding that out, keeping to it, and following the table. */
final class Membership {
    private final Member started;
    private final List<String> seeds;
    private final Context context;
    private final Replicas replicas;
    private final Period asking;
    private final Set<Integer> foreignNodes = new HashSet<>();

    /** The groups that the table had here when the disk was found empty, until they are proven here or gone. */
    private final List<Integer> unfilled = new ArrayList<>();

    /** One of the seeds has answered from this node's own cluster. */
    private boolean welcomed;

    /** After {@code init}, the other members are told this many more times. */
    private int announcements;

    Membership(Member started, List<String> seeds, Context context, Replicas replicas) {
        this.started = started;
        this.seeds = seeds.stream()
                .filter(seed -> !seed.equals(started.getAddress()))
                .distinct()
                .toList();
        this.context = context;
        this.replicas = replicas;
        asking = context.every(Setting.REPORT_MILLIS);
    }

    /** As it was started, with its id if it has one. */
    Member self() {
        return started.toBuilder().setId(context.self()).build();
    }

    boolean isMember() {
        return context.self() != 0;
    }

    /** Whether the disk was empty at this start, and may still lack something that an earlier one held. */
    boolean isRefilling() {
        return !unfilled.isEmpty();
    }

    List<String> seeds() {
        return seeds;
    }

    void tick() {
        if (!asking.isDue()) {
            return;
        }
        unfilled.removeIf(group -> !isPlacedHere(context.layout.placement(group)) || isProven(group));
        if (!(isMember() && welcomed) && !seeds.isEmpty()) {
            context.outbox.send(
                    seeds.get(context.random.nextInt(seeds.size())),
                    PeerMessage.newBuilder().setJoin(self()).build());
        }
        if (announcements > 0) {
            announcements--;
            context.layout.members().stream()
                    .filter(member -> member.getId() != context.self() && context.peers.heardAt(member.getId()) == 0)
                    .forEach(member -> welcome(member.getAddress(), 0));
        }
    }

    /** A member that came back with an empty disk may know of no node that is still in the cluster. */
    void inviteSilentMember() {
        List<Member> silent = context.layout.members().stream()
                .filter(member -> member.getState() == Member.State.DOWN)
                .toList();
        if (!silent.isEmpty()) {
            context.outbox.send(
                    silent.get(context.random.nextInt(silent.size())).getAddress(),
                    PeerMessage.newBuilder().setJoin(self()).build());
        }
    }

    /** A node with no cluster asks whoever has called it. */
    void onInvitation(Member inviter) {
        if (inviter.getId() != 0) {
            context.outbox.send(
                    inviter.getAddress(),
                    PeerMessage.newBuilder().setJoin(self()).build());
        }
    }

    /** @throws IllegalArgumentException with a message for the operator */
    void init(AdminRequest.Init init) {
        if (isMember()) {
            if (init.getParameters().getCluster() != context.layout.parameters().getCluster()) {
                throw new IllegalArgumentException("this node is already in a cluster");
            }
            return;
        }
        Table table = Genesis.table(init);
        Member listed = listed(table.getMembersList(), started.getAddress());
        if (listed == null || listed.getId() != 1) {
            throw new IllegalArgumentException("init must go to the first member, by its advertised address");
        }
        enter(table);
        welcomed = true;
        announcements = 25;
        asking.makeDue();
    }

    /** Returns false if the node that asks has no id yet, and needs one from the control group. */
    boolean answerJoin(Member joiner) {
        boolean listed = listed(context.layout.members(), joiner.getAddress()) != null;
        if (joiner.getId() != 0) {
            welcome(joiner.getAddress(), context.layout.version());
        } else if (listed) {
            welcome(joiner.getAddress(), 0);
        }
        return listed || joiner.getId() != 0;
    }

    void onWelcome(int from, Table table) {
        if (!isMember()) {
            if (table.getSince() == 0 && listed(table.getMembersList(), started.getAddress()) != null) {
                enter(table);
                welcomed = true;
            }
        } else if (table.getParameters().getCluster()
                == context.layout.parameters().getCluster()) {
            welcomed = true;
        } else if (!welcomed && foreignNodes.add(from) && foreignNodes.size() > seeds.size() / 2) {
            throw new MisconfiguredException("the data folder belongs to another cluster than the nodes at "
                    + String.join(",", seeds) + ": join its own cluster, or use an empty folder");
        }
    }

    /** Takes a newer table, from the control group or from this node's own log. */
    void follow(Table table) {
        if (!context.layout.apply(table)) {
            return;
        }
        context.log.append(LogRecord.newBuilder().setTable(table).build());
        if (!isMember()) {
            Member listed = listed(context.layout.members(), started.getAddress());
            if (listed == null) {
                throw new MisconfiguredException("the data folder is not that of the node at " + started.getAddress()
                        + ", or that node was removed: advertise its old address, or use an empty folder");
            }
            context.identify(listed.getId());
        }
        Member self = context.layout.member(context.self());
        if (self == null || self.getState() == Member.State.REMOVED) {
            throw new MisconfiguredException(
                    "node " + context.self() + " was removed from its cluster: use an empty data folder to rejoin");
        }
        context.raiseSafePoint(context.layout.safePoint());
    }

    /**
     * Joins with an empty disk. A group that has never reported starts here as {@code init} made it. If it has in
     * fact moved on, this replica is no different from an old copy, which the restart rule allows for.
     */
    private void enter(Table table) {
        follow(table);
        table.getPlacementsList().stream()
                .filter(this::isPlacedHere)
                .forEach(placement -> unfilled.add(placement.getGroup()));
        for (int group = Groups.ORACLE; group < table.getParameters().getInitialBuckets(); group++) {
            Placement placement = context.layout.placement(group);
            ByteString state = initialState(group, table);
            if (placement != null
                    && state != null
                    && placement.getConfigIndex() == 0
                    && placement.getReplicasList().contains(context.self())) {
                LogPoint.Builder origin = LogPoint.newBuilder()
                        .setIndex(1)
                        .setConfigurationIndex(1)
                        .setConfiguration(Configuration.newBuilder().addAllVoters(placement.getReplicasList()));
                replicas.obtain(group)
                        .install(Snapshot.newBuilder()
                                .setPoint(origin)
                                .setState(state)
                                .build());
                if (placement.getReplicas(0) == context.self()) {
                    replicas.obtain(group).raft().campaignSoon();
                }
            }
        }
    }

    private boolean isProven(int group) {
        Replica replica = replicas.find(group);
        return replica != null && replica.raft().isProven();
    }

    private boolean isPlacedHere(@Nullable Placement placement) {
        return placement != null && Layout.names(placement, context.self());
    }

    private static @Nullable ByteString initialState(int group, Table table) {
        return switch (group) {
            case Groups.CONTROL -> table.getVersion() == 1 ? table.toByteString() : null;
            case Groups.ORACLE -> ByteString.EMPTY;
            default ->
                BucketState.newBuilder()
                        .setLevel(Lh.bucketLevel(group, table.getParameters().getInitialBuckets()))
                        .build()
                        .toByteString();
        };
    }

    private void welcome(String address, long since) {
        context.outbox.send(
                address,
                PeerMessage.newBuilder().setWelcome(context.layout.since(since)).build());
    }

    private static @Nullable Member listed(Collection<Member> members, String address) {
        return members.stream()
                .filter(member -> member.getAddress().equals(address) && member.getState() != Member.State.REMOVED)
                .findFirst()
                .orElse(null);
    }
}
