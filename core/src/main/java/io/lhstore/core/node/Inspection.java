package io.lhstore.core.node;

import io.lhstore.core.activity.Activities;
import io.lhstore.core.activity.RecentActivity;
import io.lhstore.core.admission.Admission;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.control.ControlGroup;
import io.lhstore.core.mend.Mender;
import io.lhstore.core.observe.Dispatcher;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.txn.BucketService;
import io.lhstore.core.txn.BucketServices;
import io.lhstore.core.txn.view.DoubtCheck;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Request;
import io.lhstore.raft.Leader;
import io.lhstore.raft.Raft;
import java.util.Comparator;
import java.util.stream.Stream;

/** Describes a node, its replicas and its locks, for {@code status} and its kin. */
final class Inspection {
    private final Context context;
    private final Replicas replicas;
    private final BucketServices bucketServices;
    private final Dispatcher dispatcher;
    private final Admission admission;
    private final Membership membership;
    private final Succession succession;
    private final Starts starts;
    private final OldCopies oldCopies;
    private final Reporter reporter;
    private final Checkpoints checkpoints;
    private final Mender mender;
    private final Activities activities;
    private final RecentActivity recent;

    Inspection(
            Context context,
            Replicas replicas,
            BucketServices bucketServices,
            Dispatcher dispatcher,
            Admission admission,
            Membership membership,
            Succession succession,
            Starts starts,
            OldCopies oldCopies,
            Reporter reporter,
            Checkpoints checkpoints,
            Mender mender,
            Activities activities,
            RecentActivity recent) {
        this.context = context;
        this.replicas = replicas;
        this.bucketServices = bucketServices;
        this.dispatcher = dispatcher;
        this.admission = admission;
        this.membership = membership;
        this.succession = succession;
        this.starts = starts;
        this.oldCopies = oldCopies;
        this.reporter = reporter;
        this.checkpoints = checkpoints;
        this.mender = mender;
        this.activities = activities;
        this.recent = recent;
    }

    NodeInfo describe(Request.Inspect what) {
        NodeInfo.Builder info = NodeInfo.newBuilder()
                .setMember(membership.self())
                .setCluster(context.layout.parameters().getCluster())
                .setLineage(context.lineage())
                .setStart(starts.own().getNumber())
                .setTableVersion(context.layout.version())
                .setCopyLimit(context.copyPace.isLimited() ? context.copyPace.bytesPerSecond() : 0)
                .setRefilling(membership.isRefilling())
                .setTables(context.layout.catalog().existing().size())
                .setLinkAgents(context.surroundings.linkAgents())
                .setDiskFull(context.disk.isFull())
                .setScrub(context.disk.scrub())
                .setCondition(reporter.condition())
                .setPermitWaitMillis(admission.shares.permitWaitMillis())
                .setQueueMillis(admission.shares.queueMillis())
                .setLogBytes(checkpoints.logBytes())
                .setSafePoint(context.safePoint())
                .setZstd(context.layout.parameters().getZstd())
                .putAllCounters(context.counters.byName());
        info.getConditionBuilder()
                .setCaught(oldCopies.isCaught())
                .setAgainstInit(membership.objection())
                .addAllObservers(dispatcher.loads())
                .addAllWarnings(context.surroundings.warnings())
                .addAllWarnings(context.source.warnings())
                .addAllWarnings(bucketServices.copySlots.warnings(context.now()))
                .addAllWarnings(succession.warnings());
        if (membership.isRefilling()) {
            info.getConditionBuilder().addAllWarnings(oldCopies.warnings());
        }
        context.hotRows
                .majority()
                .warning()
                .ifPresent(warning -> info.getConditionBuilder().addWarnings(warning));
        info.setMillis(context.clock.timeOfDay());
        info.setSetBackMillis(context.clock.setBackSince(context.layout.writtenMillis()));
        ClusterJob standby = StandbyPlans.running(context.layout.jobs());
        if (standby != null) {
            info.getConditionBuilder().setStandbyLagMillis(StandbyPlans.lagMillis(standby, context.clock.timeOfDay()));
        }
        info.getConditionBuilder()
                .setPausedRules(ExpiryRules.pausedIn(context.layout.jobs()).size());
        ClusterJob backup = ContinuousPlans.running(context.layout.jobs());
        if (backup != null) {
            info.getConditionBuilder().setBackup(ContinuousPlans.lag(backup, context.clock.timeOfDay()));
        }
        mender.describe(info.getConditionBuilder());
        describeReplicas(what, info);
        if (what.getActivity() != 0) {
            info.setActivity(activities.describe(what.getActivity()));
        }
        if (what.getHistory()) {
            info.getActivityBuilder().addAllHistory(recent.periods());
        }
        if (what.getSlowCalls()) {
            info.getActivityBuilder().addAllSlowCalls(context.slowCalls.latest());
        }
        return info.build();
    }

    private void describeReplicas(Request.Inspect what, NodeInfo.Builder info) {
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
            if (machine instanceof ControlGroup control && what.getAllReplicas() && !leads) {
                info.setLastOrders(control.ordersAfter(replica.raft().unapplied()));
            }
            if (machine instanceof ControlGroup control && what.getAllReplicas()) {
                info.addAllGrants(control.grantsAfter(replica.raft().unapplied()));
            }
            if (machine instanceof Bucket bucket) {
                info.setReplicaCount(info.getReplicaCount() + 1).setBytes(info.getBytes() + replica.bytes());
                if (leads) {
                    info.setLeaderCount(info.getLeaderCount() + 1)
                            .setLockCount(info.getLockCount() + bucket.lockCount());
                    if (!DoubtCheck.of(bucket, context.layout).isEmpty()) {
                        info.getConditionBuilder().setHasDoubts(true);
                    }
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
                    if (!bucket.availability().hasWholeCopy()) {
                        info.addLostRanges(info.getClosed(info.getClosedCount() - 1));
                    }
                }
            }
            NodeInfo.Replica described = describe(replica, machine);
            if (what.getAllReplicas()
                    || described.getLeader() == 0
                    || !described.getProven()
                    || (leads && described.getConfiguration().hasBench())
                    || (leads && described.getConfiguration().getSharedVotesCount() > 0)
                    || described.getAilingCount() > 0) {
                info.addReplicas(described);
            }
        }
        buckets()
                .flatMap(bucket -> bucket.lockWarning().stream())
                .findFirst()
                .ifPresent(warning ->
                        info.getConditionBuilder().setLockStalled(true).addWarnings(warning));
        if (what.getLocks() > 0) {
            buckets()
                    .flatMap(BucketService::locks)
                    .filter(lock -> what.getLocksOf() == 0 || lock.getStart() == what.getLocksOf())
                    .sorted(Comparator.comparingLong(NodeInfo.Lock::getStart))
                    .limit(what.getLocks())
                    .forEach(info::addLocks);
        }
    }

    private Stream<BucketService> buckets() {
        return replicas.all().stream()
                .flatMap(
                        replica -> replica.service() instanceof BucketService bucket ? Stream.of(bucket) : Stream.of());
    }

    private NodeInfo.Replica describe(Replica replica, Machine machine) {
        long written = machine instanceof Bucket bucket ? bucket.writtenMillis() : 0;
        Raft raft = replica.raft();
        NodeInfo.Replica.Builder described = NodeInfo.Replica.newBuilder()
                .setGroup(replica.group())
                .setLevel(machine.level())
                .setLeader(raft.leaderId())
                .setProven(raft.isProven())
                .setUnsureOfBench(raft.isUnsureOfBench())
                .setServing(replica.service() != null)
                .setLastIndex(raft.lastIndex())
                .setLastTerm(raft.lastTerm())
                .setFloor(machine instanceof Bucket bucket ? bucket.floor() : 0)
                .setNewest(machine.newestTimestamp())
                .setWrittenMillis(Math.max(0, written - context.clock.setBackSince(written)))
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
