package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Environment;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Excused;
import io.lhstore.protocol.table.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Batches the node's use of its rows. Changes are written a tick's worth at a time, and only after the log records
 * that caused them are durable, so the rows are never ahead of the log.
 */
public final class SharedRows {
    /** Enough to spread the cost of a hand-off, and few enough to keep a cold disk's queue busy. */
    private static final int READS_PER_TASK = 8;

    private static final int BYTES_AT_ONCE = 32 << 10;
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final Environment environment;
    private final SharedLog log;
    private final Layout layout;
    private final long batchBytes;

    private RowBatch changes = new RowBatch();
    private List<Runnable> afterChanges = new ArrayList<>();
    private long changeBytes;
    private long writingBytes;
    private long bytesAtOnce;
    private boolean awaited;
    private int unfinishedReads;

    /** Each does its read, and returns what to do with the result on the node's thread. */
    private List<Function<Rows, Fetched>> reads = new ArrayList<>();

    SharedRows(Environment environment, SharedLog log, Layout layout, long batchBytes) {
        this.layout = layout;
        this.environment = environment;
        this.log = log;
        this.batchBytes = batchBytes;
    }

    public void change(RowChange change) {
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
                        ? excusal < excused.excusal().getVersion()
                        : excused.contains(Keys.position(primary)))) {
            mark(version);
        }
        change(version);
    }

    /** From a snapshot, whose sender may not have made its markers yet. */
    public void receive(RowChange change) {
        if (change instanceof RowChange.Version version && layout.excused().concerns(version.start())) {
            mark(version);
        }
        change(change);
    }

    private void mark(RowChange.Version version) {
        change(new RowChange.CommitMarker(version.key(), version.start(), version.commit()));
    }

    /** Runs the action once reads see all earlier changes. */
    public void afterWritten(Runnable action) {
        afterChanges.add(action);
    }

    /** Somebody waits: don't gather for longer than this pass of the loop. */
    public void writeSoon() {
        awaited = true;
    }

    /** Reads in a batch with others, which ends early once the {@code bytes} of its results are many. */
    public <T> void read(Function<Rows, T> read, ToLongFunction<T> bytes, Consumer<T> done) {
        Consumer<T> counted = counted(done);
        enqueue(rows -> {
            T result = read.apply(rows);
            return new Fetched(() -> counted.accept(result), bytes.applyAsLong(result));
        });
    }

    /** The reads that the workers have not finished. Behind a stuck disk, they outlast the requests that caused them. */
    public int unfinishedReads() {
        return unfinishedReads;
    }

    private <T> Consumer<T> counted(Consumer<T> done) {
        unfinishedReads++;
        return result -> {
            unfinishedReads--;
            done.accept(result);
        };
    }

    /** See {@link Rows#readAtOnce}. A pass of the loop that has much to read leaves the rest to the reading threads. */
    public Rows.@Nullable Answer readAtOnce(ByteString key, long before) {
        Rows.Answer answer = bytesAtOnce < BYTES_AT_ONCE ? environment.rows().readAtOnce(key, before) : null;
        if (answer != null && answer.version() != null) {
            bytesAtOnce += answer.version().bytes();
        }
        return answer;
    }

    private void enqueue(Function<Rows, Fetched> read) {
        reads.add(read);
        if (reads.size() == READS_PER_TASK) {
            startReads();
        }
    }

    /** For work that may take long. */
    public <T> void inBulk(Function<Rows, T> work, Consumer<T> done) {
        environment.workers().run(Lane.BULK, () -> work.apply(environment.rows()), counted(done));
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
    public void export(Range range, Consumer<Rows.Export> opened) {
        open(rows -> rows.export(range), opened);
    }

    /** The same for {@link Rows#commits}. */
    public void commits(Range range, Consumer<Rows.Export> opened) {
        open(rows -> rows.commits(range), opened);
    }

    private void open(Function<Rows, Rows.Export> export, Consumer<Rows.Export> opened) {
        startWrite();
        log.afterSync(() -> environment.workers().run(Lane.WRITE, () -> export.apply(environment.rows()), opened));
    }

    public void flush() {
        bytesAtOnce = 0;
        if (awaited || changeBytes >= batchBytes) {
            startWrite();
        }
        startReads();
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
        List<Function<Rows, Fetched>> batch = reads;
        reads = new ArrayList<>();
        environment.workers().run(Lane.READ, () -> fetch(batch), fetched -> {
            fetched.forEach(result -> result.done().run());
            batch.subList(fetched.size(), batch.size()).forEach(this::enqueue);
        });
    }

    /** Stops early after large values: all of them at once might not fit in memory. */
    private List<Fetched> fetch(List<Function<Rows, Fetched>> batch) {
        List<Fetched> fetched = new ArrayList<>(batch.size());
        for (long bytes = 0;
                fetched.size() < batch.size() && bytes < batchBytes;
                bytes += fetched.getLast().bytes()) {
            fetched.add(batch.get(fetched.size()).apply(environment.rows()));
        }
        return fetched;
    }

    private record Fetched(Runnable done, long bytes) {}
}
