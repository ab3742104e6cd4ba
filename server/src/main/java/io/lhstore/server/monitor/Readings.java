package io.lhstore.server.monitor;

import io.lhstore.protocol.wire.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One loop at one moment. Of storage's {@code figures}, counters end in {@code _total}. */
public record Readings(NodeInfo node, Map<String, Long> figures) {
    /** What keeps this node from its job. Another node's trouble counts only where it leaves a group leaderless. */
    List<String> problems() {
        List<String> problems = new ArrayList<>();
        if (node.getMember().getId() == 0) {
            problems.add("not in a cluster yet");
        }
        if (node.getDiskFull()) {
            problems.add("the disk is full");
        }
        if (node.getCondition().getDiskStuck()) {
            problems.add("the disk is stuck");
        }
        if (node.getCondition().getErasureLate()) {
            problems.add("erasure has missed its deadline");
        }
        if (node.getCondition().getHoles() > 0) {
            problems.add("some rows are damaged");
        }
        if (node.getCondition().getControlSilent()) {
            problems.add("no leader of the control group answers");
        }
        if (node.getCondition().getOracleSilent()) {
            problems.add("the oracle has no leader, so no transaction can start");
        }
        if (node.getRefilling()) {
            problems.add("its empty disk is still being filled");
        }
        if (unproven() > 0) {
            problems.add(unproven() + " replicas are still catching up");
        }
        if (leaderless() > 0) {
            problems.add(leaderless() + " replicas know no leader");
        }
        return problems;
    }

    /** Whether, for all that it knows itself, its groups can count on it. */
    boolean doesItsShare() {
        return node.getMember().getId() != 0
                && !node.getDiskFull()
                && !node.getRefilling()
                && !node.getCondition().getDiskStuck()
                && !node.getCondition().getControlSilent()
                && unproven() + leaderless() == 0;
    }

    long unproven() {
        return node.getCondition().getCopyingCount()
                + node.getReplicasList().stream()
                        .filter(replica -> !replica.getProven())
                        .count();
    }

    long leaderless() {
        return node.getReplicasList().stream()
                .filter(replica -> replica.getLeader() == 0)
                .count();
    }
}
