package io.lhstore.core.control;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.control.placement.Splitter;
import io.lhstore.core.control.retention.SafePoint;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.Holdup.Work;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notices background work that is due and stands still, and says why, in words for an operator. */
final class Holdups {
    private record Task(Work work, int node) {}

    /** How far a task has got, by any number that changes when it moves on, and since when. */
    private record Stand(long mark, long since) {}

    private final Plan plan;
    private final Roster roster;
    private final Splitter splitter;
    private final SafePoint safePoint;
    private final Settings settings;
    private Map<Task, Stand> stands = new HashMap<>();
    private Map<Task, Stand> earlier = new HashMap<>();
    private List<Holdup> holdups = new ArrayList<>();
    private long nextReview;

    Holdups(Plan plan, Roster roster, Splitter splitter, SafePoint safePoint, Settings settings) {
        this.plan = plan;
        this.roster = roster;
        this.splitter = splitter;
        this.safePoint = safePoint;
        this.settings = settings;
    }

    List<Holdup> all() {
        return holdups;
    }

    void review(boolean oracleSilent, boolean oracleWaits, boolean expiryLacksWitness) {
        if (plan.now() < nextReview) {
            return;
        }
        nextReview = plan.now() + patienceMillis() / 10;
        earlier = stands;
        stands = new HashMap<>();
        holdups = new ArrayList<>();
        if (safePoint.safe() < safePoint.fence()) {
            watch(Work.CLEAN_UP, 0, -safePoint.fence(), this::whyUnclean);
        } else if (oracleSilent) {
            watch(Work.CLEAN_UP, 0, safePoint.collectable(), () -> "the oracle has no leader");
        } else if (oracleWaits) {
            watch(
                    Work.CLEAN_UP,
                    0,
                    safePoint.collectable(),
                    () -> "the oracle has a new leader, which waits to hear of the open snapshots");
        } else if (safePoint.collectable() > 1) {
            watch(Work.CLEAN_UP, 0, safePoint.collectable(), this::whyNothingExpires);
        }
        if (expiryLacksWitness) {
            watch(Work.EXPIRY, 0, 0, this::whyNoWitness);
        }
        if (splitter.wanted() > plan.image()) {
            watch(Work.SPLITS, 0, plan.image(), this::whyNoSplit);
        } else if (!splitter.full().isEmpty()) {
            watch(
                    Work.SPLITS,
                    0,
                    plan.image(),
                    () -> "the memory of " + name(splitter.full(), _ -> true)
                            + " holds no more buckets: raise the bucket size with `lhstore configure`, or add memory or nodes");
        }
        Map<String, List<NodeLoad>> reprieved = new TreeMap<>();
        for (NodeLoad host : roster.all()) {
            if (!host.removed() && (host.retired() || host.member.getLost())) {
                watchEvacuation(host);
            } else if (host.reprieve != null && !host.buckets.isEmpty()) {
                reprieved.computeIfAbsent(host.reprieve, _ -> new ArrayList<>()).add(host);
            }
        }
        reprieved.forEach((reason, hosts) -> watch(
                Work.REPAIR,
                hosts.getFirst().id,
                0,
                () -> reason + ", so the replicas of " + name(hosts, _ -> true)
                        + " stay. `lhstore node remove` rebuilds a node's replicas at once"));
    }

    private void watch(Work work, int node, long mark, Supplier<String> cause) {
        Task task = new Task(work, node);
        Stand before = earlier.get(task);
        Stand stand = before != null && before.mark == mark ? before : new Stand(mark, plan.now());
        stands.put(task, stand);
        long millis = plan.now() - stand.since;
        if (millis > patienceMillis()) {
            holdups.add(Holdup.newBuilder()
                    .setWork(work)
                    .setCause(cause.get())
                    .setMillis(millis)
                    .build());
        }
    }

    private void watchEvacuation(NodeLoad host) {
        List<Placement> leaving = Stream.concat(
                        plan.moves().keySet().stream(), Stream.of(Groups.CONTROL, Groups.ORACLE))
                .map(plan::get)
                .filter(placement -> Layout.names(placement, host.id))
                .filter(placement -> Groups.isBucket(placement.getGroup()) || host.retired())
                .toList();
        if (!leaving.isEmpty() || !host.buckets.isEmpty()) {
            watch(
                    host.live && host.retired() ? Work.DRAIN : Work.REPAIR,
                    host.id,
                    (long) host.buckets.size() << 32 | leaving.size(),
                    () -> "node " + roster.nodeOf(host) + " still holds replicas, because "
                            + whyNoMove(leaving.isEmpty() ? plan.get(host.buckets.getInt(0)) : leaving.getFirst()));
        }
    }

    private String whyUnclean() {
        for (int bucket = safePoint.nextUnclean(0);
                bucket < plan.extent();
                bucket = safePoint.nextUnclean(bucket + 1)) {
            Placement placement = plan.find(bucket);
            if (placement != null) {
                return hasMajority(placement)
                        ? Groups.name(bucket) + " has no leader, or an old lock that `lhstore locks` shows"
                        : noMajority(placement);
            }
        }
        return "a bucket is splitting";
    }

    private String whyNothingExpires() {
        return "the snapshot at timestamp " + safePoint.collectable()
                + " is still open or held: `lhstore top` shows by whom";
    }

    private String whyNoWitness() {
        return "only one machine's clock is live, so no key expires and no hold ends. Start or remove "
                + name(roster.all(), host -> !host.live && !host.removed());
    }

    private String whyNoSplit() {
        Placement parent = plan.get(Lh.parent(plan.image()));
        return Objects.requireNonNullElse(obstacle(parent), Groups.name(parent.getGroup()) + " has no leader");
    }

    private String whyNoMove(Placement placement) {
        String obstacle = obstacle(placement);
        if (obstacle != null) {
            return obstacle;
        }
        List<NodeLoad> holders = plan.hosts(placement);
        List<NodeLoad> others = roster.all().stream()
                .filter(host -> host.live && host.keepsBuckets() && !holders.contains(host))
                .toList();
        if (others.isEmpty()) {
            return "no other node can take " + Groups.name(placement.getGroup()) + ": add a node";
        }
        if (others.stream().noneMatch(NodeLoad::takesBuckets)) {
            return "every node that could take " + Groups.name(placement.getGroup())
                    + " is in trouble or has a nearly full disk: free some space or add a node";
        }
        return "the nodes that could take " + Groups.name(placement.getGroup()) + " are busy with other moves";
    }

    /** What keeps the group from any change, if the controller can tell. */
    private @Nullable String obstacle(Placement placement) {
        if (!hasMajority(placement)) {
            return noMajority(placement);
        }
        if (placement.getTargetCount() > 0) {
            return Groups.name(placement.getGroup()) + " is still moving to "
                    + name(plan.hosts(placement), host -> true);
        }
        if (placement.getVersion() > roster.barrier.version()) {
            return "the newest placements have not reached "
                    + name(roster.all(), host -> host.live && host.oldestView < placement.getVersion());
        }
        return null;
    }

    private boolean hasMajority(Placement placement) {
        return NodeLoad.majorityLive(roster.get(placement.getReplicasList()));
    }

    private String noMajority(Placement placement) {
        return Groups.name(placement.getGroup()) + " has no majority without "
                + name(roster.get(placement.getReplicasList()), host -> !host.live);
    }

    private String name(List<NodeLoad> hosts, Predicate<NodeLoad> test) {
        return roster.name(hosts.stream().filter(test));
    }

    private long patienceMillis() {
        return settings.get(Setting.MOVE_PATIENCE_MILLIS) / 3;
    }
}
