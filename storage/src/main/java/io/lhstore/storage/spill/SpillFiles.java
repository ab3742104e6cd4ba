package io.lhstore.storage.spill;

import com.google.protobuf.CodedOutputStream;
import io.lhstore.core.io.Spill;
import io.lhstore.protocol.wire.LogEntry;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file for each run of entries, never synced. A file has the number of entries, a slot for each, and then the
 * entries. A slot has the entry's offset, length and checksum, so that any few can be read and checked by themselves.
 */
public final class SpillFiles implements Spill {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFiles.class);
    private static final int SLOT_BYTES = 3 * Integer.BYTES;

    private final Path folder;

    /** Creates the folder, and deletes what an earlier boot left in it. */
    public SpillFiles(Path folder) {
        this.folder = folder;
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(Files.createDirectories(folder))) {
            for (Path file : leftovers) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean put(long number, List<LogEntry> entries) {
        int offset = Integer.BYTES + SLOT_BYTES * entries.size();
        byte[] bytes = new byte
                [offset + entries.stream().mapToInt(LogEntry::getSerializedSize).sum()];
        ByteBuffer slots = ByteBuffer.wrap(bytes).putInt(entries.size());
        try (FileOutputStream out = new FileOutputStream(file(number).toFile())) {
            for (int i = 0; i < entries.size(); i++) {
                int length = entries.get(i).getSerializedSize();
                entries.get(i).writeTo(CodedOutputStream.newInstance(bytes, offset, length));
                slots.putInt(offset).putInt(length).putInt(checksum(number, i, bytes, offset, length));
                offset += length;
            }
            out.write(bytes);
            return true;
        } catch (IOException e) {
            LOG.warn("cannot keep entries for a lagging replica, which will need a snapshot: {}", e.toString());
            remove(number);
            return false;
        }
    }

    @Override
    public List<LogEntry> get(long number, int skip, int bytes) {
        try (RandomAccessFile in = new RandomAccessFile(file(number).toFile(), "r")) {
            long count = ByteBuffer.wrap(read(in, 0, Integer.BYTES)).getInt();
            ByteBuffer slots =
                    ByteBuffer.wrap(read(in, Integer.BYTES + (long) SLOT_BYTES * skip, SLOT_BYTES * (count - skip)));
            long length = lengthAt(slots, 0);
            int wanted = 1;
            while (wanted < count - skip && length + lengthAt(slots, wanted) <= bytes) {
                length += lengthAt(slots, wanted++);
            }
            byte[] stored = read(in, slots.getInt(0), length);
            List<LogEntry> entries = new ArrayList<>(wanted);
            for (int i = 0, at = 0; i < wanted; at += lengthAt(slots, i++)) {
                if (checksum(number, skip + i, stored, at, lengthAt(slots, i))
                        != slots.getInt(SLOT_BYTES * i + 2 * Integer.BYTES)) {
                    throw new IOException(file(number) + " fails its checksum");
                }
                entries.add(LogEntry.parser().parseFrom(stored, at, lengthAt(slots, i)));
            }
            return entries;
        } catch (IOException | IndexOutOfBoundsException e) {
            // A read may also lose the race with the file's removal.
            LOG.debug("lost entries for a lagging replica", e);
            return List.of();
        }
    }

    @Override
    public void remove(long number) {
        try {
            Files.deleteIfExists(file(number));
        } catch (IOException e) {
            LOG.warn("cannot delete a temporary file: {}", e.toString());
        }
    }

    private static int lengthAt(ByteBuffer slots, int slot) {
        return slots.getInt(SLOT_BYTES * slot + Integer.BYTES);
    }

    private static byte[] read(RandomAccessFile in, long offset, long length) throws IOException {
        if (length < 0 || offset + length > in.length()) {
            throw new IOException("a temporary file is cut short or damaged");
        }
        byte[] bytes = new byte[(int) length];
        in.seek(offset);
        in.readFully(bytes);
        return bytes;
    }

    /** Covers the entry's place too, so that neither zeros nor another entry can pass for it. */
    private static int checksum(long number, int position, byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(number)
                .putInt(position)
                .array());
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    private Path file(long number) {
        return folder.resolve(number + ".entries");
    }
}
