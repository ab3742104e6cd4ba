package io.lhstore.storage.values;

import static io.lhstore.storage.os.BadSectors.PAGE_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.BadSectors;
import io.lhstore.storage.os.CachedPages;
import io.lhstore.storage.os.Disk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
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

    /** @param isNeeded whether reads lead there */
    record Spared(DamagedStretches stretches, boolean isNeeded) {}

    public final int id;

    /** All its keys are in this range, which was a shard when the file was begun. */
    public final Range range;

    final OpenFiles.Handle handle;

    /** Held during a sync. */
    final Object syncing = new Object();

    /** The bytes of records that have been written to the file. Stale ones may follow them. */
    public volatile int length;

    /** So many of those take no space. */
    volatile long punchedBytes;

    /** 0, or a stamp from which on no read leads here. */
    public volatile long retiredAt;

    /**
     * Each counts from before it decides which records to erase, until they are erased. One that meets damage has a
     * salvage within it.
     */
    public final AtomicInteger erasures = new AtomicInteger();

    /** Whether it takes no more values. Guarded by the value log. */
    boolean sealed;

    /** What its last salvage has left as it was, because of pages that can't be read. */
    volatile @Nullable Spared spared;

    /** While it is appended to, its last page, which a write would otherwise have to read. Zeros follow the end. */
    private byte @Nullable [] lastPage;

    private long lastPageAt;

    ValueFile(int id, Range range, OpenFiles.Handle handle) {
        this.range = range;
        this.id = id;
        this.handle = handle;
    }

    public long address(int offset) {
        return (long) id << 32 | offset;
    }

    /** The space that it takes on the disk. */
    public long takenBytes() {
        return Math.max(0, length - punchedBytes);
    }

    public static long takenBytesOf(Collection<ValueFile> files) {
        return files.stream().mapToLong(ValueFile::takenBytes).sum();
    }

    /** Their lengths. */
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

    /** As of its last salvage. */
    public boolean hasLostPages() {
        return spared != null;
    }

    /** Whether values that are needed can't be read, so that the file can't be emptied. */
    public boolean hasUnreadableValues() {
        Spared left = spared;
        return left != null && left.isNeeded;
    }

    /** See {@link BadSectors#read}. */
    ByteBuffer read(int offset, ByteBuffer into, LongConsumer lostPage) throws IOException {
        return handle.read(channel -> BadSectors.read(handle.path, channel, offset, into, lostPage));
    }

    /** Has the disk begin to read. */
    void willRead(int offset, int bytes) {
        try {
            handle.read(_ -> {
                CachedPages.willRead(handle.descriptor(), offset, bytes);
                return true;
            });
        } catch (IOException _) {
            // The read itself will meet that.
        }
    }

    /** Returns false if its last page is lost. */
    synchronized boolean beginAppending() throws IOException {
        byte[] page = new byte[PAGE_BYTES];
        int used = length % PAGE_BYTES;
        lastPageAt = (long) length - used;
        LongList lost = new LongArrayList();
        read(length - used, ByteBuffer.wrap(page, 0, used), lost::add);
        lastPage = lost.isEmpty() ? page : null;
        return lost.isEmpty();
    }

    synchronized void endAppending() {
        lastPage = null;
    }

    /** Writes the buffer from its start, and returns its length. */
    synchronized int append(int offset, ByteBuffer bytes) throws IOException {
        byte[] page = Objects.requireNonNull(lastPage);
        try {
            write(offset, bytes);
        } catch (IOException e) {
            for (long lost : BadSectors.explain(e, handle.path, offset, bytes.limit())) {
                replace(lost, lost == lastPageAt ? page : new byte[PAGE_BYTES]);
            }
            write(offset, bytes.rewind());
        }
        long end = (long) offset + bytes.limit();
        if (end >= lastPageAt + PAGE_BYTES) {
            lastPageAt = end - end % PAGE_BYTES;
            Arrays.fill(page, (byte) 0);
        }
        noteInLastPage(offset, bytes);
        return bytes.limit();
    }

    /** Returns false if it has met a lost page, of which other records may need the rest. */
    synchronized boolean writeOver(int offset, ByteBuffer bytes) throws IOException {
        noteInLastPage(offset, bytes);
        try {
            write(offset, bytes);
            return true;
        } catch (IOException e) {
            var _ = BadSectors.explain(e, handle.path, offset, bytes.limit());
            return false;
        }
    }

    /** For a lost page of a sealed file, of which nothing is needed. */
    void clear(long page) throws IOException {
        replace(page, new byte[PAGE_BYTES]);
    }

    private void write(int offset, ByteBuffer bytes) throws IOException {
        handle.write(channel -> Disk.write(channel, offset, bytes));
    }

    private void replace(long page, byte[] bytes) throws IOException {
        handle.write(channel -> {
            BadSectors.replace(handle.path, channel, page, bytes);
            return true;
        });
    }

    private void noteInLastPage(long offset, ByteBuffer bytes) {
        long from = Math.max(offset, lastPageAt);
        long to = Math.min(offset + bytes.limit(), lastPageAt + PAGE_BYTES);
        if (lastPage != null && from < to) {
            bytes.get((int) (from - offset), lastPage, (int) (from - lastPageAt), (int) (to - from));
        }
    }
}
