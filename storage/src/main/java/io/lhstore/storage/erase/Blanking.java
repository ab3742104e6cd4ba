package io.lhstore.storage.erase;

import io.lhstore.protocol.Keys;
import io.lhstore.storage.gc.Survey;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.LiveValues;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.values.Blanks;
import io.lhstore.storage.values.Records;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Erases the values that no read can reach, in some files of one range. Nothing moves, so this needs no
 * space, and does not wait for the safe point again. A {@link Survey} spares the newest values a lookup.
 */
final class Blanking {
    /** A file, and its length at a moment whose writes are all durable by now. */
    record Part(ValueFile file, int end) {}

    /** What a lookup counts for after a key's first, which has brought its versions into memory. */
    private static final int NEXT_LOOKUP_BYTES = 512;

    private final ValueLog values;
    private final LiveValues live;
    private final RowWriter writer;
    private final LongPredicate isExported;
    private final Deque<Part> parts;
    private final @Nullable Survey survey;
    private @Nullable Records records;
    private boolean hasSkipped;

    /** @param isExported whether an open export may read values at a position, even ones that are gone for all others */
    Blanking(
            Database database,
            ValueLog values,
            LiveValues live,
            RowWriter writer,
            LongPredicate isExported,
            List<Part> parts) {
        this.values = values;
        this.live = live;
        this.writer = writer;
        this.isExported = isExported;
        this.parts = new ArrayDeque<>(parts);
        survey = Survey.ifWorthwhile(database, parts.stream().map(Part::file).toList());
    }

    boolean isDone() {
        return parts.isEmpty();
    }

    /** Whether dead values may be left, in or beside pages that could not be read. */
    boolean hasSkipped() {
        return hasSkipped;
    }

    /** Passes about so many bytes, and returns what is left of them. */
    long advance(long budget, long floor) throws IOException, RocksDBException {
        if (survey != null && !survey.isDone()) {
            return survey.advance(budget);
        }
        Part part = parts.getFirst();
        Records file = records == null ? values.recordsOnDisk(part.file) : records;
        Blanks blanks = new Blanks(part.file.id);
        live.beginErasing(part.file);
        while (budget > 0 && file.offset() < part.end && values.has(part.file)) {
            budget = findDead(file, part.end, floor, budget, blanks);
        }
        if (!blanks.isEmpty()) {
            writer.flushRemovals(floor);
            values.erase(blanks);
            hasSkipped |= values.isSuspect(part.file);
        }
        hasSkipped |= file.hasSkipped();
        part.file.erasures.decrementAndGet();
        records = file;
        if (file.offset() >= part.end || !values.has(part.file)) {
            parts.removeFirst();
            records = null;
        }
        return budget;
    }

    private long findDead(Records file, int end, long floor, long budget, Blanks blanks)
            throws IOException, RocksDBException {
        int from = file.offset();
        for (ValueFile.Entry record : file.next(end)) {
            if (survey == null || !survey.found(record.address())) {
                long before = live.lookups();
                LiveValues.Verdict verdict = live.judge(record, floor, budget / NEXT_LOOKUP_BYTES);
                long lookups = live.lookups() - before;
                budget -= lookups == 0 ? 0 : Math.max(Survey.LOOKUP_BYTES, lookups * NEXT_LOOKUP_BYTES);
                if (verdict == LiveValues.Verdict.LIVE) {
                    continue;
                }
                if (verdict == LiveValues.Verdict.UNFINISHED || isExported.test(Keys.position(record.key()))) {
                    file.seek((int) record.address());
                    return 0;
                }
                blanks.add(record);
            }
        }
        return budget - (file.offset() - from);
    }
}
