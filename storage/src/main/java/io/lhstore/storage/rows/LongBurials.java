package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.record.Stored;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.State;
import io.lhstore.storage.rocks.View;
import io.lhstore.storage.rows.StoredVersions.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Does for a key with too many versions for one batch what {@link Pruning} does for the others. Until the last batch,
 * newer tables hold older entries of the key. So its lookups merge all tables, and the floor must not rise: a compaction
 * would set a version's stamp to 0, and so put it under the tombstones. The state names the key, for after a crash.
 */
public final class LongBurials {
    /** The key's entries above the stamp are yet to be written again. */
    private record Burial(ByteString key, long stamp) {
        byte[] save() {
            ByteBuffer out = ByteBuffer.allocate(Long.BYTES + key.size()).putLong(stamp);
            key.copyTo(out);
            return out.array();
        }
    }

    /** Each round takes what was written during the one before. The node's writes wait for the one after these. */
    private static final int ROUNDS_BESIDE_WRITES = 2;

    private final Database database;
    private final VersionReader reader;
    private final RowWriter writer;
    private final Disk disk;
    private @Nullable Burial unfinished;

    public LongBurials(Database database, VersionReader reader, RowWriter writer, Disk disk) throws RocksDBException {
        this.database = database;
        this.reader = reader;
        this.writer = writer;
        this.disk = disk;
        ByteBuffer saved = State.BURIAL.read(database);
        if (saved.hasRemaining()) {
            long stamp = saved.getLong();
            begin(new Burial(ByteString.copyFrom(saved), stamp));
        }
    }

    private void begin(Burial burial) {
        reader.mergeTablesFor(burial.key);
        unfinished = burial;
    }

    /** Gives the entries from one stamp through the other a tombstone each. Returns false if the disk lacks the room. */
    boolean bury(ByteString key, long oldest, long newest) throws RocksDBException {
        finish();
        History dead = new History(database, key, oldest - 1, newest);
        if (dead.bytes() + new History(database, key, newest, View.NEWEST).bytes() > disk.spareBytes()) {
            return false;
        }
        Burial burial = new Burial(key, newest);
        begin(burial);
        save(burial.save());
        while (dead.hasNext()) {
            try (WriteBatch batch = new WriteBatch()) {
                for (Entry entry : dead.next()) {
                    batch.delete(Stored.stamped(key.toByteArray(), entry.stamp()));
                }
                writer.bypassStages(() -> database.write(batch, key.size() + Long.BYTES));
            }
        }
        finish();
        return true;
    }

    /** On return the floor may rise. */
    public void finish() throws RocksDBException {
        if (unfinished == null) {
            return;
        }
        ByteString key = unfinished.key;
        long passed = unfinished.stamp;
        for (int round = 0; round < ROUNDS_BESIDE_WRITES; round++) {
            passed = writeAgain(key, passed);
        }
        long rest = passed;
        writer.bypassStages(() -> {
            writeAgain(key, rest);
            save(new byte[0]);
        });
        writer.flush();
        unfinished = null;
    }

    /** Returns the stamp that it got to. */
    private long writeAgain(ByteString key, long after) throws RocksDBException {
        History later = new History(database, key, after, View.NEWEST);
        while (later.hasNext()) {
            awaitRoom();
            writer.bypassStages(() -> {
                long cleared = Clears.stampAt(writer.clears().through(writer.drainedStamp()), Keys.position(key));
                try (WriteBatch batch = new WriteBatch()) {
                    for (Entry entry : later.next()) {
                        if (entry.stamp() > cleared) {
                            entry.addTo(batch);
                        }
                    }
                    database.write(batch, key.size() + Long.BYTES);
                }
            });
        }
        return later.passed();
    }

    /** A flush that meets a full disk stops all writes, so the last of the room is left to the node's own. */
    private void awaitRoom() {
        try {
            while (disk.freeBytes() <= database.tuning.stageBytes) {
                disk.awaitSpace();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private void save(byte[] burial) {
        writer.bypassStages(() -> {
            try (WriteBatch batch = new WriteBatch()) {
                batch.put(database.state, State.BURIAL.key(), burial);
                database.write(batch, 0);
            }
        });
    }
}
