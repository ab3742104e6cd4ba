package io.lhstore.core.admission;

import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.SnapshotPart;
import java.util.Map;
import java.util.TreeMap;

/**
 * Paces the locks that come to a node without its having had a say: in the entries that it missed, and in snapshots.
 * Each bucket's had room in their day, but the days differ. Leaders send again what is put off here.
 *
 * <p>A bucket that has no quorum without this node is never put off for good, since the locks that fill the memory may
 * be waiting for a primary in it. One such bucket at a time may go beyond the limit.
 */
public final class LockIntake {
    private final Context context;
    private final Replicas replicas;
    private final Reserve reserve;
    private final long limit;
    private final long most;
    private final long forgetMillis;

    /** When a bucket was last sent entries that were not the newest, and whether its commits wait for them. */
    private record Lag(long at, boolean missed) {}

    private final Map<Integer, Lag> lags = new TreeMap<>();

    /** By bucket, the locks of the snapshot that it is installing. */
    private final Map<Integer, Long> reserved = new TreeMap<>();

    private long heldBytes;
    private boolean crowded;

    /** The one bucket that catches up while the memory is crowded, if any. */
    private int goesOn;

    LockIntake(Context context, Replicas replicas, Reserve reserve) {
        this.context = context;
        this.replicas = replicas;
        this.reserve = reserve;
        limit = context.settings.get(Setting.LOCK_BYTES);
        most = LockMemory.room(context.settings) + limit / 4;
        forgetMillis = context.settings.get(Setting.WAIT_MILLIS);
    }

    /** What the locks of snapshots on their way here take, or are about to. */
    long reservedBytes() {
        reserved.keySet().removeIf(group -> !replicas.obtain(group).isInstalling());
        return reserved.values().stream().mapToLong(Long::longValue).sum();
    }

    void review(long lockBytes, long heldBytes) {
        this.heldBytes = heldBytes;
        crowded = lockBytes > limit;
        // A leader sends again after two answers: a refusal, and that to its probe.
        long forgotten = context.now() - forgetMillis - 2 * context.pace.answerAllowance();
        lags.values().removeIf(lag -> lag.at < forgotten);
        choose();
    }

    /** The one with the most locks has the least to go until they end. It waits only for the locks of current work. */
    private void choose() {
        long current =
                heldBytes - lags.keySet().stream().mapToLong(this::lockBytes).sum();
        boolean isFull = heldBytes > most && current > limit / 2;
        // Another may never catch up with its load, and its writes go on meanwhile.
        boolean onlyMissed = isFull || lags.values().stream().anyMatch(Lag::missed);
        goesOn = -1;
        lags.forEach((group, lag) -> {
            if ((lag.missed || !onlyMissed) && (goesOn < 0 || lockBytes(group) > lockBytes(goesOn))) {
                goesOn = group;
            }
        });
    }

    public boolean putsOff(RaftMessage message) {
        boolean behind = message.getEntriesCount() > 0
                && message.getCommit() > message.getIndex() + message.getEntriesCount()
                && Groups.isBucket(message.getGroup());
        if (behind) {
            Lag earlier = lags.put(message.getGroup(), new Lag(context.now(), message.getMissed()));
            // A slow leader's next try may come only after this one is forgotten.
            if (crowded && (goesOn < 0 || (message.getMissed() && earlier == null))) {
                choose();
            }
        }
        return behind && crowded && message.getGroup() != goesOn;
    }

    /** A few locks, or a few beside it, never keep a snapshot out. */
    public void receive(int from, SnapshotPart part) {
        int group = part.getGroup();
        long offered = part.getLockBytes();
        if (offered > limit / 4) {
            long others = heldBytes - lockBytes(group);
            boolean passes = part.getMissed() && reservedBytes() - reserved.getOrDefault(group, 0L) <= limit / 4;
            if (others > limit / 4 && others + offered > most && !passes) {
                return;
            }
        }
        replicas.receive(from, part, reserve, () -> receive(from, part));
        Replica replica = offered > 0 ? replicas.find(group) : null;
        if (replica != null && replica.isInstalling()) {
            heldBytes += offered - reserved.getOrDefault(group, 0L);
            reserved.put(group, offered);
        }
    }

    private long lockBytes(int group) {
        Replica replica = replicas.find(group);
        Machine machine = replica == null ? null : replica.machine();
        return replica == null || machine == null
                ? reserved.getOrDefault(group, 0L)
                : machine.lockBytes() + replica.raft().unappliedBytes();
    }
}
