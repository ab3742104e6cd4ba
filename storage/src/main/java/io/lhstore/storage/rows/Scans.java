package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows.Page;
import io.lhstore.core.io.Rows.Query;
import io.lhstore.protocol.Keys;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Pages of keys in order. A listing merges its row's staged keys in; a wider scan has the stages drained first. */
public final class Scans {
    private static final int KEYS_PER_PAGE = 10_000;

    private final Database database;
    private final Staging staging;
    private final Clears clears;
    private final VersionReader reader;
    private final RowWriter writer;

    public Scans(Database database, Staging staging, Clears clears, VersionReader reader, RowWriter writer) {
        this.database = database;
        this.staging = staging;
        this.clears = clears;
        this.reader = reader;
        this.writer = writer;
    }

    public Page scan(Query query) throws RocksDBException {
        ByteString prefix = query.prefix();
        ByteString start = Keys.ORDER.compare(query.from(), prefix) < 0 ? prefix : query.from();
        byte[] end = endOf(prefix, query.lastPosition());
        ByteString endKey = UnsafeByteOperations.unsafeWrap(end);
        if (Keys.ORDER.compare(start, endKey) >= 0) {
            return new Page(List.of(), null);
        }
        NavigableSet<ByteString> staged = stagedKeys(prefix, query.before());
        try (View view = View.until(end, null);
                RocksIterator stored = database.rocks.newIterator(view.options)) {
            stored.seek(start.toByteArray());
            return page(stored, new TreeSet<>(staged.subSet(start, true, endKey, false)), query);
        }
    }

    /** On return, each version that the scan needs is in RocksDB, or its key is in the result. */
    private NavigableSet<ByteString> stagedKeys(ByteString prefix, long before) {
        NavigableSet<ByteString> keys = null;
        if (prefix.size() >= Keys.POSITION_BYTES && clears.stampAt(Keys.position(prefix)) <= writer.drainedStamp()) {
            keys = staging.keysAt(Keys.position(prefix));
        }
        if (keys != null) {
            return keys;
        }
        writer.drainCommitsBefore(before);
        return new TreeSet<>(Keys.ORDER);
    }

    private static byte[] endOf(ByteString prefix, long lastPosition) {
        byte[] end = Database.after(lastPosition);
        for (int i = prefix.size() - 1; i >= 0; i--) {
            if (prefix.byteAt(i) != (byte) 0xff) {
                byte[] afterPrefix = prefix.substring(0, i + 1).toByteArray();
                afterPrefix[i]++;
                return Arrays.compareUnsigned(afterPrefix, end) < 0 ? afterPrefix : end;
            }
        }
        return end;
    }

    private Page page(RocksIterator stored, NavigableSet<ByteString> staged, Query query) throws RocksDBException {
        List<Version> versions = new ArrayList<>();
        long size = 0;
        ByteString storedKey = keyOf(stored);
        for (int seen = 0; ; seen++) {
            boolean isStaged =
                    !staged.isEmpty() && (storedKey == null || Keys.ORDER.compare(staged.first(), storedKey) <= 0);
            ByteString key = isStaged ? staged.removeFirst() : storedKey;
            if (key == null
                    || (seen > 0
                            && (versions.size() >= query.limit() || size >= query.bytes() || seen >= KEYS_PER_PAGE))) {
                return new Page(versions, key);
            }
            Version version = query.wanted().test(key)
                    ? read(isStaged ? reader.newest(key) : new Stored(key, stored.value()), query)
                    : null;
            if (version != null) {
                versions.add(version);
                size += Stored.bytesOf(version);
            }
            if (key.equals(storedKey)) {
                stored.next();
                storedKey = keyOf(stored);
            }
        }
    }

    private @Nullable Version read(@Nullable Stored newest, Query query) throws RocksDBException {
        Stored found = reader.around(newest, query.before()).before();
        if (found == null || !query.takes(found.commit(), found.isDeletion())) {
            return null;
        }
        return query.keysOnly()
                ? new Version(found.key, found.start(), found.commit(), found.isDeletion() ? null : ByteString.EMPTY)
                : reader.read(found, query.before());
    }

    private static @Nullable ByteString keyOf(RocksIterator stored) throws RocksDBException {
        return Database.hasEntry(stored) ? UnsafeByteOperations.unsafeWrap(stored.key()) : null;
    }
}
