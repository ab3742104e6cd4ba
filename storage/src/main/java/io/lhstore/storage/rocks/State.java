package io.lhstore.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Locale;
import org.rocksdb.RocksDBException;

/** The single values that are written, and flushed, together with the rows. */
public enum State {
    CHECKPOINT,
    /** The highest log sequence, and the last stamp. */
    PROGRESS,
    /** See {@code SizeSample}. */
    SAMPLE,
    /** See {@code Clears}. */
    CLEARS,
    /** See {@code ValueLog}. */
    VALUES,
    /** The range of each of those files. */
    VALUE_RANGES,
    /** See {@code Sectors}. */
    ERASED;

    /** Empty if it was never written. */
    public ByteBuffer read(Database database) throws RocksDBException {
        byte[] value = database.rocks.get(database.state, key());
        return ByteBuffer.wrap(value == null ? new byte[0] : value);
    }

    public byte[] key() {
        return name().toLowerCase(Locale.ROOT).getBytes(US_ASCII);
    }
}
