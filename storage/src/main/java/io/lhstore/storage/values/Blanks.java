package io.lhstore.storage.values;

import static io.lhstore.storage.os.BadSectors.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.SparseFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records of one file that are to become erased ones, whose whole pages are punched out. A crash could leave one half done, which would pass for
 * damage, so the list is saved first, and a start goes through it again.
 */
public final class Blanks {
    /** A stretch is cut into records of this length, and a last one of up to twice that. */
    private static final int PIECE_BYTES = 1 << 20;

    final int fileId;

    /** An offset and a length for each. */
    private final IntArrayList places = new IntArrayList();

    public Blanks(int fileId) {
        this.fileId = fileId;
    }

    public void add(ValueFile.Entry record) {
        add((int) record.address(), record.bytes());
    }

    void add(int offset, int length) {
        places.add(offset);
        places.add(length);
    }

    /** Whatever lies between these offsets, at both of which a record must begin. */
    void addStretch(int from, int to) {
        for (int at = from, length; at < to; at += length) {
            length = to - at < 2 * PIECE_BYTES ? to - at : PIECE_BYTES;
            add(at, length);
        }
    }

    /** After the header of a record at this offset. */
    static int firstWholePage(int offset) {
        return (offset + ValueFile.HEADER_BYTES + PAGE_BYTES - 1) & -PAGE_BYTES;
    }

    /** Before a record's last byte, which is written: a punch does not make a file that was cut short any longer. */
    static int endOfWholePages(int end) {
        return (end - 1) & -PAGE_BYTES;
    }

    public boolean isEmpty() {
        return places.isEmpty();
    }

    /**
     * Returns the bytes erased. On a copy-on-write file system they take new room.
     *
     * @param onLostPage is run for each record that is left half done
     */
    long writeInto(ValueFile file, Disk disk, Runnable onLostPage) throws IOException {
        long bytes = 0;
        try (SparseFile sparse = new SparseFile(file.handle.path)) {
            for (int i = 0; i < places.size(); i += 2) {
                int offset = places.getInt(i);
                int length = places.getInt(i + 1);
                ByteBuffer blank = ValueFile.erased(file.address(offset), length);
                int from = firstWholePage(offset);
                int to = endOfWholePages(offset + length);
                boolean isPunched = from < to && disk.freesPunchedPages() && sparse.punch(from, to);
                boolean isWritten = isPunched
                        ? (write(file, disk, offset, blank.slice(0, from - offset))
                                && write(file, disk, to, blank.slice(to - offset, offset + length - to)))
                        : write(file, disk, offset, blank);
                if (isWritten) {
                    bytes += length;
                } else {
                    onLostPage.run();
                }
            }
        }
        return bytes;
    }

    private static boolean write(ValueFile file, Disk disk, int offset, ByteBuffer bytes) throws IOException {
        return disk.whenThereIsRoom(bytes.limit(), () -> file.writeOver(offset, bytes.rewind()));
    }

    void save(Path path, Disk disk) throws IOException {
        ByteBuffer out = ByteBuffer.allocate((2 + places.size()) * Integer.BYTES);
        out.putInt(0).putInt(fileId);
        places.forEach(out::putInt);
        out.putInt(0, checksum(out.array()));
        disk.whenThereIsRoom(out.capacity(), () -> Files.write(path, out.array()));
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            disk.syncData(channel);
        }
    }

    /** Null unless a whole list was saved. Before that, nothing has been written over. */
    static @Nullable Blanks load(Path path) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(Disk.exists(path) ? BadSectors.readAll(path) : new byte[0]);
        if (in.remaining() < 2 * Integer.BYTES || in.getInt() != checksum(in.array())) {
            return null;
        }
        Blanks blanks = new Blanks(in.getInt());
        while (in.hasRemaining()) {
            blanks.places.add(in.getInt());
        }
        return blanks;
    }

    private static int checksum(byte[] saved) {
        CRC32C crc = new CRC32C();
        crc.update(saved, Integer.BYTES, saved.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
