package io.lhstore.storage.gc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.Range;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.rows.RowWriter;
import io.lhstore.storage.rows.VersionReader;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Empties the oldest value files in one pass over all keys, by moving each newest version that points into them. It
 * looks no key up and reads no dead value. A version that has been written over never becomes the newest again, so
 * what the pass has left behind stays clean.
 */
final class Sweep {
    private static final int MIN_KEYS_PER_CALL = 1000;
    private static final int MAX_KEYS_PER_CALL = 200_000;
    private static final int READ_BYTES = 128 << 10;

    final List<ValueFile> files;
    final long bytes;

    private final Database database;
    private final ValueLog values;
    private final VersionReader reader;
    private final RowWriter writer;

    /** Where the pass goes on, or null once it is done. */
    private byte @Nullable [] cursor = {};

    /** The files are the oldest that are not retired, in order, and do not include the newest. */
    Sweep(Database database, ValueLog values, VersionReader reader, RowWriter writer, List<ValueFile> files) {
        this.database = database;
        this.values = values;
        this.reader = reader;
        this.writer = writer;
        this.files = files;
        bytes = files.stream().mapToLong(file -> file.length).sum();
        // After this, RocksDB has every version that will ever point into the files.
        writer.drain();
    }

    boolean isDone() {
        return cursor == null;
    }

    /** Does the share of the pass that stands for so many bytes of the files. Returns the bytes that it moved. */
    long advance(long budget, long maxMoved) throws RocksDBException {
        long share = (long) ((double) database.estimateKeys() * budget / bytes);
        int left = Math.clamp(share, MIN_KEYS_PER_CALL, MAX_KEYS_PER_CALL);
        long moved = 0;
        while (cursor != null && left > 0 && moved < maxMoved) {
            // After a drain only a new iterator can tell, without a lookup, that a version is the newest.
            long drains = reader.drains();
            try (View view = View.until(Database.after(Range.ALL.last()), null);
                    RocksIterator keys = database.rocks.newIterator(
                            view.options.setFillCache(false).setReadaheadSize(READ_BYTES))) {
                keys.seek(cursor);
                for (; left > 0 && moved < maxMoved && drains == reader.drains() && Database.hasEntry(keys); left--) {
                    byte[] value = keys.value();
                    if (pointsHere(new Stored(ByteString.EMPTY, value))) {
                        moved += move(new Stored(UnsafeByteOperations.unsafeWrap(keys.key()), value), drains);
                    }
                    keys.next();
                }
                cursor = Database.hasEntry(keys) ? keys.key() : null;
            }
        }
        return moved;
    }

    private boolean pointsHere(Stored version) {
        int file = version.isLarge() ? ValueFile.idOf(version.address()) : 0;
        return file >= files.getFirst().id && file <= files.getLast().id;
    }

    private int move(Stored stored, long drains) throws RocksDBException {
        Version version = stored.load(values);
        if (version == null) {
            throw VersionReader.lostValue();
        }
        return writer.move(version, stored.stamp(), drains);
    }
}
