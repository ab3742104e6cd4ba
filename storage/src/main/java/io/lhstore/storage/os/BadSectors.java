package io.lhstore.storage.os;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes ordinary damage of the pages that a device can't read: they count as zeros, which checksums then find. A device
 * that is away for a while gives the same error, and has lost nothing. So a page is lost only if it fails again and again
 * while the device reads others. See journal/bad-sectors.md.
 */
public final class BadSectors {
    private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
    private static final int PAGE_BYTES = 4096;
    private static final int ROUNDS = 2;
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** EIO, and what a direct read gives for a fault of the medium and of its own checksum: ENODATA and EILSEQ. */
    private static final List<String> ERRORS = List.of(Libc.describe(5), Libc.describe(61), Libc.describe(84));

    /** A salvage reads its file many times, and pauses only at the first. */
    private static @Nullable Path lastBad;

    private BadSectors() {}

    /** Whether an error's text is one that a bad sector gives. */
    public static boolean mayExplain(@Nullable String error) {
        return ERRORS.stream().anyMatch(String.valueOf(error)::contains);
    }

    /** As {@link Disk#read}, with zeros for the lost pages. It changes nothing. */
    public static ByteBuffer read(Path path, FileChannel file, long offset, ByteBuffer into) throws IOException {
        try {
            return Disk.read(file, offset, into);
        } catch (IOException e) {
            if (!mayExplain(e.getMessage())) {
                throw e;
            }
            List<Long> lost = lostPages(path, offset, offset + into.limit());
            into.position(0).limit(Math.clamp(file.size() - offset, 0, into.limit()));
            for (int at = 0, length; at < into.limit(); at += length) {
                long page = pageOf(offset + at);
                length = (int) Math.min(page + PAGE_BYTES - offset, into.limit()) - at;
                into.put(
                        at,
                        lost.contains(page) ? new byte[PAGE_BYTES] : fromDevice(path, page),
                        (int) (offset + at - page),
                        length);
            }
            return into;
        }
    }

    /** All of a small file. */
    public static byte[] readAll(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            read(path, file, 0, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    /**
     * As {@link Disk#write}, which has to read a page that it changes only in part. Zeros may then follow the file's end.
     */
    public static int write(Path path, FileChannel file, long offset, ByteBuffer bytes) throws IOException {
        try {
            return Disk.write(file, offset, bytes);
        } catch (IOException e) {
            // No other writer may clear and fill a page between the finding and the clearing.
            synchronized (BadSectors.class) {
                writeZeros(path, file, explain(e, path, offset, bytes.limit()));
            }
            return Disk.write(file, offset, bytes.rewind());
        }
    }

    /**
     * Writes zeros over the lost pages of a file that does not grow, which makes the device replace them.
     *
     * @return whether it had any
     */
    public static synchronized boolean clear(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            long size = file.size();
            List<Long> lost = lostPages(path, 0, size);
            if (lost.isEmpty()) {
                return false;
            }
            writeZeros(path, file, lost);
            file.truncate(size).force(true);
            if (!failing(path, lost).isEmpty()) {
                throw new IOException(path + " has a bad sector that its disk does not replace. The data was kept");
            }
            return true;
        } catch (NoSuchFileException gone) {
            return false;
        }
    }

    /** The lost pages among so many bytes that account for the failure, which is thrown if there are none. */
    public static List<Long> explain(IOException failure, Path path, long offset, int bytes) throws IOException {
        List<Long> lost = mayExplain(failure.getMessage()) ? lostPages(path, offset, offset + bytes) : List.of();
        if (lost.isEmpty()) {
            throw failure;
        }
        return lost;
    }

    private static void writeZeros(Path path, FileChannel file, List<Long> pages) throws IOException {
        // The kernel may hold a page as a part of a larger one, which it would read first.
        CachedPages.drop(path);
        for (long page : pages) {
            Disk.write(file, page, ByteBuffer.allocate(PAGE_BYTES));
        }
    }

    private static synchronized List<Long> lostPages(Path path, long from, long to) throws IOException {
        List<Long> pages = new ArrayList<>();
        try (FileChannel file = FileChannel.open(path)) {
            for (long page = pageOf(from); page < to; page += PAGE_BYTES) {
                long at = page;
                if (fails(() -> Disk.read(file, at, ByteBuffer.allocate(PAGE_BYTES)))) {
                    pages.add(page);
                }
            }
        }
        for (int round = 0; round < ROUNDS && !pages.isEmpty(); round++) {
            if (!path.equals(lastBad)) {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
            if (!readsOthers(path)) {
                throw new IOException("The disk of " + path + " reads nothing. The data was kept");
            }
            pages = failing(path, pages);
        }
        if (!pages.isEmpty() && !path.equals(lastBad)) {
            LOG.warn("{} has a bad sector after byte {}", path, pages.getFirst());
            lastBad = path;
        }
        return pages;
    }

    private static List<Long> failing(Path path, List<Long> pages) throws IOException {
        List<Long> failing = new ArrayList<>();
        for (long page : pages) {
            if (fails(() -> fromDevice(path, page))) {
                failing.add(page);
            }
        }
        return failing;
    }

    /** It opens no empty file, such as the folder's lock, which a closing would release. */
    private static boolean readsOthers(Path path) {
        return Stream.of(".", "..")
                .flatMap(folder ->
                        Stream.ofNullable(path.resolveSibling(folder).toFile().listFiles(File::isFile)))
                .flatMap(Stream::of)
                .filter(other -> other.length() > 0)
                .anyMatch(other -> {
                    try {
                        CachedPages.drop(other.toPath());
                        fromDevice(other.toPath(), 0);
                        return true;
                    } catch (IOException e) {
                        return false;
                    }
                });
    }

    private static boolean fails(Disk.Write<?> read) throws IOException {
        try {
            read.run();
            return false;
        } catch (IOException e) {
            if (mayExplain(e.getMessage())) {
                return true;
            }
            throw e;
        }
    }

    /** One page by itself. The kernel's cache reads many together, and fails them together. */
    private static byte[] fromDevice(Path path, long page) throws IOException {
        try (FileChannel file = Disk.openForBlocks(path, Files.getFileStore(path), READ);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer aligned = arena.allocate(PAGE_BYTES, PAGE_BYTES).asByteBuffer();
            file.read(aligned, page);
            byte[] bytes = new byte[PAGE_BYTES];
            aligned.get(0, bytes);
            return bytes;
        }
    }

    private static long pageOf(long offset) {
        return offset - offset % PAGE_BYTES;
    }
}
