package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.ReadRelays;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which node to ask. Owns the image, the placement table and the leaders. All of it may be stale. */
public final class Router {
    /** Every so many failures, a call ignores the remembered leader, in case two nodes point at each other. */
    private static final int DOUBT_LEADER_EVERY = 4;

    /** Every so many failures, a call for timestamps asks another node, in case the relays can't reach the oracle. */
    private static final int SKIP_RELAYS_EVERY = 3;

    public final KnownCluster cluster;
    private final Peers peers;
    private final Options options;
    private final Tally tally;
    /** Spreads clients over the nodes where any would do. */
    private final int spread;

    /** The same for the clients of one link agent, which then sends one request for timestamps, and not one to each relay. */
    private final int firstRelay;

    private final SplittableRandom searches;

    /**
     * The nodes that were out of reach, and have since neither been named as a leader nor said that they are at ease.
     * They are busy catching up, so another is the better guess.
     */
    private final BitSet returning = new BitSet();

    private final Layout layout = new Layout();
    private final ReadRelays readRelays = new ReadRelays(layout);
    private int image = 1;
    private int recordedLevel;
    /** In which the table was last fetched. A recovery may give out ids again. */
    private long tableGeneration;

    private boolean frozen;
    private int[] leaders = new int[0];
    private @Nullable Peer[] byId = new Peer[0];
    private List<Integer> relays = List.of();
    private List<Integer> standIns = List.of();
    private boolean sparesOracle;
    private List<Peer> everyone = List.of();
    private long everyoneVersion = -1;
    private @Nullable Peer lastHeard;

    public Router(KnownCluster cluster, Peers peers, Options options, Tally tally, int spread, boolean linked) {
        this.cluster = cluster;
        this.peers = peers;
        this.options = options;
        this.tally = tally;
        this.spread = spread;
        firstRelay = linked ? options.client().machine().hashCode() & 0xFFFFF : spread;
        searches = new SplittableRandom(spread);
        this.frozen = options.frozenImage() && !options.hints();
    }

    boolean lacksTable() {
        return layout.version() == 0;
    }

    public List<String> knownAddresses() {
        return everyone().stream()
                .filter(peer -> !peer.down)
                .map(peer -> peer.address)
                .toList();
    }

    public int image() {
        return image;
    }

    /** The highest feature level that any node has given for the cluster. */
    public int recordedLevel() {
        return recordedLevel;
    }

    public Layout layout() {
        return layout;
    }

    /** How many nodes the table has, but for relays. */
    int storageNodes() {
        return standIns.size();
    }

    long tableVersion() {
        return layout.version();
    }

    /** Also writes the bucket into a keyed request. The result is suspect only if every choice is. */
    Peer choose(Call call) {
        if (call.addressee != null) {
            return call.addresseeId == 0 ? call.addressee : wayTo(call.addressee, call);
        }
        if (call.informant != null && !call.informant.suspect) {
            return call.informant;
        }
        Peer peer;
        if (call.isKeyed()
                || (call.request.hasCoordinate() && !call.request.getKey().isEmpty())) {
            int bucket = Lh.address(Keys.hash(call.request.getKey()), image);
            call.request.setBucket(bucket);
            Peer relay = call.relays == 0
                    ? null
                    : member(readRelays.pick(call.request.getKey(), call.relays, spread, this::isUsable));
            if (relay != null) {
                return relay;
            }
            peer = call.doubtsLeader
                    ? firstUsable(layout.replicas(bucket), call.rotation)
                    : inGroup(bucket, call.rotation);
        } else if (call.request.hasTimestamps()) {
            Peer relay = sparesOracle ? relay(call.rotation) : null;
            peer = relay != null ? relay : inGroup(Groups.ORACLE, call.rotation);
        } else {
            peer = call.rotation == 0 && lastHeard != null && peers.usable(lastHeard) ? lastHeard : null;
        }
        return peer != null ? orForwarder(peer, call) : anyNode(spread + call.rotation, null);
    }

    /** Each client has one forwarder, so it needs one handshake. One that is deferred itself has yet to earn suspicion. */
    private Peer orForwarder(Peer wanted, Call call) {
        if (!peers.isDeferred(wanted) || call.rotation > 0 || !call.detail.isEmpty() || standIns.isEmpty()) {
            return wanted;
        }
        Peer forwarder = member(standIns.get(spread % standIns.size()));
        return forwarder != null
                        && !forwarder.down
                        && !forwarder.impaired
                        && (!forwarder.suspect || peers.isDeferred(forwarder))
                ? forwarder
                : wanted;
    }

    /**
     * A cluster has relays because the oracle can't bear all its clients. If those of a late relay turned to it, it would
     * be late for every relay, and stay so. Any node can stand in, and each client picks its own.
     */
    private @Nullable Peer relay(int rotation) {
        boolean skips = rotation % SKIP_RELAYS_EVERY == SKIP_RELAYS_EVERY - 1;
        Peer relay = skips ? null : fitToRelay(relays, firstRelay + rotation);
        return relay != null ? relay : fitToRelay(standIns, spread + (skips ? rotation / SKIP_RELAYS_EVERY : rotation));
    }

    private @Nullable Peer fitToRelay(List<Integer> ids, int from) {
        Peer peer = firstUsable(ids, from);
        return peer == null || peer.impaired || peers.isShunned(peer) ? null : peer;
    }

    /** A node that the table calls up has work to give, though this client may not reach it. */
    private Peer wayTo(Peer addressee, Call call) {
        boolean direct = addressee.down || (peers.usable(addressee) && call.rotation == 0);
        Peer peer = direct ? addressee : wayRound(addressee);
        call.request.getTakeWorkBuilder().setNode(peer == addressee ? 0 : call.addresseeId);
        return peer;
    }

    /** Whole zones may be cut off from it, so a way that works is kept, and the search for one does not go in order. */
    private Peer wayRound(Peer addressee) {
        Peer known = addressee.wayRound;
        return known != null && peers.usable(known)
                ? known
                : anyNode(searches.nextInt(everyone().size()), addressee);
    }

    /** Of the keys' leaders, and perhaps their other replicas, the one of the highest rank above 0. A leader wins a tie. */
    @Nullable
    Peer highest(Collection<ByteString> keys, boolean orFollower, ToIntFunction<Peer> rank) {
        if (lacksTable()) {
            Peer any = lastHeard != null ? lastHeard : anyNode(spread, null);
            return !keys.isEmpty() && rank.applyAsInt(any) > 0 ? any : null;
        }
        Peer best = null;
        int bestScore = 1;
        for (ByteString key : keys) {
            int bucket = Lh.address(Keys.hash(key), image);
            List<Integer> replicas = layout.replicas(bucket);
            for (int i = 0; i < replicas.size(); i++) {
                Peer peer = member(replicas.get(i));
                boolean leads = leader(bucket) == 0 ? i == 0 : leader(bucket) == replicas.get(i);
                int score = peer != null && (leads || orFollower) ? 2 * rank.applyAsInt(peer) + (leads ? 1 : 0) : 0;
                if (score > bestScore) {
                    best = peer;
                    bestScore = score;
                }
            }
        }
        return best;
    }

    private @Nullable Peer inGroup(int group, int rotation) {
        Peer leader = rotation % DOUBT_LEADER_EVERY == DOUBT_LEADER_EVERY - 1 ? null : member(leader(group));
        return leader != null && peers.usable(leader) && !(leader.impaired && rotation == 0)
                ? leader
                : firstUsable(layout.replicas(group), rotation);
    }

    /** An impaired node has most likely given its groups to the next in the table, so it comes last. */
    private @Nullable Peer firstUsable(List<Integer> ids, int from) {
        Peer impaired = null;
        for (int i = 0; i < ids.size(); i++) {
            int id = ids.get((from + i) % ids.size());
            Peer peer = member(id);
            if (peer == null) {
                continue;
            }
            if (!peers.usable(peer)) {
                returning.set(id);
            } else if (peer.impaired || (returning.get(id) && from == 0)) {
                impaired = peer;
            } else {
                return peer;
            }
        }
        return impaired;
    }

    /** Any node forwards, and its answer tells of a newer table. */
    private Peer anyNode(int from, @Nullable Peer avoided) {
        List<Peer> everyone = everyone();
        for (int i = 0; i < everyone.size(); i++) {
            Peer peer = everyone.get((from + i) % everyone.size());
            if (peer != avoided && peers.usable(peer)) {
                return peer;
            }
        }
        everyone.forEach(peers::doubtTable);
        return everyone.get(from % everyone.size());
    }

    /** Another engine of the store may know of newer nodes than this one's table has. */
    private List<Peer> everyone() {
        KnownCluster.Nodes nodes = cluster.nodes();
        if (nodes.version() != everyoneVersion) {
            everyoneVersion = nodes.version();
            everyone = Stream.concat(nodes.members().stream(), cluster.seeds().stream())
                    .distinct()
                    .map(peers::at)
                    .toList();
        }
        return everyone;
    }

    /**
     * Whether none of the cluster's nodes answers, and another cluster does at most of their addresses, or at all the
     * seeds if those are names for the cluster as a whole. What has become of a retired node's address says nothing.
     */
    boolean isReplaced() {
        if (everyone().stream().anyMatch(peer -> !peer.suspect && !peer.down)) {
            return false;
        }
        KnownCluster.Nodes nodes = cluster.nodes();
        List<String> seeds = new ArrayList<>(cluster.seeds());
        seeds.removeAll(nodes.retired());
        return foreigners(nodes.members()) > nodes.members().size() / 2
                || (Collections.disjoint(seeds, nodes.members())
                        && !seeds.isEmpty()
                        && foreigners(seeds) == seeds.size());
    }

    private long foreigners(List<String> addresses) {
        return addresses.stream().filter(address -> peers.at(address).foreign).count();
    }

    /** The node that has answered in that one's place, if the table shows it to be another. */
    @Nullable
    Peer impostor(Peer peer, Frame frame) {
        Peer sender = peer.listed && frame.getCluster() == tableGeneration ? member(frame.getFrom()) : null;
        return sender == null || sender.line == peer.line ? null : sender;
    }

    private boolean isUsable(int id) {
        Peer peer = member(id);
        return peer != null && peers.usable(peer);
    }

    private @Nullable Peer member(int id) {
        return id >= 0 && id < byId.length ? byId[id] : null;
    }

    private int leader(int group) {
        int slot = group - Groups.ORACLE;
        return slot < leaders.length ? leaders[slot] : 0;
    }

    private void setLeader(int group, int id) {
        int slot = group - Groups.ORACLE;
        if (slot >= leaders.length) {
            leaders = Arrays.copyOf(leaders, Math.max(slot + 1, leaders.length * 3 / 2));
        }
        leaders[slot] = id;
        returning.clear(id);
    }

    void learn(Peer from, Frame frame) {
        if (frame.getTableVersion() > 0) {
            lastHeard = from;
            if (!frame.getStrained()) {
                returning.clear(frame.getFrom());
            }
            for (int i = 0; i < frame.getSilentCount(); i++) {
                Peer silent = member(frame.getSilent(i));
                if (silent != null) {
                    peers.saidToBeSilent(silent);
                }
            }
            recordedLevel = Math.max(recordedLevel, frame.getClusterLevel());
            hint(frame.getBuckets());
        }
    }

    void learn(Call call, int from, Response response) {
        Response.Route route = response.getRoute();
        tally.forwardsOne += response.getForwards() == 1 ? 1 : 0;
        tally.forwardsTwo += response.getForwards() == 2 ? 1 : 0;
        tally.maxForwards = Math.max(tally.maxForwards, response.getForwards());
        tally.refusedThird += route.getRefusedThird() ? 1 : 0;
        if (call.isKeyed() && response.hasRoute()) {
            setLeader(route.getGroup(), route.getLeader());
            adjust(route.getAdjustedImage());
        } else if (call.isKeyed() && call.relays == 0 && response.getCode() == Response.Code.OK) {
            setLeader(call.request.getBucket(), from);
        } else if (call.request.hasTimestamps() && response.hasRoute()) {
            setLeader(Groups.ORACLE, route.getLeader());
        } else if (call.addressee != null && call.request.getTakeWork().getNode() != 0) {
            call.addressee.wayRound = response.getCode() == Response.Code.OK ? member(from) : null;
        }
    }

    /**
     * A node that is cut off from the others answers pings, and may hold a call for longer than that lasts. So the next
     * call begins at the replica after it, whose answer names the leader.
     */
    void timedOut(Call call) {
        Peer holder = call.peer;
        if (holder == null || !(call.isKeyed() || call.request.hasTimestamps())) {
            return;
        }
        if (call.request.hasTimestamps() && sparesOracle) {
            peers.shun(holder);
        }
        int group = call.isKeyed() ? call.request.getBucket() : Groups.ORACLE;
        List<Integer> replicas = layout.replicas(group);
        for (int i = 0; i < replicas.size(); i++) {
            if (member(replicas.get(i)) == holder && (leader(group) == 0 || leader(group) == replicas.get(i))) {
                setLeader(group, replicas.get((i + 1) % replicas.size()));
                return;
            }
        }
    }

    void learn(Table table) {
        if (!layout.apply(table)) {
            return;
        }
        tableGeneration = cluster.id();
        hint(table.getBuckets());
        if (table.getMembersCount() > 0) {
            indexMembers();
        }
        for (Placement placement : table.getPlacementsList()) {
            int leader = leader(placement.getGroup());
            // Once a move or a hand-over has ended, the table names the leader.
            if (leader != 0 && (placement.getTargetCount() == 0 || !Layout.names(placement, leader))) {
                setLeader(placement.getGroup(), 0);
            }
        }
    }

    private void indexMembers() {
        byId = new Peer[layout.members().stream().mapToInt(Member::getId).max().orElse(0) + 1];
        relays = new ArrayList<>();
        standIns = new ArrayList<>();
        List<String> members = new ArrayList<>();
        List<String> retired = new ArrayList<>();
        for (Member member : layout.members()) {
            Peer peer = peers.at(member.getAddress());
            // In id order, so a node that took over a removed one's address has the last word.
            peer.impaired = member.getImpairment() != Impairment.UNIMPAIRED;
            peer.down = member.getState() == Member.State.DOWN || member.getState() == Member.State.REMOVED;
            peer.listed = member.getState() != Member.State.REMOVED;
            if (!peer.listed) {
                retired.add(member.getAddress());
            } else {
                byId[member.getId()] = peer;
                members.add(member.getAddress());
                (member.getRole() == Member.Role.RELAY ? relays : standIns).add(member.getId());
            }
        }
        sparesOracle = !relays.isEmpty()
                || members.stream().filter(address -> Loops.index(address) == 0).count() > Limits.NODES_WITHOUT_RELAYS;
        cluster.learn(new KnownCluster.Nodes(layout.version(), members, retired));
    }

    private void hint(int buckets) {
        if (options.hints()) {
            adjust(buckets);
            frozen = options.frozenImage();
        }
    }

    private void adjust(int newImage) {
        if (newImage > image && !frozen) {
            image = newImage;
            tally.adjustments++;
        }
    }
}
