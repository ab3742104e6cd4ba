package io.lhstore.storage.values;

import static java.nio.file.StandardOpenOption.WRITE;

import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.Disk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Records of one file that are to be written over with zeros. A crash could leave one half done, which would pass for
 * damage, so the list is saved first, and a start goes through it again.
 */
public final class Blanks {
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

    public boolean isEmpty() {
        return places.isEmpty();
    }

    /**
     * Returns the bytes written. On a copy-on-write file system they take new room.
     *
     * @param onLostPage is run for each record that is left half done
     */
    long writeInto(ValueFile file, Disk disk, Runnable onLostPage) throws IOException {
        long bytes = 0;
        for (int i = 0; i < places.size(); i += 2) {
            int offset = places.getInt(i);
            ByteBuffer blank = ValueFile.erased(file.address(offset), places.getInt(i + 1));
            if (disk.whenThereIsRoom(blank.limit(), () -> file.writeOver(offset, blank.rewind()))) {
                bytes += blank.limit();
            } else {
                onLostPage.run();
            }
        }
        return bytes;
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
