package io.lhstore.storage.gc;

import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rows.Rewrites;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.io.IOException;
import java.nio.ByteBuffer;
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
    private static final int READ_BYTES = 256 << 10;

    /** A lookup costs about as much as surveying this many times the bytes of a value. */
    private static final int SURVEYED_PER_FILE_BYTE = 8;

    private static final int LOOKUP_BYTES = 8 << 10;

    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final Deque<ValueFile> files;
    private final LongAdder bytesMoved;
    private final Rewrites rewrites;
    private final @Nullable Survey survey;
    private final ByteBuffer window = ByteBuffer.allocate(READ_BYTES);

    /** How far the first file has been gone through. */
    private int offset;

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
        long bytes = ValueFile.bytesOf(files);
        garbageBytes = bytes;
        survey = database.tableBytesIn(range) <= SURVEYED_PER_FILE_BYTE * bytes
                ? new Survey(database, range, files)
                : null;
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
        if (survey != null && survey.foundNothing() && rewrites.isEmpty()) {
            offset = file.length;
        }
        if (Math.min(budget, file.length - offset) > room) {
            return 0;
        }
        while (budget > 0 && offset < file.length) {
            budget -= moveSome(file);
        }
        if (offset == file.length) {
            writer.retire(files.removeFirst());
            offset = 0;
        }
        if (isDone()) {
            writer.stopWatching();
        }
        return budget;
    }

    /** Goes through at least one record, and returns its cost in bytes. */
    private long moveSome(ValueFile file) throws IOException, RocksDBException {
        ByteBuffer bytes = file.read(offset, window.clear().limit(Math.min(READ_BYTES, file.length - offset)));
        if (bytes.limit() < ValueFile.HEADER_BYTES || ValueFile.lengthAt(bytes, 0) > file.length - offset) {
            throw values.damaged(file, offset);
        }
        if (ValueFile.lengthAt(bytes, 0) > bytes.limit()) {
            bytes = file.read(offset, ByteBuffer.allocate((int) ValueFile.lengthAt(bytes, 0)));
        }
        long cost = 0;
        int at = 0;
        do {
            int length = (int) Math.min(ValueFile.lengthAt(bytes, at), bytes.limit() - at);
            ValueFile.Entry record = ValueFile.decode(file.address(offset), bytes.slice(at, length));
            if (record == null) {
                throw values.damaged(file, offset);
            }
            moveIfAlive(file.address(offset), record);
            cost += length + (survey == null ? LOOKUP_BYTES : 0);
            at += length;
            offset += length;
        } while (at + ValueFile.HEADER_BYTES <= bytes.limit() && at + ValueFile.lengthAt(bytes, at) <= bytes.limit());
        return cost;
    }

    private void moveIfAlive(long address, ValueFile.Entry record) throws RocksDBException {
        FlatKey key = new FlatKey(record.key());
        Version alive =
                survey == null || rewrites.mayHave(key) ? lookUp(address, record) : survey.versionOf(address, record);
        if (alive != null) {
            int moved = writer.move(key, alive, address);
            bytesMoved.add(moved);
            garbageBytes -= moved;
        }
    }

    private @Nullable Version lookUp(long address, ValueFile.Entry record) throws RocksDBException {
        Stored newest = reader.peek(record.key());
        return newest != null && newest.pointsTo(address)
                ? new Version(record.key(), newest.start(), newest.commit(), record.value())
                : null;
    }
}
