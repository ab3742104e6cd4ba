package io.lhstore.storage.values;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.CachedPages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collection;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file of the {@link ValueLog}, and the form of its records: a checksum, two lengths, the key and the value. */
public final class ValueFile {
    public static final int HEADER_BYTES = 3 * Integer.BYTES;

    public record Entry(long address, ByteString key, ByteString value) {
        public int bytes() {
            return HEADER_BYTES + key.size() + value.size();
        }

        boolean isErased() {
            return key.isEmpty();
        }
    }

    public final int id;

    /** All its keys are in this range, which was a shard when the file was begun. */
    public final Range range;

    final FileChannel channel;
    private final Path path;

    /** For {@link CachedPages}. */
    final int descriptor;

    /** The bytes of records that have been written to the file. Stale ones may follow them. */
    public volatile int length;

    /** 0, or a stamp from which on no read leads here. */
    public volatile long retiredAt;

    /** From before it is decided which of its records to erase, until they are erased. */
    public volatile boolean isBeingErased;

    /** Whether it takes no more values. Guarded by the value log. */
    boolean sealed;

    ValueFile(int id, Range range, Path path, FileChannel channel) {
        this.range = range;
        this.id = id;
        this.channel = channel;
        this.path = path;
        descriptor = CachedPages.open(path);
    }

    /** To be called once. */
    public void close() throws IOException {
        CachedPages.close(descriptor);
        channel.close();
    }

    public long address(int offset) {
        return (long) id << 32 | offset;
    }

    public static long bytesOf(Collection<ValueFile> files) {
        return files.stream().mapToLong(file -> file.length).sum();
    }

    public static int idOf(long address) {
        return (int) (address >>> 32);
    }

    public static void encode(long address, ByteString key, ByteString value, ByteBuffer out) {
        int start = out.position();
        out.putInt(0).putInt(key.size()).putInt(value.size());
        key.copyTo(out);
        value.copyTo(out);
        out.putInt(start, checksum(address, out.slice(start, out.position() - start)));
    }

    /** A record of this length with no key, and zeros for a value. */
    static ByteBuffer erased(long address, int length) {
        ByteBuffer record = ByteBuffer.allocate(length).putInt(2 * Integer.BYTES, length - HEADER_BYTES);
        return record.putInt(0, checksum(address, record));
    }

    /** The length that the record at this index claims. */
    public static long lengthAt(ByteBuffer bytes, int at) {
        return HEADER_BYTES
                + Integer.toUnsignedLong(bytes.getInt(at + 4))
                + Integer.toUnsignedLong(bytes.getInt(at + 8));
    }

    /** Null unless the bytes are exactly the record that was written at the address. The result shares them. */
    public static @Nullable Entry decode(long address, ByteBuffer record) {
        if (record.limit() < HEADER_BYTES
                || lengthAt(record, 0) != record.limit()
                || record.getInt(0) != checksum(address, record)) {
            return null;
        }
        int keyAt = record.arrayOffset() + HEADER_BYTES;
        return new Entry(
                address,
                UnsafeByteOperations.unsafeWrap(record.array(), keyAt, record.getInt(4)),
                UnsafeByteOperations.unsafeWrap(record.array(), keyAt + record.getInt(4), record.getInt(8)));
    }

    /** The address is mixed in, so that a record in the wrong place does not pass. */
    private static int checksum(long address, ByteBuffer record) {
        CRC32C crc = new CRC32C();
        crc.update(record.slice(Integer.BYTES, record.limit() - Integer.BYTES));
        return (int) crc.getValue() ^ idOf(address) * 0x9e3779b9 ^ (int) address;
    }

    /** Fills the buffer, or as much of it as the file has, and flips it. */
    public ByteBuffer read(int offset, ByteBuffer into) throws IOException {
        return BadSectors.read(path, channel, offset, into);
    }

    /** Writes the buffer from its start, and returns its length. */
    int write(int offset, ByteBuffer bytes) throws IOException {
        return BadSectors.write(path, channel, offset, bytes);
    }
}
