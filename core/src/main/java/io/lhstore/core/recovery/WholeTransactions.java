package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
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
    private final Map<Long, Map<ByteString, Command>> locked = new HashMap<>();

    WholeTransactions(DoubtRange lost) {
        this.lost = lost;
        range = Doubts.range(lost);
    }

    /** The rebuilding keeps every lock at the end of the log. */
    void readLog(Replica replica, Bucket bucket) {
        Map<Long, Command> locks = new HashMap<>();
        bucket.locks().forEach(lock -> locks.put(lock.getLock(), lock));
        locks.values().forEach(this::noteLock);
        for (LogEntry entry : replica.raft().unapplied()) {
            for (Command command :
                    Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList()) {
                if (command.getKind() == Command.Kind.LOCK) {
                    locks.put(command.getLock(), command);
                    noteLock(command);
                } else if (command.getKind() == Command.Kind.COMMIT && locks.containsKey(command.getLock())) {
                    Command lock = Objects.requireNonNull(locks.get(command.getLock()));
                    add(lock.getStart(), Footprints.of(lock));
                }
            }
        }
        locked.values().forEach(byKey -> count(byKey.values()));
    }

    private void noteLock(Command lock) {
        if (range.contains(Keys.position(lock.getKey())) && Footprints.counts(lock.getKey())) {
            locked.computeIfAbsent(lock.getStart(), _ -> new HashMap<>()).put(lock.getKey(), lock);
        }
    }

    private void count(Collection<Command> locks) {
        Command any = locks.iterator().next();
        if (locks.size() >= Footprints.keysIn(Footprints.of(any), range)
                || LockChains.areAll(locks.stream().map(Command::getLink).toList(), range)) {
            add(any.getStart(), Footprints.of(any));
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
