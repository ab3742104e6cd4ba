package io.lhstore.storage.erase;

import io.lhstore.protocol.Keys;
import io.lhstore.storage.gc.Survey;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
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
 * Writes zeros over the values that no read can reach, in some files of one range. Nothing moves, so this needs no
 * space, and does not wait for the safe point again. A {@link Survey} spares the newest values a lookup.
 */
final class Blanking {
    /** A file, and its length at a moment whose writes are all durable by now. */
    record Part(ValueFile file, int end) {}

    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final LongPredicate isExported;
    private final Deque<Part> parts;
    private final @Nullable Survey survey;
    private @Nullable Records records;

    /** @param isExported whether an open export may read values at a position, even ones that are gone for all others */
    Blanking(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            LongPredicate isExported,
            List<Part> parts) {
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.isExported = isExported;
        this.parts = new ArrayDeque<>(parts);
        survey = Survey.ifWorthwhile(database, parts.stream().map(Part::file).toList());
    }

    boolean isDone() {
        return parts.isEmpty();
    }

    /** Passes about so many bytes, and returns what is left of them. */
    long advance(long budget, long floor) throws IOException, RocksDBException {
        if (survey != null && !survey.isDone()) {
            return survey.advance(budget);
        }
        Part part = parts.getFirst();
        Records file = records == null ? new Records(values, part.file) : records;
        Blanks blanks = new Blanks(part.file.id);
        writer.beginErasing(part.file);
        while (budget > 0 && file.offset() < part.end && values.has(part.file)) {
            budget = findDead(file, part.end, floor, budget, blanks);
        }
        if (!blanks.isEmpty()) {
            writer.flushRemovals(floor);
            values.erase(blanks);
        }
        part.file.isBeingErased = false;
        records = file;
        if (file.offset() == part.end || !values.has(part.file)) {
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
                budget -= Survey.LOOKUP_BYTES;
                if (reader.reaches(record.key(), record.address(), floor)) {
                    continue;
                }
                if (isExported.test(Keys.position(record.key()))) {
                    file.seek((int) record.address());
                    return 0;
                }
                blanks.add(record);
            }
        }
        return budget - (file.offset() - from);
    }
}
