package io.lhstore.core.recovery;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Rebuilder;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Messages;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.NamedHold;

/** The highest timestamp that this node knows of, above which a lost oracle must resume. */
public final class HighWater {

    /** The mark in the log is this far ahead, and is moved when half of that is left. */
    private static final long LEAD = Timestamps.ofMillis(4000);

    private final Context context;
    private long mark;
    private long logged;
    private long durable;

    public HighWater(Context context) {
        this.context = context;
    }

    /** A request or an answer has it. A read leaves no other trace that outlasts a restart. */
    public void note(long timestamp) {
        if (timestamp > logged - LEAD / 2 && timestamp > 0 && timestamp < Timestamps.LATEST_BELIEVED) {
            mark = Math.max(mark, timestamp + LEAD);
            long next = mark;
            logged = next;
            context.log.append(LogRecord.newBuilder().setHighWater(next).build());
            context.log.afterSync(() -> durable = next);
        }
    }

    /**
     * Whether a rebuilt oracle would resume above this snapshot even if the power failed now. If not, as after a jump of
     * the timestamps, it will once the log is synced.
     */
    public boolean covers(long snapshot) {
        note(snapshot);
        return snapshot <= durable + Rebuilder.ORACLE_MARGIN || snapshot >= Timestamps.LATEST_BELIEVED;
    }

    /** The mark keeps pace with the clock, but not with its jumps, so that the first read after a lull waits for nothing. */
    public void tick() {
        long now = Timestamps.ofMillis(context.clock.wall());
        if (now <= mark + Rebuilder.ORACLE_MARGIN) {
            note(now);
        }
    }

    public long save() {
        return mark;
    }

    public void restore(long saved) {
        mark = Math.max(mark, saved);
    }

    /** Above all that the node has stored, held, leased or answered, and its clock. */
    long gauge(Replicas replicas) {
        long clock = Math.max(context.clock.latest(), Clock.believed(context.clock.wall()));
        long highest = Math.max(Math.max(mark, context.layout.fence()), Timestamps.ofMillis(clock));
        for (NamedHold hold : context.layout.holds()) {
            // A hold may name any timestamp.
            if (hold.getTimestamp() < Timestamps.LATEST_BELIEVED) {
                highest = Math.max(highest, hold.getTimestamp());
            }
        }
        highest = context.layout.observers().getSinceMap().values().stream().reduce(highest, Math::max);
        for (ClusterJob job : context.layout.jobs()) {
            highest = Math.max(highest, job.getRestore().getTimestamp());
            highest = Math.max(highest, job.getSweep().getLease());
        }
        for (Replica replica : replicas.all()) {
            highest = Math.max(highest, stored(replica));
        }
        return highest + Timestamps.ofMillis(context.settings.get(Setting.LEASE_MILLIS));
    }

    private static long stored(Replica replica) {
        Machine machine = replica.machine();
        long highest = machine == null ? 0 : machine.newestTimestamp();
        if (machine instanceof Bucket bucket) {
            highest = Math.max(
                    Math.max(highest, bucket.fence()), bucket.availability().horizon());
            for (LogEntry entry : replica.raft().state().getEntriesList()) {
                for (Command command :
                        Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList()) {
                    highest = Math.max(highest, Math.max(command.getStart(), command.getCommit()));
                }
            }
        }
        return highest;
    }
}
