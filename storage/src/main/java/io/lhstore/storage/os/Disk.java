package io.lhstore.storage.os;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.nio.file.ExtendedOpenOption;
import io.lhstore.storage.log.LogFrame;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file system under a data folder. Tests override it to fail. */
public class Disk {
    public interface Write<T> {
        T run() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
    private static final long SPACE_POLL_MILLIS = 200;
    private static final long FULL_BELOW_BYTES = 1 << 20;
    private static final int PIECE_BYTES = 1 << 20;

    /** The text of EDQUOT. */
    public static final String OVER_QUOTA = Libc.describe(122);

    /** ENOSPC, which a lack of inodes gives too, and EDQUOT. Neither need show in the free bytes. */
    private static final List<String> LACKS_OF_ROOM = List.of(Libc.describe(28), OVER_QUOTA);

    /** Others may keep a whole extent for as long as a page of it is in use, as btrfs does, and not say so. */
    private static final List<String> FREE_PUNCHED_PAGES = List.of("ext4", "xfs", "tmpfs");

    private final Path folder;
    private final FileStore store;
    private final long reserveBytes;
    private final int sharers;
    private volatile boolean closing;
    private volatile long fullUntilNanos = System.nanoTime();

    public Disk(Path folder) throws IOException {
        this(folder, 0);
    }

    public Disk(Path folder, long reserveBytes) throws IOException {
        this(folder, reserveBytes, 1);
    }

    /** So many folders share the file system. Each counts on its part of the free space only, so all may use theirs at once. */
    public Disk(Path folder, long reserveBytes, int sharers) throws IOException {
        this.sharers = sharers;
        this.reserveBytes = reserveBytes;
        this.folder = folder;
        this.store = Files.getFileStore(folder);
    }

    /** For writes of whole, aligned blocks, which bypass the page cache where the file system allows it. */
    public FileChannel openForBlocks(Path file) throws IOException {
        return openForBlocks(file, store, WRITE);
    }

    static FileChannel openForBlocks(Path file, FileStore store, OpenOption use) throws IOException {
        if (LogFrame.BLOCK % store.getBlockSize() == 0) {
            try {
                return FileChannel.open(file, use, ExtendedOpenOption.DIRECT);
            } catch (IOException | UnsupportedOperationException e) {
                LOG.debug("No direct access to {}", file, e);
            }
        }
        return FileChannel.open(file, use);
    }

    public void syncData(FileChannel file) throws IOException {
        file.force(false);
    }

    public void syncNames(Path folder) throws IOException {
        sync(folder);
    }

    /** The next reads of the file come from the disk. The kernel's copy may be sound while that is not. */
    public void dropCached(Path file) {
        CachedPages.drop(file);
    }

    /** Whether what a {@link SparseFile} punches comes back as free space. */
    public boolean freesPunchedPages() {
        return FREE_PUNCHED_PAGES.contains(store.type());
    }

    public long freeBytes() {
        try {
            return store.getUsableSpace() / sharers;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long totalBytes() throws IOException {
        return store.getTotalSpace() / sharers;
    }

    /** What is free beyond the reserve, below which the node refuses new writes. It may be negative. */
    public long spareBytes() {
        return freeBytes() - reserveBytes;
    }

    /** Whether the node may be refusing new writes, which it does until an eighth of the reserve is spare. */
    public boolean isShortOfRoom() {
        return spareBytes() <= reserveBytes / 8;
    }

    /** Whether it has less than twice the reserve. */
    public boolean isTight() {
        return spareBytes() <= reserveBytes;
    }

    /** Repeats a write of about so many bytes for as long as it fails for lack of space. */
    public <T> T whenThereIsRoom(long bytes, Write<T> write) throws IOException {
        boolean failedWithRoom = false;
        while (true) {
            try {
                return write.run();
            } catch (IOException e) {
                // Some file systems report a full disk as another error, and space may have come back since.
                boolean full = isLackOfRoom(e) || freeBytes() < bytes + FULL_BELOW_BYTES;
                if (full) {
                    awaitSpace();
                } else if (failedWithRoom) {
                    throw e;
                }
                failedWithRoom = !full;
            }
        }
    }

    /** Java and RocksDB give an error's text, but not its number. */
    public static boolean isLackOfRoom(Exception failure) {
        return LACKS_OF_ROOM.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }

    /** Pauses a writer that found the disk full. To the node, a full disk is a hung one until there is room again. */
    public void awaitSpace() throws IOException {
        if (closing) {
            throw new IOException("The disk of " + folder + " is full");
        }
        if (!isFull()) {
            LOG.warn("the disk of {} is full: writes wait until there is room", folder);
        }
        fullUntilNanos = System.nanoTime() + MILLISECONDS.toNanos(5 * SPACE_POLL_MILLIS);
        try {
            Thread.sleep(SPACE_POLL_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The disk of " + folder + " is full");
        }
    }

    /** Whether a writer is waiting for room, or was a moment ago. */
    public boolean isFull() {
        return fullUntilNanos - System.nanoTime() > 0;
    }

    public void stopWaiting() {
        closing = true;
    }

    /** Fills the buffer from its start, or as much of it as the file has, and flips it. */
    public static ByteBuffer read(FileChannel file, long offset, ByteBuffer into) throws IOException {
        while (into.hasRemaining()) {
            int read = file.read(piece(into), offset + into.position());
            if (read < 0) {
                break;
            }
            into.position(into.position() + read);
        }
        return into.flip();
    }

    /** Writes the buffer from its start, and returns its length. */
    public static int write(FileChannel file, long offset, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            bytes.position(bytes.position() + file.write(piece(bytes), offset + bytes.position()));
        }
        return bytes.limit();
    }

    /** Takes the room between two offsets. A file system may store zeros in no space at all. */
    public static void writeNoise(FileChannel file, long from, long to) throws IOException {
        SplittableRandom random = new SplittableRandom();
        byte[] noise = new byte[PIECE_BYTES];
        for (long offset = from; offset < to; offset += noise.length) {
            random.nextBytes(noise);
            write(file, offset, ByteBuffer.wrap(noise, 0, (int) Math.min(noise.length, to - offset)));
        }
    }

    /** The JDK copies a heap buffer through a direct one of the same size, which the thread then keeps. */
    private static ByteBuffer piece(ByteBuffer bytes) {
        return bytes.slice(
                bytes.position(), bytes.isDirect() ? bytes.remaining() : Math.min(bytes.remaining(), PIECE_BYTES));
    }

    /** Makes a file's contents, or a folder's names, durable. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    /** {@link Files#exists} also says no when it cannot tell, as without permission, and a missing part is damage. */
    public static boolean exists(Path path) throws IOException {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Creates the folder and its missing parents, durably. */
    public static void createFolder(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createFolder(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    public static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        }
    }

    public static long bytesIn(Path folder) throws IOException {
        return list(folder).stream().mapToLong(file -> file.toFile().length()).sum();
    }

    public static void deleteTree(Path path) throws IOException {
        if (Files.exists(path)) {
            try (Stream<Path> tree = Files.walk(path)) {
                for (Path entry : tree.toList().reversed()) {
                    Files.delete(entry);
                }
            }
        }
    }
}
