package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.bucket.LastPrimary;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.table.Excused;
import io.lhstore.protocol.table.FeatureLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of a bucket: its applied state with all proposals on top. Each change here is also a command in
 * the log, in the same order, so replicas that apply them need check nothing.
 */
public final class Cells {
    /** How exactly a recovery can tell from when on writes are in doubt. */
    private static final int STAMP_MILLIS = 100;

    /** Nodes have room for a transaction's longer keys in its locks, but not again in the requests and entries that end them. */
    private static final int SHORT_KEY_BYTES = 1024;

    /** A longer key counts as several in a turn's work, and is not logged again when its lock is rolled back. */
    private static final int KEY_BYTES_PER_STEP = 128;

    /**
     * As many cells as may be passed in one go, in any order.
     *
     * @param sought what was left to search before it
     * @param rest what is left after it, or null if that has no cells
     */
    public record Slice(
            Span sought, List<Cell> cells, @Nullable Span rest) {}

    public final Proposals proposals;
    public final Turns turns;
    public final Silences silences;

    private final Bucket bucket;
    private final Tenure tenure;
    private final Context context;
    private final KeyBounds recentWrites;
    private final LastPrimary lastPrimary = new LastPrimary();
    private final CellTable byKey;

    /** Bounds what earlier tenures wrote, which {@link #recentWrites} may not have seen. */
    private final long inherited;

    private Consumer<Cell> onWanted = _ -> {};
    private long fence;
    private long lastLockNumber;
    private long stampedMillis;

    /** A recovery can leave several locks on one key. These wait behind its cell's, oldest first. */
    private final Map<ByteString, Queue<HeldLock>> queuedLocks = new HashMap<>();

    public Cells(Bucket bucket, Tenure tenure, KeyBounds recentWrites, Silences silences) {
        this.silences = silences;
        this.bucket = bucket;
        this.tenure = tenure;
        this.recentWrites = recentWrites;
        context = tenure.context();
        byKey = new CellTable(context.searches.sliceKeys());
        proposals = new Proposals(bucket, tenure, this::shareBytes, this::tidy);
        turns = new Turns(context, this);
        inherited = Plants.isOn("new-leader-skips-conflicts") ? 0 : bucket.newest();
        fence = bucket.fence();
        silences.beginTenure(context.now());
    }

    /**
     * Enters the bucket's locks, a slice at a time, so that no number of them keeps the loop from its heartbeats. Until
     * {@code done} runs, this view is not whole, and nothing may take, end or look for a lock.
     */
    public void takeOver(Runnable done) {
        if (bucket.lockCount() == 0) {
            done.run();
        } else {
            inSlices(bucket.locks().toList(), this::inherit, done);
        }
    }

    private void inherit(HeldLock lock) {
        weigh(lock.key());
        Cell cell = byKey.inherit(lock.key());
        HeldLock other = cell.lock;
        if (other == null || lock.start() < other.start()) {
            cell.lock = lock;
            cell.lockedAt = silences.since(Owner.of(lock));
        }
        if (other != null) {
            queuedLocks
                    .computeIfAbsent(cell.key, _ -> new PriorityQueue<>(Comparator.comparingLong(HeldLock::start)))
                    .add(lock.start() < other.start() ? other : lock);
        }
        lastLockNumber = Math.max(lastLockNumber, lock.number());
    }

    /** For a step that hashes, sorts or writes the key. */
    public void weigh(ByteString key) {
        context.searches.passed(key.size() / KEY_BYTES_PER_STEP);
    }

    /** Takes the step for each, in as many turns as that needs. Nothing more runs once the tenure is over. */
    public <T> void inSlices(Iterable<T> some, Consumer<T> step, Runnable done) {
        Iterator<T> left = some.iterator();
        context.searches.run(() -> {
            for (int i = 0; i < context.searches.sliceKeys() && left.hasNext() && !tenure.isOver(); i++) {
                context.searches.passed(1);
                step.accept(left.next());
            }
            if (!left.hasNext() && !tenure.isOver()) {
                done.run();
            }
            return left.hasNext() && !tenure.isOver();
        });
    }

    public @Nullable Cell find(ByteString key) {
        return byKey.find(key);
    }

    /** The caller leaves it in use, or calls {@link #tidy}. */
    public Cell obtain(ByteString key) {
        return byKey.obtain(key);
    }

    /** A copy. */
    public List<Cell> all() {
        return byKey.toList();
    }

    public List<Cell> within(RowSpan span) {
        if (span.end() == null) {
            Cell cell = find(span.from());
            return cell == null ? List.of() : List.of(cell);
        }
        List<Cell> found = byKey.within(Span.of(span));
        context.searches.passed(found.size());
        return found;
    }

    /**
     * Shows the span's cells to the visitor, at least one slice, for as long as it returns true and the call is unanswered.
     * That may take many turns. A cell that comes meanwhile may be missed, and the rows show all of one that goes.
     */
    public void search(Span span, boolean backwards, Call call, Predicate<Slice> visitor) {
        context.searches.run(new BooleanSupplier() {
            private Span rest = span;

            @Override
            public boolean getAsBoolean() {
                if (tenure.isOver() || call.isAnswered()) {
                    return false;
                } else if (!byKey.prepareSlices()) {
                    context.searches.passed(context.searches.sliceKeys());
                    return true;
                }
                Slice slice = byKey.slice(rest, backwards);
                context.searches.passed(slice.cells.size());
                rest = Objects.requireNonNullElse(slice.rest, rest);
                return visitor.test(slice) && slice.rest != null;
            }
        });
    }

    /** The same for the cells that there are now, in any order, which spares sorting them. {@code done} follows the last. */
    public void pass(Consumer<Cell> visitor, Runnable done) {
        inSlices(byKey.toList(), visitor, done);
    }

    /** Whether no key is in use, so that the rows show all. */
    public boolean isIdle() {
        return byKey.isEmpty();
    }

    public void tidy(Cell cell) {
        cell.forgetThrough(proposals.written());
        if (cell.isIdle()) {
            byKey.remove(cell);
        }
    }

    /** Locks are numbered in the order in which they are taken. */
    public long lastLockNumber() {
        return lastLockNumber;
    }

    public long fence() {
        return fence;
    }

    /** The rows may lack the versions and markers of a transaction that started below this. */
    public long oldest() {
        return Math.max(context.safePoint(), bucket.availability().readableFrom());
    }

    public Records records() {
        Excused excused = context.layout.excused();
        return new Records(
                context.safePoint(),
                bucket.availability().readableFrom(),
                bucket.fence(),
                bucket.doubt(),
                bucket.outcomes().wholeFrom(),
                bucket.outcomes().listedFrom(context.safePoint()),
                excused.isInForce() ? excused.excusal().getSince() : Long.MAX_VALUE);
    }

    public long doubt() {
        return bucket.doubt();
    }

    /** See {@link Bucket#floor}. */
    public long floor() {
        return bucket.floor();
    }

    public DoubtCheck doubts(long snapshot) {
        return DoubtCheck.of(bucket, context.layout, snapshot);
    }

    public void forgetSweeps() {
        for (long job : bucket.sweeps().jobs()) {
            if (Sweeping.isOver(job, context.layout)) {
                proposals.add(new BucketCommand.Swept(job), null);
            }
        }
    }

    public Predicate<Version> hidden() {
        return Sweeping.hidden(bucket, context.layout);
    }

    public void raiseFence(long timestamp) {
        if (timestamp > fence) {
            fence = timestamp;
            proposals.add(new BucketCommand.RaiseFence(fence), null);
        }
    }

    /** If false, the key has no commit after this start, and no marker at it. */
    public boolean mayHaveChangedSince(ByteString key, long start) {
        return Math.max(inherited, recentWrites.bound(key)) >= start;
    }

    /** Reads a small fact from the rows for a writer. When {@code done} runs, the cell has all that the read may have missed. */
    public <T> void readPinned(Cell cell, Call call, Function<Rows, T> read, Consumer<T> done) {
        readPinned(List.of(cell), call, read, done);
    }

    public <T> void readPinned(List<Cell> pinned, Call call, Function<Rows, T> read, Consumer<T> done) {
        Cell.Pin pin = new Cell.Pin(call, proposals.written());
        for (Cell cell : pinned) {
            if (cell.pins == null) {
                cell.pins = new ArrayList<>();
            }
            cell.pins.add(pin);
        }
        Runnable unpin = () -> {
            for (Cell cell : pinned) {
                if (cell.pins != null) {
                    cell.pins.remove(pin);
                }
                tidy(cell);
            }
        };
        Consumer<T> found = result -> {
            // The pin of a call that was answered meanwhile has kept nothing.
            if (!call.isAnswered()) {
                done.accept(result);
            }
            unpin.run();
        };
        tenure.read(call, read, _ -> 0, found, unpin);
    }

    public Batch lock(Cell cell, Step step) {
        boolean isStamped = Math.abs(context.clock.witnessed() - stampedMillis) >= STAMP_MILLIS;
        if (isStamped) {
            stampedMillis = context.clock.witnessed();
        }
        boolean hasFootprint = context.layout.featureLevel() >= FeatureLevel.DOUBTS;
        HeldLock lock = new HeldLock(
                ++lastLockNumber,
                step.timestamp,
                step.key,
                lastPrimary.primary(step.primary, step.key),
                step.value,
                hasFootprint ? lastPrimary.footprint(step.footprint) : null,
                hasFootprint ? step.link : 0);
        cell.owner = step.client;
        cell.lock = lock;
        cell.lockedAt = context.now();
        cell.lockBatch = proposals.add(new BucketCommand.Lock(lock, isStamped ? stampedMillis : 0), cell);
        return cell.lockBatch;
    }

    /** The bucket has a copy of the request's bytes, and the node's limit on locks counts only one. */
    private void shareBytes(Cell cell) {
        if (cell.lock != null && cell.lockBatch.applied) {
            HeldLock applied = Objects.requireNonNullElse(bucket.findLock(cell.lock.number()), cell.lock);
            cell.key = applied.key();
            cell.lock = applied;
        }
    }

    /** Whether somebody waits for what applying its commit will set off. */
    public boolean isCommitAwaited(Cell cell) {
        return bucket.pending().concerns(cell.key);
    }

    /** For a secondary, or a lock whose outcome is known. */
    public void commit(Cell cell, long commit) {
        commit(cell, commit, 0, false);
    }

    /** For the primary. Nobody may rely on the commit until it is applied. */
    public Batch decide(Cell cell, long commit, long excusal) {
        return commit(cell, commit, excusal, true);
    }

    private Batch commit(Cell cell, long commit, long excusal, boolean deciding) {
        HeldLock lock = Objects.requireNonNull(cell.lock);
        if (isCommitAwaited(cell)) {
            proposals.hurry();
        }
        BucketCommand command = new BucketCommand.Commit(lock.number(), commit, excusal);
        return conclude(cell, command, lock.start(), commit, lock, deciding);
    }

    /** Leaves a marker, lock or no lock, so that a late prewrite is refused. */
    public Batch rollBack(Cell cell, long start, boolean deciding) {
        long lock = cell.isLockedBy(start) ? cell.lockNumber() : 0;
        BucketCommand command = lock != 0 && cell.key.size() >= KEY_BYTES_PER_STEP
                ? new BucketCommand.Unlock(start, lock)
                : new BucketCommand.Rollback(cell.key, start, lock);
        return conclude(cell, command, start, 0, null, deciding);
    }

    public static boolean isLong(ByteString key) {
        return key.size() > SHORT_KEY_BYTES;
    }

    public void afterUnlock(Cell cell, Call call, Runnable action) {
        if (cell.lockWaiters == null) {
            cell.lockWaiters = new Waiters();
        }
        cell.lockWaiters.add(call, action);
        call.heldUpBy(() -> cell.describeLock(context.now()));
        call.waitsFor(cell.key);
        want(cell);
    }

    public void onWanted(Consumer<Cell> listener) {
        onWanted = listener;
    }

    /** Somebody is held up by the key's lock, if it has one. */
    public void want(Cell cell) {
        if (cell.lock != null && !cell.wanted) {
            cell.wanted = true;
            cell.wantedAt = context.now();
            onWanted.accept(cell);
        }
    }

    private Batch conclude(
            Cell cell, BucketCommand command, long start, long commit, @Nullable HeldLock committed, boolean deciding) {
        Batch batch = proposals.add(command, cell);
        cell.outcomes = new Cell.Outcome(start, commit, committed, batch, cell.outcomes);
        recentWrites.record(cell.key, Math.max(start, commit));
        if (deciding) {
            cell.decidingBatch = batch;
        }
        Queue<HeldLock> queued = queuedLocks.isEmpty() ? null : queuedLocks.get(cell.key);
        if (cell.isLockedBy(start) && queued != null && !queued.isEmpty()) {
            cell.lock = queued.remove();
        } else if (cell.isLockedBy(start)) {
            Waiters waiters = cell.lockWaiters;
            cell.lock = null;
            cell.lockWaiters = null;
            cell.wanted = false;
            cell.owner = ByteString.EMPTY;
            if (waiters != null) {
                waiters.release();
            }
            turns.unlocked(cell);
        }
        return batch;
    }
}
