package io.lhstore.client.admin;

import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.backup.BackupStatus;
import io.lhstore.client.feed.FeedHealth;
import io.lhstore.client.standby.StandbyStatus;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, as its nodes report it.
 *
 * @param healthy every node is up with a disk that takes writes, and every group has a leader and all its replicas, proven,
 *     and no observer is behind
 * @param replicas the number that each bucket should have
 * @param resizing buckets that have another number so far
 * @param underReplicated groups with a replica that is missing, silent, unproven or catching up
 * @param leaderless groups that serve nothing just now
 * @param moving groups on their way to other nodes
 * @param benched groups that have benched the replicas which are away: the others may restart, and all of them are needed
 * @param exposed groups that a restart just now could leave waiting for a node that is down. A bench ends that within seconds
 * @param mayFail how many more nodes, whichever they are, may fail with every group still serving
 * @param zonesMayFail the same for whole zones
 * @param oracleLeader a node id, or 0
 * @param controlLeader a node id, or 0
 * @param tables the names of all but the default one
 * @param sweeps those that run, expiry rules included
 * @param standby null unless the cluster is one
 * @param backup null unless a continuous backup runs
 * @param problems what is wrong and what to do, in plain words
 * @param holdups the background work that stands still (clean-up, splits, repair, a drain), each with its cause
 * @param warnings what will become a problem unless somebody acts: certificates that expire within 30 days, hot rows, and feeds that are far behind
 * @param maintenanceMillis for about how much longer repair and balancing are put off, or 0
 * @param settings those that go before each node's own, by name
 * @param featureLevel what the nodes may use: it rises by itself once all of them support more
 * @param counters the sums over the nodes that are up, since each one started
 */
public record Status(
        boolean healthy,
        int buckets,
        int level,
        int splitPointer,
        int replicas,
        int resizing,
        long locks,
        int underReplicated,
        int leaderless,
        int moving,
        int benched,
        int exposed,
        int mayFail,
        int zonesMayFail,
        long safePoint,
        int oracleLeader,
        int controlLeader,
        Forwards forwards,
        List<Node> nodes,
        List<String> tables,
        List<ObserverHealth> observers,
        List<Sweep> sweeps,
        List<FeedHealth> feeds,
        @Nullable StandbyStatus standby,
        @Nullable BackupStatus backup,
        List<String> problems,
        List<String> holdups,
        List<String> warnings,
        long maintenanceMillis,
        Map<String, Long> settings,
        int featureLevel,
        Compression compression,
        Map<String, Long> counters) {

    /** The trouble of a node that the cluster does not call down. The counts of groups assume the worst of it. */
    public static final String NO_ANSWER = "no answer";

    /** What these answers, each with all its replicas, show. It is for the simulator: programs call {@link Admin#status()}. */
    public static Status of(Layout layout, List<NodeInfo> answers) {
        return Diagnosis.of(survey(layout, answers), Admin.DEFAULT_OBSERVER_LAG);
    }

    /** Likewise, the ids of the nodes that {@link Admin#trustAll} would trust. */
    public static Set<Integer> awaitingTrust(Layout layout, List<NodeInfo> answers, List<Integer> lost) {
        return Set.copyOf(Diagnosis.outages(survey(layout, answers), lost).restarted());
    }

    private static Survey survey(Layout layout, List<NodeInfo> answers) {
        Map<String, NodeInfo> infos = new HashMap<>();
        answers.forEach(info -> infos.put(info.getMember().getAddress(), info));
        return new Survey(layout, Cluster.FULL, new Cluster.Answers(infos, Map.of()));
    }

    /** Requests that took one forward, took two, or were sent back because they needed a third. */
    public record Forwards(long one, long two, long refusedThird) {}

    /**
     * How far a node is in reading and checking all that it stores. All is zero for a node that is not up.
     *
     * @param percent of the round that is under way
     * @param finishedMillis the Unix time at which the round before finished, or 0
     * @param ageMillis everything has been read or written within this time
     */
    public record Scrub(int percent, long finishedMillis, long ageMillis, boolean overdue) {}

    /**
     * One process of the cluster, with all its loops.
     *
     * @param id that of its first loop. The others have ids too, and any of them stands for the node
     * @param role any, control or relay
     * @param state what the placement table says: up, down or draining
     * @param up whether it answered just now
     * @param trouble down, {@link #NO_ANSWER}, disk full, disk stuck, erasure late, flapping, or slow with a cause in brackets; empty if there is none
     * @param replicas of buckets; for a node that is not up, as the table has them
     * @param version the release that it runs, or last ran
     */
    public record Node(
            int id,
            String address,
            String machine,
            String zone,
            String role,
            String state,
            boolean up,
            String trouble,
            int replicas,
            int leaders,
            long bytes,
            boolean diskFull,
            String version,
            Scrub scrub,
            Map<String, Long> counters,
            int loops,
            int linkAgents) {}
}
