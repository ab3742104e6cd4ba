package io.lhstore.storage.salvage;

import static io.lhstore.storage.lookup.BlockReader.TRAILER_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.lookup.BlockReader;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.ZeroedTables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A block of a table whose checksum fails. RocksDB has no way to pass over one, and so could never compact its table again.
 * So it is written over with an empty one of the same length. This depends on the table format, which is fixed.
 */
@SuppressWarnings("ByteBufferBackingArray") // It allocates each buffer itself.
record BadBlock(Path table, long offset, int size, boolean isFilter) {
    private static final Pattern REPORT = Pattern.compile(
            "block checksum mismatch.* in (.+\\.sst) offset (\\d+) size (\\d+)(, block_type = Filter\\b)?");

    /** How far before the table's end its footer has the number that is mixed into each checksum. */
    private static final int CONTEXT_FROM_END = 44;

    private static final int MOST_HASHED_BYTES = (1 << 16) - 1;
    private static final int HASHED = 1 << 31;
    private static final byte FREE_SLOT = (byte) 0xff;

    /** Null unless RocksDB's message names one. */
    static @Nullable BadBlock in(@Nullable String message) {
        Matcher report = REPORT.matcher(String.valueOf(message));
        return report.find()
                ? new BadBlock(
                        Path.of(report.group(1)),
                        Long.parseLong(report.group(2)),
                        Integer.parseInt(report.group(3)),
                        report.group(4) != null)
                : null;
    }

    /** For a block of data or of the index. Returns false if it reads well this time. */
    boolean blank(ZeroedTables zeroed) throws IOException {
        boolean isBad = isBad();
        if (isBad) {
            writeEmpty(zeroed);
        }
        return isBad;
    }

    /** A crash may tear it, and the block is then bad. */
    void writeEmpty(ZeroedTables zeroed) throws IOException {
        if (size > 2 * Integer.BYTES + Short.BYTES && size <= MOST_HASHED_BYTES) {
            write(hashed());
        } else {
            zeroed.add(table);
            write(zeros());
        }
    }

    /** One place to start reading from, and a hash index with no entry, whose slots have one byte each. */
    private ByteBuffer hashed() {
        ByteBuffer empty = zeros();
        int footerAt = size - Integer.BYTES;
        int slotsEnd = footerAt - Short.BYTES;
        Arrays.fill(empty.array(), Integer.BYTES, slotsEnd, FREE_SLOT);
        return empty.putShort(slotsEnd, (short) (slotsEnd - Integer.BYTES)).putInt(footerAt, HASHED | 1);
    }

    /** For a part of the filter, where zeros exclude no key. Returns false if it is none, or reads well this time. */
    boolean blankFilter() throws IOException {
        boolean isBad = isFilter && isBad();
        if (isBad) {
            write(zeros());
        }
        return isBad;
    }

    private ByteBuffer zeros() {
        return ByteBuffer.allocate(size + TRAILER_BYTES).order(LITTLE_ENDIAN);
    }

    boolean isBad() throws IOException {
        try (FileChannel file = FileChannel.open(table)) {
            ByteBuffer block = read(file, offset, size + TRAILER_BYTES);
            return block.getInt(size + 1) != checksum(block, file);
        } catch (NoSuchFileException compacted) {
            return false;
        }
    }

    private void write(ByteBuffer block) throws IOException {
        try (FileChannel file = FileChannel.open(table, READ, WRITE)) {
            Disk.write(file, offset, block.putInt(size + 1, checksum(block, file)));
            file.force(false);
        }
    }

    private static ByteBuffer read(FileChannel file, long at, int bytes) throws IOException {
        return Disk.read(file, at, ByteBuffer.allocate(bytes).order(LITTLE_ENDIAN));
    }

    private int checksum(ByteBuffer block, FileChannel file) throws IOException {
        int context = read(file, file.size() - CONTEXT_FROM_END, Integer.BYTES).getInt();
        return BlockReader.checksum(block.array(), size, context, offset);
    }
}
