package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LockChains;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.LogEntry;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the transactions from a lost range's time in doubt of which its survivor has all writes. A transaction commits
 * only once it has all its locks, so any commit in a log shows that, and so does the right number of locks.
 */
final class WholeTransactions {
    /** The table lists them. The oldest of any more are then in doubt for nothing. */
    private static final int MOST = 100_000;

    private final DoubtRange lost;
    private final Range range;
    private final LongSortedSet whole = new LongAVLTreeSet();
    private final Map<Long, Map<ByteString, HeldLock>> locked = new HashMap<>();

    WholeTransactions(DoubtRange lost) {
        this.lost = lost;
        range = Doubts.range(lost);
    }

    /** The rebuilding keeps every lock at the end of the log. */
    void readLog(Replica replica, Bucket bucket) {
        Map<Long, HeldLock> locks = new HashMap<>();
        bucket.locks().forEach(lock -> locks.put(lock.number(), lock));
        locks.values().forEach(this::noteLock);
        for (LogEntry entry : replica.raft().unapplied()) {
            for (Command command :
                    Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList()) {
                if (command.getKind() == Command.Kind.LOCK) {
                    HeldLock lock = HeldLock.of(command);
                    locks.put(lock.number(), lock);
                    noteLock(lock);
                } else if (command.getKind() == Command.Kind.COMMIT && locks.containsKey(command.getLock())) {
                    HeldLock lock = Objects.requireNonNull(locks.get(command.getLock()));
                    add(lock.start(), lock.footprint());
                }
            }
        }
        locked.values().forEach(byKey -> count(byKey.values()));
    }

    private void noteLock(HeldLock lock) {
        if (range.contains(Keys.position(lock.key())) && Footprints.counts(lock.key())) {
            locked.computeIfAbsent(lock.start(), _ -> new HashMap<>()).put(lock.key(), lock);
        }
    }

    private void count(Collection<HeldLock> locks) {
        HeldLock any = locks.iterator().next();
        if (locks.size() >= Footprints.keysIn(any.footprint(), range)
                || LockChains.areAll(locks.stream().map(HeldLock::link).toList(), range)) {
            add(any.start(), any.footprint());
        }
    }

    void readRow(RowChange row) {
        RowChange.CommitMarker commit = RowPass.commitOf(row);
        if (commit != null && commit.commit() >= lost.getSince()) {
            add(commit.start(), commit.footprint());
        }
    }

    private void add(long start, ByteString footprint) {
        if (Footprints.touches(footprint, range) && whole.add(start) && whole.size() > MOST) {
            whole.remove(whole.firstLong());
        }
    }

    DoubtRange result() {
        return lost.toBuilder().clearWhole().addAllWhole(whole).build();
    }
}
