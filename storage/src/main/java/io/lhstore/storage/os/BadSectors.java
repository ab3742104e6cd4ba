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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the pages that a device can't read. A page is lost only if it fails every time while another never does. Even that
 * may pass, and on all replicas at once. So nothing that is needed of a lost page is given up, or written over, before its
 * replacement is in hand. See journal/bad-sectors.md.
 */
public final class BadSectors {
    public interface Rebuilder {
        /** Those that it can give as they were written, by their offsets. */
        Map<Long, byte[]> pages() throws IOException;
    }

    public static final int PAGE_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
    private static final int ROUNDS = 8;
    private static final int WITNESS_READS = 16;
    private static final Duration PAUSE = Duration.ofMillis(125);

    /** EIO, and what a direct read gives for a fault of the medium and of its own checksum: ENODATA and EILSEQ. */
    private static final List<String> ERRORS = List.of(Libc.describe(5), Libc.describe(61), Libc.describe(84));

    /** A salvage reads its file many times, and pauses only at the first. */
    private static final Set<Path> KNOWN_BAD = new HashSet<>();

    private BadSectors() {}

    /** Whether an error's text is one that a bad sector gives. */
    public static boolean mayExplain(@Nullable String error) {
        return ERRORS.stream().anyMatch(String.valueOf(error)::contains);
    }

    /** As {@link Disk#read}, with zeros for the lost pages. The caller gives up no data because of those. */
    public static ByteBuffer read(Path path, FileChannel file, long offset, ByteBuffer into) throws IOException {
        return read(path, file, offset, into, _ -> {});
    }

    /** The same, and it names them by their offsets. */
    public static ByteBuffer read(Path path, FileChannel file, long offset, ByteBuffer into, LongConsumer lostPage)
            throws IOException {
        try {
            return Disk.read(file, offset, into);
        } catch (IOException e) {
            if (!mayExplain(e.getMessage())) {
                throw e;
            }
            List<Long> lost = lostPages(path, offset, offset + into.limit());
            lost.forEach(lostPage::accept);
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

    /** All of a small file that can be made anew. */
    public static byte[] readAll(Path path) throws IOException {
        return readAll(path, _ -> {});
    }

    public static byte[] readAll(Path path, LongConsumer lostPage) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            read(path, file, 0, ByteBuffer.wrap(bytes), lostPage);
            return bytes;
        }
    }

    /**
     * Writes the lost pages of a file that does not grow again. It fails, and changes nothing, unless all can be rebuilt.
     *
     * @return whether it had any
     */
    public static synchronized boolean clear(Path path, Rebuilder rebuilder) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            long size = file.size();
            List<Long> lost = lostPages(path, 0, size);
            if (lost.isEmpty()) {
                return false;
            }
            Map<Long, byte[]> rebuilt = rebuilder.pages();
            if (!rebuilt.keySet().containsAll(lost)) {
                throw beyondRepair(path);
            }
            for (long page : lost) {
                replace(path, file, page, Objects.requireNonNull(rebuilt.get(page)));
            }
            file.truncate(size).force(true);
            if (!failing(path, lost).isEmpty()) {
                throw new IOException(path + " has a bad sector that its disk does not replace: replace the disk");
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

    /** What stops a node that can't go on without a lost page. */
    public static IOException beyondRepair(Path path) {
        return new IOException(
                path + " has sectors that can't be read or rebuilt. The data was kept. If that lasts and the"
                        + " other nodes are healthy, start this one with an empty folder. If not, copy the folder with a tool that"
                        + " writes zeros for bad sectors, such as ddrescue");
    }

    /** A write of a whole page needs no read, and makes the device replace its sector. */
    public static void replace(Path path, FileChannel file, long page, byte[] bytes) throws IOException {
        // The kernel may hold a page as a part of a larger one, which it would read first.
        CachedPages.drop(path);
        Disk.write(file, page, ByteBuffer.wrap(bytes));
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
            if (!KNOWN_BAD.contains(path)) {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
            if (!readsOthers(path, pages)) {
                throw new IOException("The disk of " + path + " fails to read. The data was kept");
            }
            pages = failing(path, pages);
        }
        if (!pages.isEmpty() && KNOWN_BAD.add(path)) {
            LOG.warn("{} has a bad sector after byte {}", path, pages.getFirst());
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

    /** Whether another page of the file can be read many times in a row. If it has none, that is of another file. */
    private static boolean readsOthers(Path path, List<Long> suspects) throws IOException {
        long size = Files.size(path);
        List<Disk.Write<?>> witnesses = new ArrayList<>();
        Stream.of(0L, pageOf(size / 2), pageOf(size - 1))
                .filter(page -> !suspects.contains(page))
                .forEach(page -> witnesses.add(() -> fromDevice(path, page)));
        if (witnesses.isEmpty()) {
            Stream.of(".", "..")
                    .flatMap(folder -> Stream.ofNullable(
                            path.resolveSibling(folder).toFile().listFiles(File::isFile)))
                    .flatMap(Stream::of)
                    // Never the folder's lock, which a closing would release.
                    .filter(other -> other.length() > 0)
                    .forEach(other -> witnesses.add(() -> fromDevice(other.toPath(), 0)));
        }
        for (Disk.Write<?> witness : witnesses) {
            int reads = 0;
            while (reads < WITNESS_READS && !fails(witness)) {
                reads++;
            }
            // One that fails at once may be a bad sector itself.
            if (reads > 0) {
                return reads == WITNESS_READS;
            }
        }
        return false;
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
        // For a file system that has no direct reads.
        CachedPages.drop(path);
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
