package io.lhstore.storage.gc;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.storage.os.SparseFile;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.LiveValues;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.values.DeadStretches;
import io.lhstore.storage.values.Records;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Frees the dead values of the files within a range where they lie. Nothing moves, and the space is back at once. See
 * journal/punching.md.
 *
 * <p>A {@link Survey} finds the newest values, and the file system knows what has been punched before. Only the rest is
 * read. So those two spare work, and decide nothing: a record goes only if it is sound and {@link LiveValues} finds it dead.
 */
final class Punching implements Cleaning {
    /** A file after its pass, with the bytes and the number of the records that are needed. */
    record Left(ValueFile file, long neededBytes, int neededRecords) {}

    /** What it counts for to ask the file system about a gap, or to look up one more version of a key. */
    private static final int QUESTION_BYTES = 512;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final LongPredicate isExported;
    private final Deque<List<ValueFile>> batches;
    private final List<Left> left = new ArrayList<>();
    private @Nullable Batch batch;
    private long garbageBytes;
    private boolean hasLeftSome;

    /** @param batches each gets one survey */
    Punching(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            LongPredicate isExported,
            List<List<ValueFile>> batches) {
        this.database = database;
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.isExported = isExported;
        this.batches = new ArrayDeque<>(batches);
    }

    @Override
    public boolean isDone() {
        return batch == null && batches.isEmpty();
    }

    @Override
    public long garbageBytes() {
        return garbageBytes;
    }

    /** Whether more may die without another write, as the floor rises. */
    boolean hasLeftSome() {
        return hasLeftSome;
    }

    List<Left> left() {
        return left;
    }

    @Override
    public long advance(long budget, long room, long floor) throws IOException, RocksDBException {
        hasLeftSome |= floor <= writer.stamp();
        Batch current = batch == null ? new Batch(batches.removeFirst()) : batch;
        batch = current;
        long rest = current.advance(budget, floor);
        batch = current.passes.isEmpty() ? null : current;
        return rest;
    }

    private final class Batch {
        final Deque<FilePass> passes = new ArrayDeque<>();
        private final @Nullable Survey survey;

        Batch(List<ValueFile> files) {
            survey = Survey.ofPlaces(database, files);
            files.forEach(file -> passes.add(new FilePass(file, survey)));
        }

        long advance(long budget, long floor) throws IOException, RocksDBException {
            if (survey != null && !survey.isDone()) {
                return survey.advance(budget);
            }
            long rest = passes.getFirst().advance(budget, floor);
            if (passes.getFirst().isDone()) {
                left.add(passes.removeFirst().left());
            }
            return rest;
        }
    }

    private final class FilePass {
        private final ValueFile file;
        private final LiveValues live;
        private final @Nullable Survey survey;
        private final int end;

        private long @Nullable [] newest;
        private int nextNewest;
        private int offset;
        private long neededBytes;
        private int neededRecords;

        FilePass(ValueFile file, @Nullable Survey survey) {
            this.file = file;
            this.survey = survey;
            end = file.length;
            live = new LiveValues(reader, writer, List.of(file), List.of());
        }

        boolean isDone() {
            return offset >= end;
        }

        Left left() {
            return new Left(file, neededBytes + file.length - offset, neededRecords);
        }

        long advance(long budget, long floor) throws IOException, RocksDBException {
            if (newest == null) {
                newest = survey == null ? new long[0] : survey.placesIn(file);
            }
            live.beginErasing(file);
            try (SparseFile sparse = new SparseFile(values.path(file.id))) {
                DeadStretches dead = new DeadStretches(values, file, sparse);
                Records records = new Records(values, file);
                while (budget > 0 && !isDone()) {
                    int gapEnd = nextNewest < newest.length
                            ? Math.min(end, (int) (newest[nextNewest] >>> Integer.SIZE))
                            : end;
                    if (gapEnd <= offset) {
                        int bytes = (int) newest[nextNewest++];
                        need(bytes);
                        offset = Math.max(offset, gapEnd + bytes);
                    } else if (dead.isWorthPunching(offset, gapEnd)) {
                        budget = findDead(records, gapEnd, dead, budget, floor);
                    } else {
                        offset = gapEnd;
                        budget -= QUESTION_BYTES;
                    }
                }
                if (!dead.isEmpty()) {
                    writer.flushRemovals(floor);
                    garbageBytes += dead.punch();
                }
            } finally {
                file.erasures.decrementAndGet();
            }
            return budget;
        }

        /** Goes through the next few records of a gap. */
        private long findDead(Records records, int gapEnd, DeadStretches dead, long budget, long floor)
                throws IOException, RocksDBException {
            int from = offset;
            records.seek(from);
            List<ValueFile.Entry> some = records.nextIfSound(gapEnd);
            if (some == null) {
                // Damage is for the scrub. And a version in a hole may point into the middle of an erased record.
                neededBytes += gapEnd - offset;
                offset = gapEnd;
                return budget - Survey.LOOKUP_BYTES;
            }
            for (ValueFile.Entry record : some) {
                dead.add(offset, (int) record.address());
                offset = (int) record.address();
                long before = live.lookups();
                LiveValues.Verdict verdict = live.judge(record, floor, budget / QUESTION_BYTES);
                long lookups = live.lookups() - before;
                budget -= lookups == 0 ? 0 : Math.max(Survey.LOOKUP_BYTES, lookups * QUESTION_BYTES);
                if (verdict == LiveValues.Verdict.UNFINISHED) {
                    return 0;
                }
                boolean isLive = verdict == LiveValues.Verdict.LIVE && !Plants.isOn("punch-takes-history");
                boolean isSent = !isLive && isExported.test(Keys.position(record.key()));
                hasLeftSome |= isSent;
                if (isLive || isSent) {
                    need(record.bytes());
                    offset += record.bytes();
                }
            }
            dead.add(offset, records.offset());
            offset = records.offset();
            return budget - (offset - from);
        }

        private void need(int bytes) {
            neededBytes += bytes;
            neededRecords++;
        }
    }
}
