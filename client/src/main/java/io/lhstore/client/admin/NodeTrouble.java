package io.lhstore.client.admin;

import io.lhstore.protocol.wire.NodeInfo;

/** The words for what ails a node that answers. */
final class NodeTrouble {
    private static final String DISK_FULL = "disk full";
    private static final String DISK_STUCK = "disk stuck";

    private NodeTrouble() {}

    /** Empty if nothing does. */
    static String name(NodeInfo info) {
        if (info.getDiskFull()) {
            return DISK_FULL;
        }
        return info.getCondition().getDiskStuck() ? DISK_STUCK : "";
    }

    static String advice(String name) {
        return switch (name) {
            case DISK_FULL ->
                "has a full disk. Its buckets go on without it, and move to other nodes if that lasts. Free some space"
                        + " or add a node.";
            case DISK_STUCK ->
                "has a disk that does not answer. Its buckets go on without it, and move to other nodes if that lasts."
                        + " Check the disk and the node's log.";
            default -> throw new IllegalArgumentException(name);
        };
    }
}
