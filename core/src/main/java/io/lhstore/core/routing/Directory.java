package io.lhstore.core.routing;

import io.lhstore.core.relay.TableLag;
import io.lhstore.core.relay.Uplinks;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The best that this node knows of which group a request is for, and who leads it. */
public final class Directory {
    private static final long MISS_MILLIS = 30_000;

    /** The last node that got a group's request no nearer to its leader. */
    private record Miss(int node, long at) {}

    public final Uplinks uplinks;
    public final TableLag lag;
    final Links links;
    private final PeerContext context;
    private final Replicas replicas;
    private final boolean paperForwarding;

    /** For the control group and the oracle only: a remembered bucket leader could cost a forward. */
    private final Int2IntMap lastLeaders = new Int2IntOpenHashMap();

    private final Map<Integer, Miss> misses = new HashMap<>();

    public Directory(PeerContext context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        links = new Links(context);
        uplinks = new Uplinks(context, this::isUsable);
        lag = new TableLag(context);
        paperForwarding = context.settings.isOn(Setting.PAPER_FORWARDING);
    }

    /** The node to ask: this one if its own replica leads or is waiting for an election, or 0 if there is none. */
    public int leaderOf(int group) {
        Replica replica = replica(group);
        if (replica == null) {
            Replica installing = replicas.find(group);
            if (installing != null
                    && installing.isInstalling()
                    && installing.raft().leaderId() != 0) {
                return installing.raft().leaderId();
            }
            int last = lastLeaders.get(group);
            return last != 0 && last != missed(group) && isUsable(last)
                    ? last
                    : firstUsable(group, context.layout.replicas(group));
        }
        if (replica.raft().leaderId() != 0) {
            return replica.raft().leaderId();
        }
        // A replica that a move has left behind hears from no leader again.
        Placement placement = context.layout.placement(group);
        return placement != null
                        && !replica.awaitsSuccessor()
                        && placement.getTargetCount() > 0
                        && !placement.getTargetList().contains(context.self())
                ? firstUsable(group, placement.getTargetList())
                : context.self();
    }

    /**
     * As {@link #leaderOf}, for a request that has both its forwards left. If this node's replica hears no leader, or the
     * leader does not hear this node, another replica may be in touch with both.
     */
    int wayTo(int group) {
        int leader = leaderOf(group);
        Replica replica = replica(group);
        if (replica == null || !(leader == context.self() ? replica.isLeaderless() : links.isBroken(leader))) {
            return leader;
        }
        int other = firstUsable(group, replica.raft().configuration().getVotersList());
        return isReachable(other) ? other : leader;
    }

    /** The bucket's replica, if that serves the position here. */
    @Nullable
    Replica leading(int bucket, long position) {
        Replica replica = paperForwarding ? null : replicas.find(bucket);
        return replica != null && replica.service() != null && holds(replica, position) ? replica : null;
    }

    /** The node that a client's request would go to, or 0 if there is more to say. */
    int plainWayTo(int bucket) {
        return paperForwarding || lag.isLate() ? 0 : wayTo(bucket);
    }

    /** The sibling that the table gives a replica of the group, or 0. */
    int siblingIn(int group) {
        if (context.siblings.ids().isEmpty()) {
            return 0;
        }
        for (int node : context.layout.replicas(group)) {
            if (context.siblings.contains(node) && node != missed(group) && isUsable(node)) {
                return node;
            }
        }
        return 0;
    }

    /** Whether the request's group should have its data here, but has neither that nor a leader that this node knows. */
    boolean isMissing(int group, Request request) {
        Placement placement = context.layout.placement(group);
        Replica blank = replicas.find(group);
        return Groups.isBucket(group)
                && placement != null
                && placement.getTargetCount() == 0
                && Layout.names(placement, context.self())
                && (blank == null || blank.raft().leaderId() == 0)
                && replicas.holding(Keys.position(request.getKey())) == null;
    }

    void miss(int group, int node) {
        misses.put(group, new Miss(node, context.now()));
    }

    private int missed(int group) {
        Miss miss = misses.get(group);
        if (miss != null && context.now() - miss.at > MISS_MILLIS) {
            misses.remove(group);
            return 0;
        }
        return miss == null ? 0 : miss.node;
    }

    public void learn(int group, int leader) {
        if (leader == missed(group)) {
            misses.remove(group);
        }
        if (!Groups.isBucket(group) && leader != 0) {
            lastLeaders.put(group, leader);
        }
    }

    /** This node's replica of the group, if it has the data. */
    @Nullable
    Replica replica(int group) {
        Replica replica = replicas.find(group);
        return replica != null && replica.machine() != null ? replica : null;
    }

    int groupOf(Request request) {
        return switch (Operation.of(request).target()) {
            case BUCKET -> bucketOf(request);
            case ORACLE -> Groups.ORACLE;
            case CONTROL -> Groups.CONTROL;
            case NODE -> throw new IllegalArgumentException("not for a group: " + Operation.of(request));
        };
    }

    private int bucketOf(Request request) {
        long position = Keys.position(request.getKey());
        long hash = Long.reverse(position);
        Replica addressed = replicas.find(request.getBucket());
        Machine machine = addressed == null ? null : addressed.machine();
        if (addressed != null && machine != null) {
            int next = Lh.forward(hash, addressed.group(), machine.level());
            boolean byPaper = paperForwarding && !isMoving(context.layout.owner(hash));
            if (next == addressed.group() ? byPaper || addressed.service() != null : byPaper && replica(next) == null) {
                return next;
            }
        }
        return ownerOf(position);
    }

    /** The bucket that has this position, or the nearest ancestor of it that this node knows. */
    int ownerOf(long position) {
        long hash = Long.reverse(position);
        int owner = context.layout.owner(hash);
        Replica named = replica(owner);
        if (named != null && holds(named, position)) {
            return owner;
        }
        // Both are ancestors of the true owner, or the owner itself, so the larger is the nearer.
        Replica holder = replicas.holding(position);
        owner = Math.max(owner, holder == null ? 0 : holder.group());
        // A replica here may have split before the table heard of it, and the child be elsewhere already.
        for (Replica local = replica(owner); local != null && !holds(local, position); local = replica(owner)) {
            Machine split = local.machine();
            owner = Lh.forward(hash, owner, split == null ? 0 : split.level());
        }
        return owner;
    }

    /** Also if it has moved, and some node may not know. */
    private boolean isMoving(int bucket) {
        Placement placement = context.layout.placement(bucket);
        return placement != null
                && (placement.getTargetCount() > 0 || placement.getVersion() > context.peers.oldestView());
    }

    private static boolean holds(Replica replica, long position) {
        Range range = replica.range();
        return range != null && range.contains(position);
    }

    /** Begins after the last miss. That, and what the table says, only order the choices. */
    private int firstUsable(int group, List<Integer> nodes) {
        int missed = missed(group);
        int first = nodes.indexOf(missed) + 1;
        int reachable = 0;
        int fallback = 0;
        for (int i = 0; i < nodes.size(); i++) {
            int node = nodes.get((first + i) % nodes.size());
            if (node != missed && isUsable(node)) {
                return node;
            }
            if (reachable == 0 && isReachable(node)) {
                reachable = node;
            }
            if (node != context.self() && (fallback == 0 || context.random.nextBoolean())) {
                fallback = node;
            }
        }
        return reachable != 0 ? reachable : fallback;
    }

    /** Whether the bucket seems unable to serve, as far as this node can tell. */
    boolean lacksMajority(int bucket) {
        Replica replica = replica(bucket);
        if (replica != null) {
            return replica.isLeaderless();
        }
        List<Integer> nodes = context.layout.replicas(bucket);
        return 2 * nodes.stream().filter(this::isUsable).count() <= nodes.size();
    }

    boolean isUsable(int node) {
        Member member = context.layout.member(node);
        return member != null && member.getState() != Member.State.DOWN && isReachable(node);
    }

    /** The table calls a node down if the control group does not hear it, which says nothing of this node's link. */
    private boolean isReachable(int node) {
        Member member = context.layout.member(node);
        return node != context.self()
                && member != null
                && member.getState() != Member.State.REMOVED
                && !context.peers.isSuspect(node, context.now())
                && !links.isBroken(node);
    }
}
