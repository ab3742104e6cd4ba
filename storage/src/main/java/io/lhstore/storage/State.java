package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Locale;
import org.rocksdb.RocksDBException;

/** The single values that are written, and flushed, together with the rows. */
enum State {
    CHECKPOINT,
    /** The highest log sequence, and the last stamp. */
    PROGRESS,
    /** See {@link SizeSample}. */
    SAMPLE,
    /** See {@link Clears}. */
    CLEARS,
    /** See {@link ValueLog}. */
    VALUES;

    /** Empty if it was never written. */
    ByteBuffer read(Database database) throws RocksDBException {
        byte[] value = database.rocks.get(database.state, key());
        return ByteBuffer.wrap(value == null ? new byte[0] : value);
    }

    byte[] key() {
        return name().toLowerCase(Locale.ROOT).getBytes(US_ASCII);
    }
}
