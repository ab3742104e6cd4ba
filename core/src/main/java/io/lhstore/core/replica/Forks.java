package io.lhstore.core.replica;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.EventLog.Kind;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.wire.Checkpoint;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.raft.Leader;
import io.lhstore.raft.Raft;
import org.jspecify.annotations.NullMarked;

/** Starts the children that a replica's splits make, and knows which of them no earlier boot or disk can have had. */
@NullMarked
final class Forks {
    private final Replica replica;
    private final Replicas replicas;
    private final Context context;
    private final Raft raft;

    /** Its splits from this level on come after this boot's marker. */
    private int provenLevel = Integer.MAX_VALUE;

    /** Its splits from this level on came after it was refilled. Of no meaning while it is emptied. */
    private int intactLevel;

    Forks(Replica replica, Replicas replicas, Context context) {
        this.replica = replica;
        this.replicas = replicas;
        this.context = context;
        raft = replica.raft();
    }

    void fork(int childGroup, Machine childMachine) {
        LogPoint split = raft.appliedPoint();
        Replica earlier = replicas.find(childGroup);
        // A tombstone says that the child has left, unless it is of another history's. A replay goes by the record.
        if (earlier != null
                && !context.log.isReplaying()
                && Generations.isReplaced(earlier.raft().lastIndex(), split.getIndex())) {
            earlier.raft().forgetLog();
        }
        // Replay must reach this entry before any record of the new child.
        replica.log(LogRecord.newBuilder());
        context.count(Counter.SPLITS);
        replica.note(Kind.SPLITS, () -> "split off " + Groups.name(childGroup) + " at entry " + split.getIndex());
        replica.claim(childMachine.level());
        replica.estimate(replica.bytes() / 2);
        Replica child = replicas.encounter(childGroup);
        if (child.raft().lastIndex() > 0) {
            context.count(Counter.SPLITS_OVER_TOMBSTONE);
            context.rows.change(new RowChange.Clear(Range.of(childGroup, childMachine.level())));
            return;
        }
        if (earlier != null) {
            context.count(Counter.SPLITS_INTO_BLANK_CHILD);
        }
        child.adopt(
                split.toBuilder()
                        .setTerm(0)
                        .setConfigurationIndex(split.getIndex())
                        .build(),
                childMachine);
        child.estimate(replica.bytes());
        if (child.raft().isEmptied() && forkedOnThisDisk(childGroup)) {
            child.forks.setEmptied(false);
        }
        if (raft.isProven()) {
            // This boot's marker came before the split, so the child can't have existed in an earlier boot.
            child.raft().trust();
        }
        Leader leader = replica.leadership.leader();
        if (leader != null) {
            leader.heartbeat();
            if (child.raft().leaderId() == 0) {
                child.raft().takeOver();
            }
        }
        replicas.reshaped(replica);
    }

    /** Call before entries are applied. */
    void noteProof() {
        Machine machine = replica.machine();
        if (machine != null && raft.isProven()) {
            provenLevel = Math.min(provenLevel, machine.level());
        }
    }

    /** Whether this child, if there is one yet, was split off after this node started. */
    boolean forkedInThisBoot(int childGroup) {
        return provenLevel <= Lh.level(childGroup);
    }

    /** Whether this child, if there is one yet, was split off too late for an earlier disk of this node to have had it. */
    boolean forkedOnThisDisk(int childGroup) {
        return !raft.isEmptied() && intactLevel <= Lh.level(childGroup);
    }

    void setEmptied(boolean emptied) {
        raft.setEmptied(emptied);
        logEmptied();
    }

    void countAsEmptied() {
        provenLevel = Integer.MAX_VALUE;
        raft.countAsEmptied();
        logEmptied();
    }

    void logEmptied() {
        Machine machine = replica.machine();
        intactLevel = machine == null ? 0 : machine.level();
        replica.log(LogRecord.newBuilder().setEmptied(raft.isEmptied()));
    }

    int intactLevel() {
        return intactLevel;
    }

    void restore(Checkpoint.Replica saved) {
        intactLevel = saved.getIntactLevel();
    }
}
