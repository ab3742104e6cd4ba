package io.lhstore.storage.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The versions of a folder that no node uses. It changes no file, and needs only the manifest and the tables that are read. */
public final class ReadOnlyVersions implements AutoCloseable {
    private static final long MEMORY_BYTES = 64 << 20;

    /** With no limit, RocksDB would open every table at once. */
    private static final int OPEN_FILES = 256;

    public final RocksDB rocks;
    private final Tuning tuning;
    private final DBOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();

    public ReadOnlyVersions(Path folder) throws IOException, RocksDBException {
        NativeLibrary.load(folder.resolveSibling("unpacked"));
        Manifest.check(folder);
        tuning = new Tuning(MEMORY_BYTES, 0, 0);
        options = new DBOptions().setParanoidChecks(false).setMaxOpenFiles(OPEN_FILES);
        try {
            rocks = RocksDB.openReadOnly(options, folder.toString(), tuning.families(), families);
        } catch (RocksDBException e) {
            options.close();
            tuning.close();
            throw e;
        }
    }

    /** Empty if it was never written. */
    public ByteBuffer read(State state) throws RocksDBException {
        byte[] value = rocks.get(families.getLast(), state.key());
        return ByteBuffer.wrap(value == null ? new byte[0] : value);
    }

    /** The log batch that the tables have reached, or 0. */
    public long sequence() throws RocksDBException {
        ByteBuffer progress = read(State.PROGRESS);
        return progress.hasRemaining() ? progress.getLong() : 0;
    }

    @Override
    public void close() {
        rocks.close();
        options.close();
        tuning.close();
    }
}
