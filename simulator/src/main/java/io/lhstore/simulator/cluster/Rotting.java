package io.lhstore.simulator.cluster;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import java.util.List;

/** Rots rows within the guarantee: each key is damaged on one disk at most, and another replica is as far as that one. */
final class Rotting {
    private static final Span EVERYTHING = Span.of(Range.ALL);

    private final Cluster cluster;
    private final Dice dice;

    Rotting(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world.newDice();
    }

    /** Returns false if it found no such keys. */
    boolean strike(Host host) {
        List<ByteString> keys = host.disk().rows().keys();
        boolean struck = false;
        for (int tries = dice.between(1, 4); tries > 0 && host.isUp() && !keys.isEmpty(); tries--) {
            int first = dice.nextInt(keys.size());
            int last = dice.nextBoolean() ? first : Math.min(keys.size() - 1, first + dice.oneOf(2, 10, 1000));
            Span span = Span.closed(keys.get(first), keys.get(last));
            if (cluster.hosts().stream().noneMatch(any -> any.disk().rows().mayBeDamagedIn(span))
                    && hasOtherCopies(host, span)) {
                host.disk().rows().rot(span, dice.nextLong());
                struck = true;
                noteCompany(span);
            }
        }
        return struck;
    }

    private void noteCompany(Span span) {
        if (cluster.hosts().stream().anyMatch(Host::isDestroyed)) {
            cluster.world.count("rot beside a destroyed machine", 1);
        }
        for (int bucket = 0; bucket < cluster.layout.bucketLimit(); bucket++) {
            Placement placement = cluster.layout.placement(bucket);
            if (placement != null
                    && placement.getTargetCount() > 0
                    && Span.of(Range.of(bucket, placement.getLevel())).overlaps(span)) {
                cluster.world.count("rot during a move", 1);
            }
        }
    }

    private boolean hasOtherCopies(Host host, Span span) {
        List<NodeInfo.Replica> damaged = host.inspect().getReplicasList().stream()
                .filter(replica -> replica.getGroup() >= 0
                        && Span.of(Range.of(replica.getGroup(), replica.getLevel()))
                                .overlaps(span))
                .toList();
        return !damaged.isEmpty()
                && damaged.stream()
                        .allMatch(own -> cluster.running().stream()
                                .anyMatch(other -> !other.equals(host) && isAsFar(other.inspect(), own)));
    }

    private static boolean isAsFar(NodeInfo node, NodeInfo.Replica damaged) {
        return damaged.getConfiguration()
                        .getVotersList()
                        .contains(node.getMember().getId())
                && node.getReplicasList().stream()
                        .anyMatch(replica -> replica.getGroup() == damaged.getGroup()
                                && replica.getProven()
                                && replica.getApplied() >= damaged.getApplied());
    }

    /** While it is, no other disk may be lost. */
    boolean isAnyLeft() {
        return cluster.hosts().stream().anyMatch(this::isLeftOn);
    }

    boolean isLeftOn(Host host) {
        return host.disk().rows().mayBeDamagedIn(EVERYTHING);
    }
}
