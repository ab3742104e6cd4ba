package io.lhstore.client.engine;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which node to ask. Owns the image, the placement table and the leaders. All of it may be stale. */
final class Router {
    /** Every so many failures, a call ignores the remembered leader, in case two nodes point at each other. */
    private static final int DOUBT_LEADER_EVERY = 4;

    private final Peers peers;
    private final Options options;
    private final Tally tally;
    private final List<String> seeds;
    /** Spreads clients over the nodes where any would do. */
    private final int spread;

    private final Layout layout = new Layout();
    private int image = 1;
    private int featureLevel = 1;
    private boolean frozen;
    private int[] leaders = new int[0];
    private @Nullable Peer[] byId = new Peer[0];
    private List<Integer> relays = List.of();
    private List<Peer> everyone;
    private @Nullable Peer lastHeard;

    Router(List<String> seeds, Peers peers, Options options, Tally tally, int spread) {
        this.seeds = List.copyOf(seeds);
        this.peers = peers;
        this.options = options;
        this.tally = tally;
        this.spread = spread;
        this.frozen = options.frozenImage() && !options.hints();
        this.everyone = seeds.stream().map(peers::at).toList();
    }

    List<String> knownAddresses() {
        return layout.members().stream()
                .filter(member -> member.getState() == Member.State.UP)
                .map(Member::getAddress)
                .toList();
    }

    int image() {
        return image;
    }

    int featureLevel() {
        return featureLevel;
    }

    long tableVersion() {
        return layout.version();
    }

    /** Also writes the bucket into a keyed request. The result is suspect only if every choice is. */
    Peer choose(Call call) {
        if (call.addressee != null) {
            return call.addressee;
        }
        Peer peer;
        if (call.isKeyed()) {
            int bucket = Lh.address(Keys.hash(call.request.getKey()), image);
            call.request.setBucket(bucket);
            peer = inGroup(bucket, call.rotation);
        } else if (call.request.hasTimestamps()) {
            Peer relay = firstUsable(relays, spread + call.rotation);
            peer = relay != null ? relay : inGroup(Groups.ORACLE, call.rotation);
        } else {
            peer = call.rotation == 0 && lastHeard != null && peers.usable(lastHeard) ? lastHeard : null;
        }
        return peer != null ? peer : anyNode(spread + call.rotation);
    }

    private @Nullable Peer inGroup(int group, int rotation) {
        Peer leader = rotation % DOUBT_LEADER_EVERY == DOUBT_LEADER_EVERY - 1 ? null : member(leader(group));
        return leader != null && peers.usable(leader) ? leader : firstUsable(layout.replicas(group), rotation);
    }

    private @Nullable Peer firstUsable(List<Integer> ids, int from) {
        for (int i = 0; i < ids.size(); i++) {
            Peer peer = member(ids.get((from + i) % ids.size()));
            if (peer != null && peers.usable(peer)) {
                return peer;
            }
        }
        return null;
    }

    /** Any node forwards, and its answer tells of a newer table. */
    private Peer anyNode(int from) {
        for (int i = 0; i < everyone.size(); i++) {
            Peer peer = everyone.get((from + i) % everyone.size());
            if (peers.usable(peer)) {
                return peer;
            }
        }
        return everyone.get(from % everyone.size());
    }

    private @Nullable Peer member(int id) {
        return id < byId.length ? byId[id] : null;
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
    }

    void learn(Peer from, Frame frame) {
        if (frame.getTableVersion() > 0) {
            lastHeard = from;
            featureLevel = Math.max(featureLevel, frame.getClusterLevel());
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
        } else if (call.isKeyed() && response.getCode() == Response.Code.OK) {
            setLeader(call.request.getBucket(), from);
        } else if (call.request.hasTimestamps() && response.hasRoute()) {
            setLeader(Groups.ORACLE, route.getLeader());
        }
    }

    void learn(Table table) {
        if (!layout.apply(table)) {
            return;
        }
        hint(table.getBuckets());
        if (table.getMembersCount() > 0) {
            indexMembers();
        }
        for (Placement placement : table.getPlacementsList()) {
            int leader = leader(placement.getGroup());
            if (leader != 0
                    && !placement.getReplicasList().contains(leader)
                    && !placement.getTargetList().contains(leader)) {
                setLeader(placement.getGroup(), 0);
            }
        }
    }

    private void indexMembers() {
        byId = new Peer[layout.members().stream().mapToInt(Member::getId).max().orElse(0) + 1];
        relays = new ArrayList<>();
        Set<Peer> all = new LinkedHashSet<>();
        for (Member member : layout.members()) {
            Peer peer = peers.at(member.getAddress());
            // In id order, so a node that took over a removed one's address has the last word.
            peer.down = member.getState() == Member.State.DOWN || member.getState() == Member.State.REMOVED;
            if (member.getState() != Member.State.REMOVED) {
                byId[member.getId()] = peer;
                all.add(peer);
                if (member.getRole() == Member.Role.RELAY) {
                    relays.add(member.getId());
                }
            }
        }
        seeds.forEach(seed -> all.add(peers.at(seed)));
        everyone = List.copyOf(all);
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
