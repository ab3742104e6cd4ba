package io.lhstore.storage.rocks;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.parity.Parity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of the {@link Manifest}, in parts that each follow their length and their CRC-32C. It has a record before
 * anything is deleted because of it: the log after a flush, or the old tables after a compaction. It may have one that
 * the manifest had not synced yet, which a crash might have kept just as well.
 */
final class ManifestCopy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestCopy.class);
    private static final String PREFIX = "COPY-";
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MOST_PART_BYTES = 256 << 10;

    private final Path folder;

    // The manifest, how much of it is durable in the copy, and the bytes that takes there.
    private String name = "";
    private long copied;
    private long length;

    /** It stays open, since RocksDB goes on writing to a manifest that somebody has deleted. */
    private @Nullable FileChannel manifest;

    ManifestCopy(Path folder) {

        this.folder = folder;
    }

    /** RocksDB tells no listener of such a compaction. An iterator keeps the old tables until the copy has its record. */
    void compactFiles(RocksDB rocks, ColumnFamilyHandle family, List<String> names, int level, long tableBytes)
            throws RocksDBException {
        try (CompactionOptions options = new CompactionOptions();
                View view = new View(View.NEWEST, null);
                RocksIterator _ =
                        family.getID() == 0 ? rocks.newIterator(family, view.options) : rocks.newIterator(family)) {
            options.setCompression(CompressionType.LZ4_COMPRESSION).setOutputFileSizeLimit(tableBytes);
            rocks.compactFiles(options, family, names, level, 0, null);
            catchUp();
        }
    }

    synchronized void catchUp() {
        try {
            String named = Manifest.name(folder);
            String current = named.matches(Manifest.NAMES) || name.isEmpty() ? named : name;
            if (manifest == null || !manifest.isOpen() || !current.equals(name)) {
                release();
                manifest = FileChannel.open(folder.resolve(current));
            }
            if (!current.equals(name) || isCut()) {
                deleteAllBut(folder, "");
                name = current;
                copied = 0;
                length = 0;
            }
            if (manifest.size() > copied) {
                append(manifest, manifest.size());
            }
        } catch (IOException | InvalidPathException e) {
            // As on a full disk. A failure that matters also fails writes.
            LOG.debug("The manifest's copy is put off", e);
        }
    }

    private boolean isCut() throws IOException {
        Path copy = copyOf(folder, name);
        return length > (Disk.exists(copy) ? Files.size(copy) : 0);
    }

    @Override
    public void close() {
        release();
    }

    private synchronized void release() {
        try (FileChannel _ = manifest) {
            manifest = null;
        } catch (IOException e) {
            LOG.debug("The manifest was only read", e);
        }
    }

    private void append(FileChannel manifest, long end) throws IOException {
        try (FileChannel copy = FileChannel.open(copyOf(folder, name), CREATE, WRITE)) {
            long written = length;
            for (long at = copied; at < end; at += MOST_PART_BYTES) {
                ByteBuffer bytes =
                        Disk.read(manifest, at, ByteBuffer.allocate((int) Math.min(end - at, MOST_PART_BYTES)));
                ByteBuffer part = ByteBuffer.allocate(HEADER_BYTES + bytes.limit())
                        .putInt(bytes.limit())
                        .putInt(Parity.checksum(bytes));
                written += Disk.write(copy, written, part.put(bytes).flip());
            }
            copy.force(false);
            if (length == 0) {
                Disk.sync(folder);
            }
            copied = end;
            length = written;
        }
    }

    /** Before RocksDB opens the folder. It would take some damage for a torn end, and delete the tables that follow. */
    static void mend(Path folder) throws IOException {
        String name = Manifest.name(folder);
        byte[] repaired = repaired(folder);
        if (repaired != null) {
            Path next = Files.write(folder.resolve(PREFIX + "repaired"), repaired);
            Disk.sync(next);
            Files.move(next, folder.resolve(name), ATOMIC_MOVE);
            LOG.warn("{} was damaged, and its copy has repaired it", folder.resolve(name));
        }
        // The name of a manifest that a crash has taken back may be used again.
        deleteAllBut(folder, name);
        Disk.sync(folder);
    }

    /** The manifest of a closed folder as it was written, or null if the copy shows nothing wrong with it. */
    static byte @Nullable [] repaired(Path folder) throws IOException {
        String name = Manifest.name(folder);
        if (!name.matches(Manifest.NAMES)) {
            return null;
        }
        Path manifest = folder.resolve(name);
        byte[] known = read(copyOf(folder, name));
        NavigableSet<Long> lost = new TreeSet<>();
        byte[] found = Disk.exists(manifest) ? BadSectors.readAll(manifest, lost::add) : new byte[0];
        if (!lost.isEmpty() && Math.min(lost.last() + BadSectors.PAGE_BYTES, found.length) > known.length) {
            throw BadSectors.beyondRepair(manifest);
        }
        byte[] whole = Arrays.copyOf(found, Math.max(found.length, known.length));
        System.arraycopy(known, 0, whole, 0, known.length);
        return lost.isEmpty() && Arrays.equals(whole, found) ? null : whole;
    }

    /** Up to its first part that is torn or damaged. */
    private static byte[] read(Path copy) throws IOException {
        byte[] saved = Disk.exists(copy) ? BadSectors.readAll(copy) : new byte[0];
        ByteArrayOutputStream sound = new ByteArrayOutputStream(saved.length);
        for (ByteBuffer in = ByteBuffer.wrap(saved); in.remaining() > HEADER_BYTES; ) {
            int bytes = in.getInt();
            int checksum = in.getInt();
            if (bytes <= 0 || bytes > in.remaining() || checksum != Parity.checksum(in.slice(in.position(), bytes))) {
                break;
            }
            sound.write(saved, in.position(), bytes);
            in.position(in.position() + bytes);
        }
        return sound.toByteArray();
    }

    private static void deleteAllBut(Path folder, String manifest) throws IOException {
        for (Path file : Disk.list(folder)) {
            String name = file.getFileName().toString();
            if (name.startsWith(PREFIX) && !name.equals(nameOfCopy(manifest))) {
                Files.delete(file);
            }
        }
    }

    private static Path copyOf(Path folder, String manifest) {
        return folder.resolve(nameOfCopy(manifest));
    }

    private static String nameOfCopy(String manifest) {
        return PREFIX + manifest.substring(manifest.indexOf('-') + 1);
    }
}
