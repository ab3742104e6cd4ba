package io.lhstore.core.node;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.txn.BucketService;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Request;
import io.lhstore.raft.Leader;
import io.lhstore.raft.Raft;
import java.util.Comparator;
import java.util.stream.Stream;

/** Describes a node's replicas and locks, for {@code status} and its kin. */
final class Inspection {
    private Inspection() {}

    static void describe(Replicas replicas, Request.Inspect what, NodeInfo.Builder info) {
        for (Replica replica : replicas.all()) {
            if (replica.raft().isEmptied()) {
                info.addEmptied(replica.group());
            }
            Machine machine = replica.machine();
            if (machine == null) {
                if (replica.isHome() && !replica.raft().isEmptied()) {
                    info.getConditionBuilder()
                            .putCopying(replica.group(), replica.raft().isProven());
                }
                continue;
            }
            Leader leader = replica.raft().leading();
            boolean leads = leader != null && leader.isCurrent();
            if (leads) {
                info.addLeads(replica.group());
                info.setBenchedCount(
                        info.getBenchedCount() + (replica.raft().configuration().hasBench() ? 1 : 0));
            }
            if (machine instanceof Bucket bucket) {
                info.setReplicaCount(info.getReplicaCount() + 1).setBytes(info.getBytes() + replica.bytes());
                if (leads) {
                    info.setLeaderCount(info.getLeaderCount() + 1)
                            .setLockCount(info.getLockCount() + bucket.lockCount());
                }
                ObserverSet logged = bucket.pending().observers();
                if (what.getAllReplicas()
                        && logged.getVersion() > info.getObservers().getVersion()) {
                    info.setObservers(logged);
                }
                if (leads && bucket.availability().isClosed()) {
                    info.addClosedBuilder()
                            .setFirst(bucket.range().first())
                            .setLast(bucket.range().last());
                }
            }
            NodeInfo.Replica described = describe(replica, machine);
            if (what.getAllReplicas()
                    || described.getLeader() == 0
                    || !described.getProven()
                    || (leads && described.getConfiguration().hasBench())
                    || described.getAilingCount() > 0) {
                info.addReplicas(described);
            }
        }
        buckets(replicas)
                .flatMap(bucket -> bucket.lockWarning().stream())
                .limit(1)
                .forEach(info.getConditionBuilder()::addWarnings);
        if (what.getLocks() > 0) {
            buckets(replicas)
                    .flatMap(BucketService::locks)
                    .filter(lock -> what.getLocksOf() == 0 || lock.getStart() == what.getLocksOf())
                    .sorted(Comparator.comparingLong(NodeInfo.Lock::getStart))
                    .limit(what.getLocks())
                    .forEach(info::addLocks);
        }
    }

    private static Stream<BucketService> buckets(Replicas replicas) {
        return replicas.all().stream()
                .flatMap(
                        replica -> replica.service() instanceof BucketService bucket ? Stream.of(bucket) : Stream.of());
    }

    private static NodeInfo.Replica describe(Replica replica, Machine machine) {
        Raft raft = replica.raft();
        NodeInfo.Replica.Builder described = NodeInfo.Replica.newBuilder()
                .setGroup(replica.group())
                .setLevel(machine.level())
                .setLeader(raft.leaderId())
                .setProven(raft.isProven())
                .setServing(replica.service() != null)
                .setLastIndex(raft.lastIndex())
                .setLastTerm(raft.lastTerm())
                .setNewest(machine.newestTimestamp())
                .setWrittenMillis(machine instanceof Bucket bucket ? bucket.writtenMillis() : 0)
                .setAppliedTerm(raft.appliedPoint().getTerm())
                .setTerm(raft.term())
                .setApplied(raft.applied())
                .setBytes(replica.bytes())
                .setConfiguration(raft.configuration());
        Leader leader = raft.leading();
        if (leader != null) {
            raft.configuration().getVotersList().stream()
                    .filter(voter -> !leader.isHealthy(voter))
                    .forEach(described::addAiling);
        }
        return described.build();
    }
}
