package io.lhstore.storage.rocks;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

    /** If the manifest is damaged, a temporary folder with a sound one, and links to the other files. */
    private final @Nullable Path links;

    public ReadOnlyVersions(Path folder) throws IOException, RocksDBException {
        NativeLibrary.load(folder.resolveSibling("unpacked"));
        byte[] manifest = ManifestCopy.repaired(folder);
        links = manifest == null ? null : linksTo(folder, manifest);
        Path opened = links == null ? folder : links;
        tuning = new Tuning(MEMORY_BYTES, 0, 0);
        options = new DBOptions().setParanoidChecks(false).setMaxOpenFiles(OPEN_FILES);
        try {
            Manifest.check(opened);
            rocks = RocksDB.openReadOnly(options, opened.toString(), tuning.families(), families);
        } catch (RocksDBException | IOException | RuntimeException e) {
            release();
            throw e;
        }
    }

    private static Path linksTo(Path folder, byte[] manifest) throws IOException {
        Path links = Files.createTempDirectory("lhstore-rescue");
        Path repaired = Files.write(links.resolve(Manifest.name(folder)), manifest);
        for (Path file : Disk.list(folder)) {
            if (!repaired.endsWith(file.getFileName())) {
                Files.createSymbolicLink(links.resolve(file.getFileName()), file.toAbsolutePath());
            }
        }
        return links;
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
    public void close() throws IOException {
        rocks.close();
        release();
    }

    private void release() throws IOException {
        options.close();
        tuning.close();
        if (links != null) {
            Disk.deleteTree(links);
        }
    }
}
