package io.lhstore.client.admin.survey;

import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The words for what ails a node that answers. */
public final class NodeTrouble {
    private static final String DISK_FULL = "disk full";
    private static final String DISK_STUCK = "disk stuck";
    private static final String ERASURE_LATE = "erasure late";
    private static final String MENDING = "mending";
    private static final String KEYS_LOST = "keys lost";
    private static final String NAMES_LOST = "indexing";
    private static final String FLAPPING = "flapping";
    private static final String SLOW_CPU = "slow (cpu)";
    private static final String SLOW_DISK = "slow (disk)";
    private static final String SLOW_NETWORK = "slow (network)";
    private static final String SLOW = "is slow, so it leads nothing until it has kept up for a while. ";

    private static final int LONG_DELAY_MILLIS = 50;

    private NodeTrouble() {}

    /** Empty if nothing does. */
    public static String name(Member member, NodeInfo info) {
        if (info.getDiskFull()) {
            return DISK_FULL;
        }
        if (info.getCondition().getDiskStuck()) {
            return DISK_STUCK;
        }
        if (info.getCondition().getHoles() > 0) {
            return info.getCondition().getLostKeysCount() > 0 ? KEYS_LOST : MENDING;
        }
        return switch (member.getImpairment()) {
            case FLAPPING -> FLAPPING;
            case NAMES_LOST -> NAMES_LOST;
            case SLOW_CPU -> SLOW_CPU;
            case SLOW_DISK -> SLOW_DISK;
            case SLOW_NETWORK -> SLOW_NETWORK;
            // Of its disk, the node's own word is newer than the table's.
            case DISK_FULL, DISK_STUCK, UNIMPAIRED, UNRECOGNIZED ->
                info.getCondition().getErasureLate() ? ERASURE_LATE : "";
        };
    }

    /** A warning, if any of these makes new transactions wait for more than a moment. */
    public static Optional<String> overload(List<NodeInfo> nodes) {
        return nodes.stream()
                .filter(node -> node.getPermitWaitMillis() >= LONG_DELAY_MILLIS)
                .max(Comparator.comparingInt(NodeInfo::getPermitWaitMillis))
                .map(node -> "the cluster is overloaded: at " + node.getMember().getAddress()
                        + ", new transactions wait " + node.getPermitWaitMillis()
                        + " ms for a permit. `lhstore top --clients` shows whose. If that lasts, add nodes.");
    }

    public static String advice(String name, NodeInfo info) {
        return switch (name) {
            case MENDING ->
                "has damaged rows, which it mends from the other replicas. If that lasts, start the nodes that are down: one of them may have the last sound copy. Check its disk.";
            case KEYS_LOST ->
                "has damaged rows of which no replica has a sound copy: "
                        + String.join("; ", info.getCondition().getLostKeysList())
                        + ". If a node's log names a bad sector, see to that disk first: the values return once it reads them."
                        + " Otherwise a key that is named can be written or deleted. For a stretch of positions, restore a backup or an export with --skip-unavailable into a new cluster.";

            case DISK_FULL ->
                "has a full disk. Its buckets go on without it, and move to other nodes if that lasts. Free some space"
                        + " or add a node.";
            case DISK_STUCK ->
                "has a disk that does not answer. Its buckets go on without it, and move to other nodes if that lasts."
                        + " Check the disk and the node's log.";
            case ERASURE_LATE ->
                "has missed the deadline of erasure, so deleted values may still be in its files. Check its free"
                        + " space and its disk's load, or raise erase-millis.";
            case NAMES_LOST ->
                "has had damage to the row names of ordered tables, so it leads nothing until it has found them again"
                        + " in its rows. Check its disk.";
            case FLAPPING ->
                "keeps falling silent, so it leads nothing, and its replicas move to other nodes if that lasts."
                        + " Check its log and its network.";
            case SLOW_CPU -> SLOW + "Its thread runs late: check what else uses its cores.";
            case SLOW_DISK -> SLOW + "Its log syncs late: check its disk.";
            case SLOW_NETWORK -> SLOW + "Its answers arrive late: check its network for delay and loss.";
            default -> throw new IllegalArgumentException(name);
        };
    }
}
