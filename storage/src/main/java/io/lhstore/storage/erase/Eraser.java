package io.lhstore.storage.erase;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.ScrubProgress;
import io.lhstore.storage.gc.Compactor;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.State;
import io.lhstore.storage.rocks.Table;
import io.lhstore.storage.rows.LiveValues;
import io.lhstore.storage.rows.LongBurials;
import io.lhstore.storage.rows.Pruning;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.Staging;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.scrub.Scrub;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Goes round the positions in steps, once in three quarters of the time that erasure may take. A step {@linkplain
 * Scrub scrubs} its range, prunes and compacts the tables, blanks the dead values, and renews the checkpoint's table and
 * RocksDB's manifest. Steps are {@linkplain StepPace paced} to leave the last eighth of the time unused. See journal/erasure.md.
 */
public final class Eraser {
    /** Old checkpoints go only in a step, so even the smallest node takes several in a round. */
    private static final int LEAST_STEPS = 4;

    private static final int FILES_AT_ONCE = 4;

    /** The least time that erasure promises to keep. */
    private static final long LEAST_DEADLINE_MILLIS = 60_000;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final LongBurials burials;
    private final Compactor compactor;
    private final LongPredicate isExported;
    private final Consumer<Table> checkTable;
    private final Sectors sectors;
    private volatile @Nullable Step step;
    private volatile long ageMillis;
    private volatile boolean yields;
    private volatile ScrubProgress progress;

    /** While the floor keeps up with the last stamp of the step before, compactions find all that is dead. */
    private long stampAtLastStep = Long.MAX_VALUE;

    private long lastCallMillis;
    private long lastGapMillis;
    private volatile long bytesPerCall;

    /** For each sector, what its last step {@linkplain Pruning#leftToFloor left to the floor}. */
    private final long[] leftToFloor = new long[Sectors.COUNT];

    // Unix times, in the future until there is one.
    private volatile long leftSinceMillis = Long.MAX_VALUE;
    private volatile long firstCallMillis = Long.MAX_VALUE;
    private volatile long oldestMillis = Long.MAX_VALUE;
    private volatile long erasedThroughMillis = Long.MAX_VALUE;
    private volatile long caughtUpMillis = Long.MAX_VALUE;

    public Eraser(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            LongBurials burials,
            Compactor compactor,
            LongPredicate isExported,
            Consumer<Table> checkTable)
            throws RocksDBException {
        this.database = database;
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.burials = burials;
        this.compactor = compactor;
        this.isExported = isExported;
        this.checkTable = checkTable;
        sectors = new Sectors(State.ERASED.read(database));
        progress = sectors.progress();
        if (sectors.oldestMillis() != 0) {
            oldestMillis = sectors.oldestMillis();
            erasedThroughMillis = sectors.erasedThroughMillis();
        }
    }

    /** What the floor had passed so long before the last call is in no table and no value file. */
    public long ageMillis() {
        return ageMillis;
    }

    /** The Unix time at which the last step began in the range that has waited longest. */
    public long oldestMillis() {
        return oldestMillis;
    }

    /** A step erases nothing that was deleted after this time, so it counts only up to then. */
    public void caughtUpAt(long millis) {
        caughtUpMillis = millis;
    }

    /** It goes by the caller's clock, since calls may have stopped. */
    public boolean isLate(long now, long withinMillis) {
        long deadline = Math.max(withinMillis, LEAST_DEADLINE_MILLIS);
        return now - erasedThroughMillis > deadline || now - leftSinceMillis > deadline / 4;
    }

    /** For what has waited since that time to be erased. */
    public static boolean isPastDeadline(long sinceMillis, long now, long withinMillis) {
        return now - sinceMillis > Math.max(withinMillis, LEAST_DEADLINE_MILLIS);
    }

    /** A node that was down gets a step's time to check its files. */
    private boolean isOverdue(long now, long withinMillis) {
        long deadline = Math.max(withinMillis, LEAST_DEADLINE_MILLIS);
        return now - oldestMillis > deadline && now - firstCallMillis > deadline / 4;
    }

    public ScrubProgress scrub(long now, long withinMillis) {
        return progress.toBuilder()
                .setAgeMillis(Math.max(0, now - oldestMillis))
                .setOverdue(isOverdue(now, withinMillis))
                .build();
    }

    public void yieldToTransactions(boolean areRunning) {
        yields = areRunning;
    }

    public boolean isAtWork() {
        return step != null;
    }

    /** What the pace allowed in the last call, or 0 between steps. */
    public long bytesPerCall() {
        return bytesPerCall;
    }

    public boolean isCompacting() {
        Step current = step;
        CompletableFuture<Boolean> compacted = current == null ? null : current.compacted;
        return compacted != null && !compacted.isDone();
    }

    /** Does a bounded amount of work if the disk has room, and none otherwise. */
    public void erase(long floor, long now, long withinMillis, boolean hasRoom) throws RocksDBException {
        if (sectors.notAfter(now)) {
            writer.save(State.ERASED, sectors.save());
            if (hasRoom) {
                // A restart that finds no times counts from itself.
                writer.flush();
            }
        }
        firstCallMillis = Math.min(firstCallMillis, now);
        oldestMillis = sectors.oldestMillis();
        long roundMillis = withinMillis - withinMillis / 4;
        long caughtUp = Math.clamp(caughtUpMillis, sectors.lastCaughtUpMillis(), now);
        // Hurrying gains nothing until the node has caught up.
        long age = Math.max(now - oldestMillis, caughtUp - sectors.erasedThroughMillis());
        if (hasRoom && step == null) {
            Sectors.Span span = sectors.next(sectorsPerStep());
            Sectors.Span unfinished = sectors.nextUnfinished(this::sectorsPerStep);
            long millisForEach = Math.min(
                    roundMillis / Sectors.COUNT, sectors.millisForEach(now, caughtUp, withinMillis - withinMillis / 8));
            if (age >= roundMillis || now - sectors.newestMillis() >= roundMillis / Sectors.COUNT * span.size()) {
                step = new Step(span, now, millisForEach, caughtUp, floor, true);
            } else if (unfinished != null && filesOf(unfinished).stream().noneMatch(values::isSuspect)) {
                step = new Step(unfinished, now, millisForEach, caughtUp, floor, false);
            }
        }
        // One long gap may be a pause, or a step of the clock.
        long betweenCalls = Math.min(lastGapMillis, now - lastCallMillis);
        bytesPerCall = hasRoom && step != null ? step.pace.take(now, betweenCalls, yields) : 0;
        lastGapMillis = now - lastCallMillis;
        lastCallMillis = now;
        if (hasRoom && step != null && step.advance(floor, bytesPerCall)) {
            if (step.isInTurn) {
                sectors.erased(step.span, step.beganMillis, step.caughtUpMillis);
            }
            sectors.reached(step.span, step.hasSkipped ? Sectors.UNFINISHED : step.floor);
            long left = step.pruning == null ? 0 : step.pruning.leftToFloor();
            Arrays.fill(leftToFloor, step.span.from(), step.span.to(), left);
            step = null;
            progress = sectors.progress();
            writer.save(State.ERASED, sectors.save());
            writer.flush();
        }
        if (now - caughtUp > Math.max(withinMillis, LEAST_DEADLINE_MILLIS) / 100) {
            // Late deletions get stamps that the floor may not pass, so the next step prunes.
            stampAtLastStep = Long.MAX_VALUE;
        }
        boolean isAnyLeft = Arrays.stream(leftToFloor).anyMatch(stamp -> stamp != 0 && stamp >= floor);
        long leftSince = Math.min(isAnyLeft ? now : Long.MAX_VALUE, sectors.unfinishedSinceMillis());
        leftSinceMillis = leftSince == Long.MAX_VALUE ? leftSince : Math.min(leftSinceMillis, leftSince);
        oldestMillis = sectors.oldestMillis();
        erasedThroughMillis = sectors.erasedThroughMillis();
        ageMillis = now - erasedThroughMillis;
    }

    /** Each step first merges level 0 into the next, so it takes about as much again from the other levels. */
    private int sectorsPerStep() {
        long sectors = Sectors.COUNT * database.jobSizes.firstLevelBytes() / (database.tableBytesIn(Range.ALL) + 1);
        return Integer.highestOneBit(Math.clamp(sectors, 1, Sectors.COUNT / LEAST_STEPS));
    }

    private List<ValueFile> filesOf(Sectors.Span span) {
        return values.files().stream()
                .filter(file -> span.range().contains(file.range.first()))
                .sorted(Comparator.comparingLong((ValueFile file) -> file.range.first())
                        .thenComparingLong(file -> file.range.last()))
                .toList();
    }

    private final class Step {
        final Sectors.Span span;
        final long beganMillis;
        final long caughtUpMillis;
        final long floor;
        final StepPace pace;

        /** If not, it makes up for what an earlier one has skipped, and the round keeps its order. */
        final boolean isInTurn;

        boolean hasSkipped;

        /** Whether anything can have died in it since its last step. */
        private final boolean isStale;

        /** Those of one range follow each other. A file that is wider than the span goes with its first position. */
        private final Deque<Blanking.Part> parts = new ArrayDeque<>();

        private final Scrub scrub;
        final @Nullable Pruning pruning;

        /** RocksDB's sequence number after the pruning. An export from before it keeps dead values in the tables. */
        private long prunedAt;

        private @Nullable LiveValues live;
        private @Nullable Blanking blanking;
        private volatile @Nullable CompletableFuture<Boolean> compacted;

        Step(Sectors.Span span, long beganMillis, long millisForEach, long caughtUpMillis, long floor, boolean isInTurn)
                throws RocksDBException {
            this.span = span;
            this.beganMillis = beganMillis;
            this.caughtUpMillis = caughtUpMillis;
            this.floor = floor;
            this.isInTurn = isInTurn;
            isStale = !sectors.isErasedThrough(span, writer.stamp());
            List<ValueFile> files = filesOf(span);
            if (isStale) {
                files.forEach(file -> parts.add(new Blanking.Part(file, file.length)));
            }
            // The manifest is renewed by a compaction of the state, which so has a table for certain.
            writer.save(State.ERASED, sectors.save());
            writer.flush();
            // Blanking reads the value files anyway. A compaction would meet damage too, but then stops all writes.
            scrub = new Scrub(database, span.range(), checkTable, values, isStale ? List.of() : files);
            pruning =
                    floor <= stampAtLastStep ? new Pruning(database, reader, writer, burials, rangeWithFiles()) : null;
            stampAtLastStep = writer.stamp();
            // The scrub, the pruning and the surveys of blanking each pass the tables.
            int passes = 1 + (pruning == null ? 0 : 1) + (parts.isEmpty() ? 0 : 1);
            long bytes = passes * database.tableBytesIn(span.range()) + ValueFile.bytesOf(files);
            pace = new StepPace(beganMillis, millisForEach * span.size(), bytes);
        }

        private Range rangeWithFiles() {
            long last = parts.stream()
                    .map(part -> part.file().range.last())
                    .reduce(span.range().last(), BinaryOperator.maxBy(Long::compareUnsigned));
            return new Range(span.range().first(), last);
        }

        /** Returns whether it is done. */
        boolean advance(long currentFloor, long budget) throws RocksDBException {
            if (!scrub.isDone()) {
                scrub.advance(budget);
                if (!scrub.isDone()) {
                    return false;
                }
            }
            if (pruning != null && !pruning.isDone()) {
                pruning.advance(budget);
                if (!pruning.isDone()) {
                    return false;
                }
                writer.flush();
                prunedAt = database.rocks.getLatestSequenceNumber();
            }
            long oldestExport = database.rocks.getLongProperty("rocksdb.oldest-snapshot-sequence");
            if (oldestExport != 0 && oldestExport < prunedAt) {
                return false;
            }
            try {
                while (budget > 0 && (blanking != null || !parts.isEmpty())) {
                    blanking = blanking == null ? nextBlanking() : blanking;
                    budget = blanking.advance(budget, currentFloor);
                    hasSkipped |= blanking.hasSkipped();
                    blanking = blanking.isDone() ? null : blanking;
                }
            } catch (IOException e) {
                throw values.failure(e);
            }
            if (compacted == null || (compacted.isDone() && !Staging.join(compacted))) {
                compacted = compactor.erase(isStale ? span.range() : null);
            }
            return blanking == null && parts.isEmpty() && compacted.isDone() && Staging.join(compacted);
        }

        private Blanking nextBlanking() {
            List<Blanking.Part> some = new ArrayList<>();
            Range range = parts.getFirst().file().range;
            for (long left = FILES_AT_ONCE * values.fileBytes();
                    left > 0
                            && !parts.isEmpty()
                            && parts.getFirst().file().range.equals(range);
                    left -= some.getLast().end()) {
                some.add(parts.removeFirst());
            }
            if (live == null || !live.covers(some.getLast().file())) {
                live = new LiveValues(
                        reader,
                        writer,
                        some.stream().map(Blanking.Part::file).toList(),
                        parts.stream().map(Blanking.Part::file).toList());
            }
            return new Blanking(database, values, live, writer, isExported, some);
        }
    }
}
