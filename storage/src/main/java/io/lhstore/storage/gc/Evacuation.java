package io.lhstore.storage.gc;

import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.Rewrites;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.values.Records;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Empties some value files of one range: it reads them in order, writes the values that are still their key's newest
 * again, and retires each file. The other values are needed only until the safe point passes the versions that replaced
 * them, and the file is freed then.
 *
 * <p>A {@link Survey} of the range says which values are alive. A key is looked up only if it was written since, or if the
 * range is too wide for its files to be worth a survey, as for the files of format 1.
 */
final class Evacuation {
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final Deque<ValueFile> files;
    private final LongAdder bytesMoved;
    private final Rewrites rewrites;
    private final @Nullable Survey survey;

    /** Of the first file, once it has been begun. */
    private @Nullable Records records;

    private long garbageBytes;

    Evacuation(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            List<ValueFile> files,
            LongAdder bytesMoved) {
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.files = new ArrayDeque<>(files);
        this.bytesMoved = bytesMoved;
        Range range = files.getFirst().range;
        rewrites = writer.sealAndWatch(range, files);
        garbageBytes = ValueFile.bytesOf(files);
        survey = Survey.ifWorthwhile(database, files);
    }

    boolean isDone() {
        return files.isEmpty();
    }

    /** What the files held and was not moved. */
    long garbageBytes() {
        return garbageBytes;
    }

    /** Passes about so many bytes, and returns what is left of them. It moves nothing unless they would fit the room. */
    long advance(long budget, long room) throws IOException, RocksDBException {
        if (survey != null && !survey.isDone()) {
            return survey.advance(budget);
        }
        ValueFile file = files.getFirst();
        records = records == null ? new Records(values, file) : records;
        if (survey != null && survey.foundNothing() && rewrites.isEmpty()) {
            records.seek(file.length);
        }
        if (Math.min(budget, file.length - records.offset()) > room) {
            return 0;
        }
        while (budget > 0 && records.offset() < file.length) {
            budget -= moveSome(records);
        }
        if (records.offset() == file.length) {
            writer.retire(files.removeFirst());
            records = null;
        }
        if (isDone()) {
            writer.stopWatching();
        }
        return budget;
    }

    /** Goes through at least one record, and returns its cost in bytes. */
    private long moveSome(Records from) throws IOException, RocksDBException {
        int offset = from.offset();
        List<ValueFile.Entry> some = from.next(from.file.length);
        for (ValueFile.Entry record : some) {
            moveIfAlive(record);
        }
        return from.offset() - offset + (survey == null ? (long) Survey.LOOKUP_BYTES * some.size() : 0);
    }

    private void moveIfAlive(ValueFile.Entry record) throws RocksDBException {
        FlatKey key = new FlatKey(record.key());
        Version alive = survey == null || rewrites.mayHave(key) ? lookUp(record) : survey.versionOf(record);
        if (alive != null) {
            int moved = writer.move(key, alive, record.address());
            bytesMoved.add(moved);
            garbageBytes -= moved;
        }
    }

    private @Nullable Version lookUp(ValueFile.Entry record) throws RocksDBException {
        Stored newest = reader.peek(record.key());
        return newest != null && newest.pointsTo(record.address())
                ? new Version(record.key(), newest.start(), newest.commit(), record.value())
                : null;
    }
}
