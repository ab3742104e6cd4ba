package io.lhstore.raft;

import io.lhstore.raft.RaftSimulation.Packet;
import io.lhstore.raft.SimulatedReplica.Disk;
import java.util.ArrayList;
import java.util.List;

/** A replica that is paused and cut off, with copies of all disks as they were then. It talks only to those it meets. */
final class Straggler {
    final SimulatedReplica replica;
    final List<Packet> held = new ArrayList<>();

    private final RaftSimulation simulation;
    private final List<Disk> disks;
    private final long committedThen;
    private final List<SimulatedReplica> met = new ArrayList<>();

    Straggler(SimulatedReplica replica, RaftSimulation simulation) {
        this.replica = replica;
        this.simulation = simulation;
        disks = simulation.replicas.stream().map(each -> each.disk).toList();
        committedThen = simulation.lastApplied();
    }

    Disk diskOf(SimulatedReplica other) {
        return disks.get(other.id - 1);
    }

    boolean isLeftBehindBy(SimulatedReplica other) {
        return other.raft.applied() > committedThen && !met.contains(other);
    }

    /** Returns whether it has met another before. What that one sent it earlier is lost, since it would tell of a newer term. */
    boolean meet(SimulatedReplica other) {
        held.removeIf(packet -> packet.from() == other.id);
        Leader leader = replica.raft.leading();
        if (leader != null) {
            if (simulation.random.nextInt(3) == 0) {
                replica.read();
            }
            leader.nudgeRound();
            leader.nudgeRound();
            leader.heartbeat();
        }
        simulation.exchange(held, List.of(replica.id, other.id));
        met.add(other);
        return met.size() > 1;
    }
}
