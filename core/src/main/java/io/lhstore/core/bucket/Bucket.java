package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Messages;
import io.lhstore.core.runtime.SharedRows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.LogPoint;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A bucket as of its last applied entry. Locks live here and in the log; only their outcomes reach the rows. */
public final class Bucket implements Machine {
    private final int number;
    private final SharedRows rows;
    private final BiFunction<Bucket, Tenure, Service> services;
    private final Long2ObjectMap<Command> locks = new Long2ObjectOpenHashMap<>();
    private final List<LogPoint> splits;
    private int level;
    private final long doubt;
    private long fence;
    private long clean;
    private long newest;
    private long lockBytes;
    private long leaseSpan;

    public Bucket(int number, BucketState image, SharedRows rows, BiFunction<Bucket, Tenure, Service> services) {
        this.number = number;
        this.rows = rows;
        this.services = services;
        level = image.getLevel();
        fence = image.getFence();
        doubt = image.getDoubt();
        newest = image.getNewest();
        leaseSpan = image.getLeaseSpan();
        splits = new ArrayList<>(image.getSplitsList());
        image.getLocksList().forEach(this::lock);
    }

    public int number() {
        return number;
    }

    @Override
    public int level() {
        return level;
    }

    public Range range() {
        return Range.of(number, level);
    }

    @Override
    public List<LogPoint> splits() {
        return Collections.unmodifiableList(splits);
    }

    /** Each is the command that took it. */
    public Collection<Command> locks() {
        return Collections.unmodifiableCollection(locks.values());
    }

    public @Nullable Command findLock(long lockNumber) {
        return locks.get(lockNumber);
    }

    public long lockBytes() {
        return lockBytes;
    }

    public long fence() {
        return fence;
    }

    /** The outcome of a transaction that started before this may have been lost with a majority of the replicas. */
    public long doubt() {
        return doubt;
    }

    /** No lock that started below this exists, or ever will. */
    public long clean() {
        if (clean < fence && locks.values().stream().allMatch(lock -> lock.getStart() >= fence)) {
            clean = fence;
        }
        return clean;
    }

    /** No leader so far may answer reads further than this above a timestamp that was issued before it was deposed. */
    public long leaseSpan() {
        return leaseSpan;
    }

    /** No version or rollback marker is newer than this. */
    public long newest() {
        return newest;
    }

    @Override
    public long newestTimestamp() {
        return locks.values().stream().mapToLong(Command::getStart).reduce(newest, Math::max);
    }

    @Override
    public Service serve(Tenure tenure) {
        return services.apply(this, tenure);
    }

    @Override
    public MessageLite save() {
        return image().addAllLocks(locks.values()).addAllSplits(splits).build();
    }

    @Override
    public void apply(ByteString entry, Replica replica) {
        for (Command command : Messages.parse(Commands.parser(), entry).getCommandsList()) {
            switch (command.getKind()) {
                case LOCK -> lock(command);
                case COMMIT -> commit(command);
                case ROLLBACK -> rollBack(command);
                case FENCE -> fence = Math.max(fence, command.getStart());
                case LEASE -> leaseSpan = command.getStart();
                case SPLIT -> split(replica);
                case UNRECOGNIZED -> throw new IllegalStateException("a command from a newer version");
            }
        }
    }

    private void lock(Command lock) {
        if (locks.put(lock.getLock(), lock) != null) {
            throw new IllegalStateException("two locks of bucket " + number + " have one number");
        }
        lockBytes += bytesOf(lock);
    }

    private Command unlock(long lockNumber) {
        Command lock = locks.remove(lockNumber);
        if (lock == null) {
            throw new IllegalStateException("bucket " + number + " has no lock " + lockNumber);
        }
        lockBytes -= bytesOf(lock);
        return lock;
    }

    private void commit(Command commit) {
        Command lock = unlock(commit.getLock());
        newest = Math.max(newest, commit.getCommit());
        rows.change(new RowChange.Version(
                lock.getKey(), lock.getStart(), commit.getCommit(), lock.hasValue() ? lock.getValue() : null));
    }

    private void rollBack(Command rollback) {
        if (rollback.getLock() != 0) {
            unlock(rollback.getLock());
        }
        newest = Math.max(newest, rollback.getStart());
        rows.change(new RowChange.RollbackMarker(rollback.getKey(), rollback.getStart()));
    }

    private void split(Replica replica) {
        LogPoint entry = replica.raft().appliedPoint();
        splits.add(LogPoint.newBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .build());
        int childNumber = Lh.child(number, level++);
        Range kept = range();
        List<Command> moved = locks.values().stream()
                .filter(lock -> !kept.contains(Keys.position(lock.getKey())))
                .toList();
        moved.forEach(lock -> unlock(lock.getLock()));
        Bucket child = new Bucket(childNumber, image().addAllLocks(moved).build(), rows, services);
        replica.fork(childNumber, child);
    }

    private BucketState.Builder image() {
        return BucketState.newBuilder()
                .setLevel(level)
                .setFence(fence)
                .setDoubt(doubt)
                .setNewest(newest)
                .setLeaseSpan(leaseSpan);
    }

    public static int bytesOf(Command lock) {
        return lock.getKey().size() + lock.getPrimary().size() + lock.getValue().size();
    }
}
