package io.lhstore.storage.rows;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.Parities;
import io.lhstore.storage.rocks.Database;
import io.lhstore.storage.rocks.State;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints that are too long for RocksDB, which would hold several copies of one in memory. A file is durable before
 * {@link State#CHECKPOINT_FILE} names it, and stays until a later checkpoint has been flushed.
 */
public final class CheckpointFiles {
    static final int SHORTEST_BYTES = 4 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int NAME_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final Path folder;
    private final Disk disk;
    private final long flushBytes;
    private final NavigableSet<Long> files = new ConcurrentSkipListSet<>();

    /** Counts the checkpoints, also those without a file. For the draining thread alone. */
    private long number;

    /** That of the newest checkpoint in RocksDB. */
    private volatile long written;

    private volatile boolean skipped;

    public CheckpointFiles(Path folder, Database database, Disk disk) throws RocksDBException, IOException {
        this.folder = folder;
        this.disk = disk;
        flushBytes = database.tuning.stageBytes;
        ByteBuffer name = State.CHECKPOINT_FILE.read(database);
        if (name.hasRemaining()) {
            number = name.getLong();
            written = number;
            files.add(number);
        }
        if (Disk.exists(folder)) {
            for (Path file : Disk.list(folder)) {
                if (!file.equals(path(number))) {
                    Files.delete(file);
                }
            }
        }
    }

    /**
     * Returns the value for {@link State#CHECKPOINT_FILE}, which is empty if the checkpoint is too short for a file, and null if
     * it does not fit. To wait for room would stop the drains, without which none is freed.
     */
    byte @Nullable [] save(Encoding checkpoint) {
        byte[] name;
        try {
            name = checkpoint.size() < SHORTEST_BYTES
                    ? new byte[0]
                    : disk.whenThereIsRoom(checkpoint.size(), () -> writeIfItFits(number + 1, checkpoint))
                            .orElse(null);
        } catch (IOException e) {
            throw failure(e);
        }
        if (name != null) {
            number++;
        } else if (!skipped) {
            LOG.warn(
                    "{} has no room for a checkpoint of {} bytes: the log is kept meanwhile",
                    folder,
                    checkpoint.size());
        }
        skipped = name == null;
        return name;
    }

    /** Whether the last checkpoint did not fit. */
    public boolean skipped() {
        return skipped;
    }

    private Optional<byte[]> writeIfItFits(long next, Encoding checkpoint) throws IOException {
        // The file that it replaces goes only after a flush.
        if (disk.freeBytes() < (long) checkpoint.size() + flushBytes) {
            return Optional.empty();
        }
        try {
            int checksum = write(path(next), checkpoint);
            files.add(next);
            return Optional.of(ByteBuffer.allocate(NAME_BYTES)
                    .putLong(next)
                    .putInt(checkpoint.size())
                    .putInt(checksum)
                    .array());
        } catch (IOException e) {
            if (Disk.isLackOfRoom(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** An attempt that fails gives its room back, and the next writes every byte again. */
    private int write(Path path, Encoding checkpoint) throws IOException {
        Disk.createFolder(folder);
        CRC32C checksum = new CRC32C();
        try (FileChannel file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
            OutputStream stream = new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES);
            checkpoint.writeTo(new CheckedOutputStream(stream, checksum));
            stream.flush();
            disk.syncData(file);
            disk.syncNames(folder);
        } catch (IOException e) {
            Files.deleteIfExists(path);
            throw e;
        }
        return (int) checksum.getValue();
    }

    /** All that was saved so far is named in RocksDB. */
    void noteWritten() {
        written = number;
    }

    /** What to run after a flush that begins later than this call. */
    Runnable removalOfReplaced() {
        long kept = written;
        return () -> {
            try {
                for (long replaced : files.headSet(kept)) {
                    Files.deleteIfExists(path(replaced));
                    files.remove(replaced);
                }
            } catch (IOException e) {
                throw failure(e);
            }
        };
    }

    /** The checkpoint, wherever it is, off the heap. Nothing may replace it meanwhile. */
    public ByteBuffer read(Database database, Arena arena) throws RocksDBException {
        ByteBuffer name = State.CHECKPOINT_FILE.read(database);
        if (!name.hasRemaining()) {
            return State.CHECKPOINT.read(database, arena);
        }
        try {
            Parities.clearBadSectors(path(name.getLong(0)));
            return readFile(folder, name, arena);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** The checkpoint that this value of {@link State#CHECKPOINT_FILE} names. */
    public static ByteBuffer readFile(Path folder, ByteBuffer name, Arena arena) throws IOException {
        Path path = path(folder, name.getLong());
        ByteBuffer bytes = arena.allocate(name.getInt()).asByteBuffer();
        if (!Disk.exists(path)) {
            throw new DamagedException(path.toString(), "is missing");
        }
        try (FileChannel file = FileChannel.open(path)) {
            Disk.read(file, 0, bytes);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        if (bytes.limit() < bytes.capacity() || (int) checksum.getValue() != name.getInt()) {
            throw new DamagedException(path.toString(), "is cut short or fails its checksum");
        }
        return bytes;
    }

    /** Those that are written in full. */
    public List<Path> paths() {
        return files.stream().map(this::path).toList();
    }

    private Path path(long checkpoint) {
        return path(folder, checkpoint);
    }

    private static Path path(Path folder, long checkpoint) {
        return folder.resolve(checkpoint + ".checkpoint");
    }

    private UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException("Cannot use the checkpoints in " + folder + ": " + cause.getMessage(), cause);
    }
}
