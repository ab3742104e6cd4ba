package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.io.KeyText;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.ClientTag;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A key as its leader sees it, proposals included. It exists only while it says more than the rows do. */
public final class Cell {
    /** A version, or with commit 0 a rollback marker, that the rows may not show yet. */
    public static final class Outcome {
        final long start;
        public final long commit;
        private final @Nullable HeldLock committed;
        public final Batch batch;

        @Nullable
        Outcome older;

        /** @param committed the lock that has become this version, or null for a marker */
        Outcome(long start, long commit, @Nullable HeldLock committed, Batch batch, @Nullable Outcome older) {
            this.start = start;
            this.commit = commit;
            this.committed = committed;
            this.batch = batch;
            this.older = older;
        }

        /** Of one that is no marker. */
        public Version asVersion() {
            return Objects.requireNonNull(committed).committedAt(commit);
        }
    }

    /** A read of the rows for a writer's call. It may miss what was not written when it began. */
    record Pin(Call call, long written) {}

    /** May be replaced by an equal one. */
    public ByteString key;

    public @Nullable HeldLock lock;

    public Batch lockBatch = Batch.PAST;
    public long lockedAt;

    /** When the primary was last asked about a lock here. */
    public long askedAt;

    /** Somebody is held up by the lock. */
    public boolean wanted;

    /** Since when. */
    public long wantedAt;

    /** The lock's packed {@link ClientTag}. It is not logged, so a new leader learns it only from a renewal. */
    public ByteString owner = ByteString.EMPTY;

    /** Run when the lock goes. */
    public @Nullable Waiters lockWaiters;

    /** The last batch that changed the key. */
    public Batch lastBatch = Batch.PAST;

    /** The last batch that decides a transaction here. Until it is applied, it may turn out not to have. */
    public Batch decidingBatch = Batch.PAST;

    /** Newest first. Whatever is missing from the end is in the rows. */
    public @Nullable Outcome outcomes;

    /** Oldest first. */
    @Nullable
    List<Pin> pins;

    public Turns.@Nullable Queue turns;

    // For the CellTable.
    final int hash;

    @Nullable
    Cell next;

    Cell(ByteString key) {
        this.key = key;
        hash = key.hashCode();
    }

    /** 0 if there is no lock. */
    public long lockNumber() {
        return lock == null ? 0 : lock.number();
    }

    /** Whether it has a lock that is decided at another key. */
    public boolean isSecondary() {
        return lock != null && !lock.isPrimary();
    }

    /** As far as the memory knows, or may yet be, by its lock. */
    public boolean isWrittenSince(long start) {
        Outcome newest = versionBelow(Long.MAX_VALUE);
        return lock != null || (newest != null && newest.commit > start);
    }

    /** Whether a read of its rows is under way. */
    public boolean isPinned() {
        return pins != null;
    }

    public boolean isLockedBy(long start) {
        return lock != null && lock.start() == start;
    }

    /**
     * Whether the lock's transaction may commit below this snapshot. One whose lock is not even applied can't: the
     * read has left its mark by then, and the transaction commits above the {@link ReadMarks} of its keys.
     */
    public boolean blocks(long snapshot) {
        return lock != null && lock.start() < snapshot && lockBatch.applied && !Plants.isOn("read-ignores-locks");
    }

    public @Nullable Outcome versionBelow(long snapshot) {
        Outcome outcome = outcomes;
        while (outcome != null && (outcome.commit == 0 || outcome.commit >= snapshot)) {
            outcome = outcome.older;
        }
        return outcome;
    }

    public @Nullable Outcome outcomeOf(long start) {
        Outcome outcome = outcomes;
        while (outcome != null && outcome.start != start) {
            outcome = outcome.older;
        }
        return outcome;
    }

    /** Forgets the outcomes in the batches up to this number, except those that a pinned read may have missed. */
    void forgetThrough(long written) {
        if (pins == null && lastBatch.number <= written) {
            outcomes = null;
            return;
        }
        if (pins != null) {
            pins.removeIf(pin -> pin.call.isAnswered());
            pins = pins.isEmpty() ? null : pins;
        }
        long limit = pins == null ? written : pins.getFirst().written;
        if (outcomes != null && outcomes.batch.number <= limit) {
            outcomes = null;
        }
        for (Outcome outcome = outcomes; outcome != null; outcome = outcome.older) {
            if (outcome.older != null && outcome.older.batch.number <= limit) {
                outcome.older = null;
            }
        }
    }

    /** For people. It names no other row than its own. Null if there is no lock. */
    public @Nullable String describeLock(long now) {
        return lock == null
                ? null
                : "%s has been locked for %d s by %s, in the transaction %d"
                        .formatted(
                                KeyText.of(key),
                                (now - lockedAt) / 1000,
                                owner.isEmpty() ? "a client" : ClientTag.unpack(owner),
                                lock.start());
    }

    public boolean isIdle() {
        return lock == null && outcomes == null && pins == null && turns == null;
    }
}
