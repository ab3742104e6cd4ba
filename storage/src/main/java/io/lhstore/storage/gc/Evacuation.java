package io.lhstore.storage.gc;

import com.google.protobuf.ByteString;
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
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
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
 * range has too many other keys to be worth a survey. A survey passes all their versions too.
 */
final class Evacuation implements Cleaning {
    /** While the tables are in memory, looking up each live value costs as much as surveying so many times their bytes. */
    private static final int SURVEYED_PER_LIVE_BYTE = 1;

    /** Files with their garbage take at least so many times the bytes that their live keys do in the cache. */
    private static final int FILE_BYTES_PER_CACHED = 16;

    private static final int CACHED_LOOKUP_BYTES = 1 << 10;
    private static final int REMEMBERED_KEY_OVERHEAD = 80;

    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;
    private final Deque<ValueFile> files;
    private final LongAdder bytesMoved;
    private final int lookupBytes;
    private final Rewrites rewrites;
    private final @Nullable Survey survey;

    /** Keys that were looked up, with the address of their newest value, or 0. No other record of theirs comes alive again. */
    private final Object2LongMap<ByteString> known = new Object2LongOpenHashMap<>();

    private long roomForKnown;

    /** Of the first file, once it has been begun. */
    private @Nullable Records records;

    private long garbageBytes;
    private long lookups;

    Evacuation(
            Database database,
            ValueLog values,
            VersionReader reader,
            RowWriter writer,
            List<ValueFile> files,
            long liveBytes,
            LongAdder bytesMoved) {
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.files = new ArrayDeque<>(files);
        this.bytesMoved = bytesMoved;
        Range range = files.getFirst().range;
        rewrites = writer.sealAndWatch(range, files);
        garbageBytes = ValueFile.takenBytesOf(files);
        roomForKnown = database.tuning.stageBytes / 16;
        boolean hasFewKeys = database.tableBytesIn(range) > SURVEYED_PER_LIVE_BYTE * liveBytes
                && database.tableBytesIn(Range.ALL) < database.tuning.memoryBytes;
        boolean areCached = values.bytesInUse() / FILE_BYTES_PER_CACHED < database.tuning.newestCacheBytes;
        lookupBytes = areCached ? CACHED_LOOKUP_BYTES : Survey.LOOKUP_BYTES;
        survey = (hasFewKeys || areCached) && liveBytes > 0 ? null : Survey.ifWorthwhile(database, files);
    }

    @Override
    public boolean isDone() {
        return files.isEmpty();
    }

    /** What the files held and was not moved. */
    @Override
    public long garbageBytes() {
        return garbageBytes;
    }

    @Override
    public long advance(long budget, long room, long floor) throws IOException, RocksDBException {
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
            files.removeFirst();
            if (!records.hasMissedValues()) {
                writer.retire(file);
            }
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
        long lookupsBefore = lookups;
        for (ValueFile.Entry record : some) {
            moveIfAlive(record);
        }
        return from.offset() - offset + (survey == null ? lookupBytes * (lookups - lookupsBefore) : 0);
    }

    private void moveIfAlive(ValueFile.Entry record) throws RocksDBException {
        Version alive = survey == null || rewrites.mayHave(new FlatKey(record.key()))
                ? lookUp(record)
                : survey.versionOf(record);
        if (alive != null) {
            int moved = writer.move(new FlatKey(record.key()), alive, record.address());
            bytesMoved.add(moved);
            garbageBytes -= moved;
        }
    }

    private @Nullable Version lookUp(ValueFile.Entry record) throws RocksDBException {
        if (known.getOrDefault(record.key(), record.address()) != record.address()) {
            return null;
        }
        Stored newest = reader.peek(record.key());
        lookups++;
        roomForKnown -= record.key().size() + REMEMBERED_KEY_OVERHEAD;
        if (roomForKnown > 0) {
            known.put(
                    ByteString.copyFrom(record.key().asReadOnlyByteBuffer()),
                    newest != null && newest.isLarge() ? newest.address() : 0);
        }
        return newest != null && newest.pointsTo(record.address())
                ? new Version(record.key(), newest.start(), newest.commit(), record.value(), newest.footprint())
                : null;
    }
}
