package io.lhstore.storage.parity;

import static io.lhstore.storage.os.BadSectors.PAGE_BYTES;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What repairs a file that no longer changes: a CRC-32C of each page, and <em>sums</em>, each the exclusive or of some
 * pages. A bad page follows from a sum that has no other. See journal/mending.md.
 */
final class Guard {
    /** The pages that were bad, as they were written, by their offsets. */
    record Repair(Map<Long, byte[]> pages, boolean isComplete) {}

    /** Where a guard has what concerns a page. */
    private interface Layout {
        long bytes();

        int checksumAt(int page);

        int[] sumsAt(int page);
    }

    /** The file's length with its checksum, the sums, and the checksums. No two pages share both their sums. */
    private record Crossed(int pages, int width) implements Layout {
        Crossed(int pages) {
            this(pages, (int) Math.ceil(Math.sqrt(pages)));
        }

        @Override
        public long bytes() {
            return checksumAt(pages);
        }

        @Override
        public int checksumAt(int page) {
            return sumAt(2 * width + 1) + page * Integer.BYTES;
        }

        @Override
        public int[] sumsAt(int page) {
            return new int[] {sumAt(page % width), sumAt(width + page % (width + 1))};
        }

        private static int sumAt(int sum) {
            return HEADER_BYTES + sum * PAGE_BYTES;
        }
    }

    /** That of older folders: for each MiB, one sum and the checksums. */
    private record Striped(int pages) implements Layout {
        private static final int PAGES = 256;
        private static final int BYTES = PAGE_BYTES + PAGES * Integer.BYTES;

        @Override
        public long bytes() {
            return (long) Math.ceilDiv(pages, PAGES) * BYTES;
        }

        @Override
        public int checksumAt(int page) {
            return page / PAGES * BYTES + PAGE_BYTES + page % PAGES * Integer.BYTES;
        }

        @Override
        public int[] sumsAt(int page) {
            return new int[] {page / PAGES * BYTES};
        }
    }

    private interface Source {
        ByteBuffer read(long offset, ByteBuffer into) throws IOException;
    }

    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int PAGES_PER_READ = 64;

    /** Each try may pass by chance, once in four billion times. */
    private static final int MOST_SINGLE_BYTES = 16;

    final long fileBytes;
    private final Layout layout;
    private final byte[] bytes;
    private final byte[] scratch = new byte[PAGE_BYTES];

    private Guard(long fileBytes, Layout layout, byte[] bytes) {
        this.fileBytes = fileBytes;
        this.layout = layout;
        this.bytes = bytes;
    }

    /** The guard to save for a file. */
    static byte[] of(FileChannel file) throws IOException {
        Layout layout = new Crossed(pagesIn(file.size()));
        Guard guard = new Guard(file.size(), layout, new byte[Math.toIntExact(layout.bytes())]);
        ByteBuffer out = ByteBuffer.wrap(guard.bytes).putLong(guard.fileBytes);
        out.putInt(Parity.checksum(out.slice(0, Long.BYTES)));
        guard.forEachPage((offset, into) -> Disk.read(file, offset, into), (content, page) -> {
            guard.addToSums(page, content);
            out.putInt(layout.checksumAt(page), Parity.checksum(ByteBuffer.wrap(content)));
        });
        return guard.bytes;
    }

    /** Whether a guard of a file of that length has so many bytes. */
    static boolean fits(long guardBytes, long fileBytes) {
        int pages = pagesIn(fileBytes);
        return guardBytes == new Crossed(pages).bytes() || guardBytes == new Striped(pages).bytes();
    }

    /** Null unless it may have been saved for a file that has this length, or has been cut to it. */
    static @Nullable Guard parse(byte[] saved, long fileBytes) {
        ByteBuffer in = ByteBuffer.wrap(saved);
        boolean hasLength =
                saved.length >= HEADER_BYTES && in.getInt(Long.BYTES) == Parity.checksum(in.slice(0, Long.BYTES));
        long length = hasLength ? Math.max(in.getLong(), fileBytes) : fileBytes;
        for (Layout layout : List.of(new Crossed(pagesIn(length)), new Striped(pagesIn(length)))) {
            if (layout.bytes() == saved.length) {
                return new Guard(length, layout, saved);
            }
        }
        return null;
    }

    /** It changes no file, and uses this up: each sum becomes what is wrong with its pages. */
    Repair repair(Path path, FileChannel file) throws IOException {
        Set<Long> unreadable = new HashSet<>();
        Source source = (offset, into) -> BadSectors.read(path, file, offset, into, unreadable::add);
        List<Integer> bad = new ArrayList<>();
        forEachPage(source, (content, page) -> {
            addToSums(page, content);
            long end = Math.min(offsetOf(page + 1), fileBytes);
            if (!isSound(page, content)
                    || unreadable.contains(offsetOf(page))
                    || (end == fileBytes && path.toFile().length() < end)) {
                bad.add(page);
            }
        });
        Map<Long, byte[]> pages = new TreeMap<>();
        for (int before = -1; pages.size() > before; ) {
            before = pages.size();
            for (Iterator<Integer> left = bad.iterator(); left.hasNext(); ) {
                int page = left.next();
                byte[] content = new byte[PAGE_BYTES];
                if (!unreadable.contains(offsetOf(page))) {
                    source.read(offsetOf(page), ByteBuffer.wrap(content));
                }
                if (isSound(page, content)
                        || IntStream.of(layout.sumsAt(page)).anyMatch(sum -> mends(page, content, sum))) {
                    pages.put(offsetOf(page), content);
                    left.remove();
                }
            }
        }
        return new Repair(pages, bad.isEmpty());
    }

    /** The page may have all that is wrong in the sum, or just one byte of that. */
    private boolean mends(int page, byte[] content, int sum) {
        return mends(page, content, sum, 0, PAGE_BYTES)
                || IntStream.range(0, PAGE_BYTES)
                        .filter(at -> bytes[sum + at] != 0)
                        .limit(MOST_SINGLE_BYTES)
                        .anyMatch(at -> mends(page, content, sum, at, 1));
    }

    private boolean mends(int page, byte[] content, int sum, int from, int length) {
        byte[] error = new byte[PAGE_BYTES];
        System.arraycopy(bytes, sum + from, error, from, length);
        Parity.add(error, content);
        if (isSound(page, content)) {
            addToSums(page, error);
            return true;
        }
        Parity.add(error, content);
        return false;
    }

    private boolean isSound(int page, byte[] content) {
        return Parity.checksum(ByteBuffer.wrap(content))
                == ByteBuffer.wrap(bytes).getInt(layout.checksumAt(page));
    }

    private void addToSums(int page, byte[] content) {
        for (int at : layout.sumsAt(page)) {
            System.arraycopy(bytes, at, scratch, 0, PAGE_BYTES);
            Parity.add(content, scratch);
            System.arraycopy(scratch, 0, bytes, at, PAGE_BYTES);
        }
    }

    /** Zeros follow the file's end. */
    private void forEachPage(Source source, ObjIntConsumer<byte[]> reader) throws IOException {
        byte[] some = new byte[PAGES_PER_READ * PAGE_BYTES];
        byte[] content = new byte[PAGE_BYTES];
        for (int page = 0; page < pagesIn(fileBytes); page++) {
            if (page % PAGES_PER_READ == 0) {
                int read = source.read(offsetOf(page), ByteBuffer.wrap(some)).limit();
                Arrays.fill(some, read, some.length, (byte) 0);
            }
            System.arraycopy(some, page % PAGES_PER_READ * PAGE_BYTES, content, 0, PAGE_BYTES);
            reader.accept(content, page);
        }
    }

    private static long offsetOf(int page) {
        return (long) page * PAGE_BYTES;
    }

    private static int pagesIn(long fileBytes) {
        return Math.toIntExact(Math.ceilDiv(fileBytes, PAGE_BYTES));
    }
}
