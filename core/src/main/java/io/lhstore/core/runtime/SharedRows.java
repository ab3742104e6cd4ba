package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Environment;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.Holes;
import io.lhstore.core.io.KeptRows;
import io.lhstore.core.io.Mending;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Excused;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Batches the node's use of its rows. Changes gather unless somebody waits for them, and are written only after the log records
 * that caused them are durable, so the rows are never ahead of the log.
 */
public final class SharedRows {
    /** Is told of each change as it is made. */
    public interface Watcher {
        void changed(RowChange change);

        /** It may call the supplier on any thread. */
        void changedLater(Supplier<List<RowChange>> changes);

        /** If not, it need not keep what a snapshot brings there, which could fill the heap. */
        boolean watches(Range range);
    }

    /** How often a read that no call waits for tries a hole again. */
    private static final long HOLE_RETRY_MICROS = 250_000;

    /** The keys of a task wait for the disk together. */
    private static final int KEYS_PER_TASK = 32;

    /** Other reads wait one after another, so each counts for this many, which keeps a cold disk's queue busy. */
    private static final int KEYS_PER_OTHER_READ = 4;

    /** Reached only if a disk is slow. Most batches end sooner. */
    private static final int GATHER_MILLIS = 2;

    /** Each write wakes two threads, and finds the writer's code and tables gone from the processor's cache. */
    private static final int WRITE_EVERY_MILLIS = 50;

    private static final int BYTES_AT_ONCE = 32 << 10;
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final Environment environment;
    private final SharedLog log;
    private final Layout layout;
    private final long batchBytes;
    private final Counters counters;
    private final Clock clock;
    private Mending mending = Mending.NONE;
    private @Nullable Watcher watcher;

    private RowBatch changes = new RowBatch();
    private List<Runnable> afterChanges = new ArrayList<>();
    private long changeBytes;
    private long writingBytes;
    private long bytesAtOnce;
    private boolean awaited;
    private long writeAt;
    private int unfinishedReads;

    /** While the last batch has only keys and is running, the next keys gather until this time at most. */
    private long gatherUntil = Long.MIN_VALUE;

    private long batches;

    private List<Read> reads = new ArrayList<>();
    private int gathered;

    SharedRows(Environment environment, SharedLog log, Layout layout, long batchBytes, Counters counters, Clock clock) {
        this.clock = clock;
        this.counters = counters;
        this.layout = layout;
        this.environment = environment;
        this.log = log;
        this.batchBytes = batchBytes;
    }

    public void mendWith(Mending mending) {
        this.mending = mending;
    }

    public Mending mending() {
        return mending;
    }

    /** They may lag behind the changes that are not written yet. */
    public Holes holes() {
        return environment.rows().holes();
    }

    /** See {@link Rows#mayRegain}. */
    public boolean mayRegain(Span span) {
        return environment.rows().mayRegain(span) && !Plants.isOn("unreadable-value-moves-away");
    }

    public List<KeptRows.Copy> keptAtStart() {
        return environment.rows().kept().list();
    }

    public void watch(@Nullable Watcher watcher) {
        this.watcher = watcher;
    }

    public void change(RowChange change) {
        if (watcher != null) {
            watcher.changed(change);
        }
        changes.add(change);
        changeBytes += ROW_OVERHEAD_BYTES;
        if (change instanceof RowChange.Version version) {
            changeBytes += version.bytes();
        } else if (change instanceof RowChange.RollbackMarker marker) {
            changeBytes += marker.key().size();
        } else if (change instanceof RowChange.CommitMarker marker) {
            changeBytes += marker.key().size();
        }
    }

    /** So many changes of about that size each, which are made on the writing thread when their turn comes. */
    public void changeLater(int count, int bytesEach, Supplier<List<RowChange>> later) {
        if (watcher != null) {
            watcher.changedLater(later);
        }
        long bytes = (long) count * (bytesEach + ROW_OVERHEAD_BYTES);
        changes.defer(later, bytes);
        changeBytes += bytes;
    }

    /**
     * A version from a lock. It gets a marker if its transaction may have a lock in an {@linkplain Excused excused}
     * bucket, or has its primary there: a recovery may then need it for proof.
     *
     * @param excusal for a primary, the oldest under which one of the transaction's locks was found to be elsewhere
     */
    public void commit(RowChange.Version version, ByteString primary, long excusal) {
        Excused excused = layout.excused();
        if (excused.isInForce()
                && (primary.equals(version.key())
                        ? excusal < excused.excusal().getVersion() && !Plants.isOn("excuse-trusts-silence")
                        : excused.contains(
                                Keys.position(Plants.isOn("excuse-forgets-proof") ? version.key() : primary)))) {
            change(version.marker());
        }
        change(version);
    }

    /** See {@link Rows#expectCopy}. Not in a replay, when the rows may be ahead of the changes. */
    public void expectCopy(Range range) {
        inOrder(
                rows -> {
                    rows.expectCopy(range);
                    return range;
                },
                _ -> {});
    }

    /** From a snapshot, whose sender may not have made its markers yet. */
    public void receiveLater(Range range, int bytes, Supplier<List<RowChange>> later) {
        UnaryOperator<List<RowChange>> receiver = receiver();
        Supplier<List<RowChange>> received = () -> receiver.apply(later.get());
        if (watcher != null && watcher.watches(range)) {
            watcher.changedLater(received);
        }
        changes.defer(received, bytes);
        changeBytes += bytes;
    }

    /** Adds those markers to another node's rows. Any thread may use it. */
    public UnaryOperator<List<RowChange>> receiver() {
        Excused excused = layout.excused();
        return received -> {
            List<RowChange> all = new ArrayList<>();
            for (RowChange change : received) {
                if (change instanceof RowChange.Version version
                        && excused.concerns(version.start())
                        && !Plants.isOn("excuse-trusts-snapshot")) {
                    all.add(version.marker());
                }
                all.add(change);
            }
            return all;
        };
    }

    /** Runs the action once reads see all earlier changes. */
    public void afterWritten(Runnable action) {
        afterChanges.add(action);
    }

    /** As {@link #afterWritten}, for a caller that asks again and again: it drops an action that would need a write of its own. */
    public void maybeAfterWritten(Runnable action) {
        if (!changes.isEmpty()) {
            afterWritten(action);
        } else if (writingBytes == 0) {
            action.run();
        }
    }

    public void tick() {
        awaited |= clock.now() >= writeAt;
    }

    /** Somebody waits: don't gather for longer than this pass of the loop. */
    public void writeSoon() {
        awaited = true;
    }

    /**
     * Reads in a batch with others, which ends early once the {@code bytes} of its results are many.
     *
     * @param key the one whose value it reads, or null if it does anything else
     */
    public <T> void read(
            @Nullable ByteString key,
            Function<Rows, T> read,
            ToLongFunction<T> bytes,
            Consumer<T> done,
            Consumer<HoleException> damaged) {
        read(key, read, bytes, done, damaged, () -> true, () -> {});
    }

    /** The same, if it is still wanted when its turn comes, which is asked on any thread. Otherwise {@code dropped} runs. */
    public <T> void read(
            @Nullable ByteString key,
            Function<Rows, T> read,
            ToLongFunction<T> bytes,
            Consumer<T> done,
            Consumer<HoleException> damaged,
            BooleanSupplier wanted,
            Runnable dropped) {
        unfinishedReads++;
        enqueue(new Read(
                key,
                wanted,
                rows -> wanted.getAsBoolean() ? attempt(rows, read, bytes, done, damaged) : new Fetched(dropped, 0)));
    }

    private <T> Fetched attempt(
            Rows rows,
            Function<Rows, T> read,
            ToLongFunction<T> bytes,
            Consumer<T> done,
            Consumer<HoleException> damaged) {
        try {
            T result = read.apply(rows);
            return new Fetched(() -> done.accept(result), bytes.applyAsLong(result));
        } catch (HoleException hole) {
            return new Fetched(() -> met(hole, damaged), 0);
        }
    }

    private void met(HoleException hole, Consumer<HoleException> damaged) {
        counters.add(Counter.DAMAGED_READS, 1);
        mending.hasten(hole.key());
        damaged.accept(hole);
    }

    private void finish(Fetched read) {
        unfinishedReads--;
        read.done().run();
    }

    /** Answers a call whose read has met a hole. Its sender tries again, unless there is nothing to wait for. */
    public void refuse(Call call, HoleException hole) {
        String keys = mending.name(hole.key());
        if (mending.lostIn(Span.of(hole.key())).isEmpty()) {
            call.reply(
                    Code.RETRY,
                    "the leader's copy of " + keys
                            + " is damaged, and no other replica has mended it yet: start any node that is down");
            return;
        }
        // A later transaction may write the key. An outcome that is lost must not pass for a refusal.
        Code code = switch (call.request().getOperationCase()) {
            case PREWRITE -> Code.CONFLICT;
            case COMMIT, CHECK -> Code.RETRY;
            default -> Code.INVALID;
        };
        call.reply(Response.newBuilder()
                .setCode(code)
                .setReason(call.request().getCheck().getRecovering() ? Doubts.OUTCOME_LOST : "")
                .setDetail("the disks are damaged: no replica has a sound copy of " + keys));
    }

    /** The reads that the workers have not finished. Behind a stuck disk, they outlast the requests that caused them. */
    public int unfinishedReads() {
        return unfinishedReads;
    }

    /** See {@link Rows#readAtOnce}. A pass of the loop that has much to read leaves the rest to the reading threads. */
    public Rows.@Nullable Answer readAtOnce(ByteString key, long before) {
        Rows.Answer answer = bytesAtOnce < BYTES_AT_ONCE ? environment.rows().readAtOnce(key, before) : null;
        if (answer != null && answer.version() != null) {
            bytesAtOnce += answer.version().bytes();
        }
        return answer;
    }

    private void enqueue(Read read) {
        reads.add(read);
        gathered += read.key == null ? KEYS_PER_OTHER_READ : 1;
        if (gathered >= KEYS_PER_TASK) {
            startReads();
        }
    }

    /** For work that may take long. If it meets a hole, it is done again until that is gone, as if the disk were slow. */
    public <T> void inBulk(Function<Rows, T> work, Consumer<T> done) {
        inBulk(work, done, _ -> environment.workers().after(HOLE_RETRY_MICROS, () -> inBulk(work, done)));
    }

    public <T> void inBulk(Function<Rows, T> work, Consumer<T> done, Consumer<HoleException> damaged) {
        unfinishedReads++;
        environment
                .workers()
                .run(Lane.BULK, () -> attempt(environment.rows(), work, _ -> 0, done, damaged), this::finish);
    }

    public void inBulk(Consumer<Rows> work, Runnable done) {
        environment
                .workers()
                .run(
                        Lane.BULK,
                        () -> {
                            work.accept(environment.rows());
                            return done;
                        },
                        Runnable::run);
    }

    /** The export holds exactly the changes made before this call. */
    public void export(Span span, Consumer<Rows.Export> opened) {
        inOrder(rows -> rows.export(span), opened);
    }

    /** The same for {@link Rows#commits}. */
    public void commits(Range range, Consumer<Rows.Export> opened) {
        inOrder(rows -> rows.commits(range), opened);
    }

    /** The same for {@link Rows#history}. */
    public void history(Range range, Consumer<Rows.Export> opened) {
        inOrder(rows -> rows.history(range), opened);
    }

    private <T> void inOrder(Function<Rows, T> step, Consumer<T> done) {
        startWrite();
        log.afterSync(() -> environment.workers().run(Lane.WRITE, () -> step.apply(environment.rows()), done));
    }

    public void flush() {
        bytesAtOnce = 0;
        if (awaited || changeBytes >= batchBytes) {
            startWrite();
        }
        if (clock.now() >= gatherUntil || !areOfKeys(reads)) {
            startReads();
        }
    }

    /** While the log is replayed, the node's own thread writes. */
    public void writeReplayed(long sequence, boolean evenIfFew) {
        if (!changes.isEmpty() && (evenIfFew || changeBytes >= batchBytes)) {
            changes.write(environment.rows(), sequence, batchBytes);
            changes = new RowBatch();
            changeBytes = 0;
        }
    }

    long backlogBytes() {
        return changeBytes + writingBytes;
    }

    private void startWrite() {
        awaited = false;
        if (changes.isEmpty() && afterChanges.isEmpty()) {
            return;
        }
        writeAt = clock.now() + WRITE_EVERY_MILLIS;
        RowBatch batch = changes;
        List<Runnable> actions = afterChanges;
        long bytes = changeBytes;
        changes = new RowBatch();
        afterChanges = new ArrayList<>();
        changeBytes = 0;
        writingBytes += bytes;
        log.afterSync(() -> {
            long sequence = log.durableSequence();
            environment.workers().run(Lane.WRITE, () -> write(sequence, batch, actions), done -> {
                writingBytes -= bytes;
                done.forEach(Runnable::run);
            });
        });
    }

    private List<Runnable> write(long sequence, RowBatch batch, List<Runnable> actions) {
        batch.write(environment.rows(), sequence, batchBytes);
        return actions;
    }

    private void startReads() {
        if (reads.isEmpty()) {
            return;
        }
        List<Read> batch = reads;
        reads = new ArrayList<>();
        gathered = 0;
        long number = ++batches;
        gatherUntil = areOfKeys(batch) ? clock.now() + GATHER_MILLIS : Long.MIN_VALUE;
        environment.workers().run(Lane.READ, () -> fetch(batch), fetched -> {
            if (number == batches) {
                gatherUntil = Long.MIN_VALUE;
            }
            fetched.forEach(this::finish);
            batch.subList(fetched.size(), batch.size()).forEach(this::enqueue);
        });
    }

    private static boolean areOfKeys(List<Read> reads) {
        return reads.stream().allMatch(read -> read.key != null);
    }

    /** Stops early after large values: all of them at once might not fit in memory. */
    private List<Fetched> fetch(List<Read> batch) {
        List<ByteString> keys = new ArrayList<>(batch.size());
        for (Read read : batch) {
            if (read.key != null && read.wanted.getAsBoolean()) {
                keys.add(read.key);
            }
        }
        if (keys.size() > 1) {
            environment.rows().prepareReads(keys);
        }
        List<Fetched> fetched = new ArrayList<>(batch.size());
        for (long bytes = 0;
                fetched.size() < batch.size() && bytes < batchBytes;
                bytes += fetched.getLast().bytes()) {
            fetched.add(batch.get(fetched.size()).work.apply(environment.rows()));
        }
        return fetched;
    }

    /** The work returns what to do with its result on the node's thread. */
    private record Read(@Nullable ByteString key, BooleanSupplier wanted, Function<Rows, Fetched> work) {}

    private record Fetched(Runnable done, long bytes) {}
}
