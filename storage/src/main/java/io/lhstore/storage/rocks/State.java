package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** The single values that are written, and flushed, together with the rows. */
public enum State {
    /** Empty while it is in a file. */
    CHECKPOINT,
    /** See {@code CheckpointFiles}. */
    CHECKPOINT_FILE,
    /** The highest log sequence, the last stamp, and the newest start of a rollback marker. */
    PROGRESS,
    /** See {@code SizeSample}. */
    SAMPLE,
    /** See {@code SizeSample#deletedTableBytes}. */
    DELETED,
    /** See {@code Clears}. */
    CLEARS,
    /** See {@code ValueLog}. */
    VALUES,
    /** The range of each of those files. */
    VALUE_RANGES,
    /** See {@code LongBurials}. */
    BURIAL,
    /** See {@code HoleLedger}. */
    HOLES,
    /** The first timestamp of each of those, unless an older lhstore wrote them. */
    HOLES_SINCE,
    /** See {@code VersionReader#mended}. */
    MENDED,
    /** See {@code Sectors}. */
    ERASED;

    /** Empty if it was never written. */
    public ByteBuffer read(Database database) throws RocksDBException {
        byte[] value = database.rocks.get(database.state, key());
        return ByteBuffer.wrap(value == null ? new byte[0] : value);
    }

    /** The same off the heap. Nothing may write it meanwhile. */
    public ByteBuffer read(Database database, Arena arena) throws RocksDBException {
        ByteBuffer key = arena.allocateFrom(ValueLayout.JAVA_BYTE, key()).asByteBuffer();
        try (ReadOptions options = new ReadOptions().setFillCache(false)) {
            int size = database.rocks.get(
                    database.state, options, key.duplicate(), arena.allocate(1).asByteBuffer());
            ByteBuffer value = arena.allocate(Math.max(0, size)).asByteBuffer();
            if (size > 0) {
                database.rocks.get(database.state, options, key, value.duplicate());
            }
            return value;
        }
    }

    public byte[] key() {
        return name().toLowerCase(Locale.ROOT).getBytes(US_ASCII);
    }
}
