package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Span;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.NativeLibrary;
import io.lhstore.storage.rows.StoredVersions.Entry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;

/** One key's entries in RocksDB between two stamps, oldest first, in pieces that fit the heap. The floor must not rise meanwhile. */
final class History {
    private static final int MOST_PIECE_BYTES = 8 << 20;

    private final Database database;
    private final ByteString key;
    private final long floor;

    /** RocksDB goes only from newer to older. These are the last stamps of the pieces that are left, newest first. */
    private final LongArrayList pieces = new LongArrayList();

    private final long bytes;
    private long passed;

    History(Database database, ByteString key, long after, long through) throws RocksDBException {
        this.database = database;
        this.key = key;
        floor = NativeLibrary.historyFloor(database.rocks, database.versions);
        passed = after;
        long sum = 0;
        try (StoredVersions stored = downFrom(through)) {
            for (Entry entry; (entry = stored.next(key)) != null && entry.stamp() > after; ) {
                if (entry.stamp() <= through) {
                    if (sum >= pieces.size() * pieceBytes(database)) {
                        pieces.push(entry.stamp());
                    }
                    sum += entry.bytes();
                }
            }
        }
        bytes = sum;
    }

    static long pieceBytes(Database database) {
        return Math.min(MOST_PIECE_BYTES, database.tuning.stageBytes);
    }

    /** Of all its pieces. */
    long bytes() {
        return bytes;
    }

    /** The entries through this stamp have been given. */
    long passed() {
        return passed;
    }

    boolean hasNext() {
        return !pieces.isEmpty();
    }

    List<Entry> next() throws RocksDBException {
        long last = pieces.popLong();
        List<Entry> piece = new ArrayList<>();
        try (StoredVersions stored = downFrom(last)) {
            for (Entry entry; (entry = stored.next(key)) != null && entry.stamp() > passed; ) {
                if (entry.stamp() <= last) {
                    piece.add(entry);
                }
            }
        }
        passed = last;
        return piece.reversed();
    }

    /** It may begin higher, since RocksDB refuses a view below the floor. */
    private StoredVersions downFrom(long stamp) throws RocksDBException {
        return StoredVersions.in(database, Span.of(key), Math.max(stamp, floor));
    }
}
