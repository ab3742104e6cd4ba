package io.lhstore.storage.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lhstore.storage.os.CachedPages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** One thread's buffers for reading, checking and unpacking blocks. Each result lasts until the next. */
public final class BlockReader {
    /** The kind of compression (1), and the checksum (4). */
    public static final int TRAILER_BYTES = 5;

    /** Enough unless keys are long, and then a table is left to RocksDB. */
    private static final int MOST_BYTES = 128 << 10;

    private static final int USUAL_BYTES = 20 << 10;

    private static final Hasher64 XXH3 = Hashing.xxh3_64();
    private static final int COMPRESSION_FACTOR = 0x6b9083d9;
    private static final byte UNPACKED = 0;
    private static final byte LZ4 = 4;
    private static final ThreadLocal<BlockReader> OWN = ThreadLocal.withInitial(BlockReader::new);

    private final MemorySegment buffer = Arena.ofAuto().allocate(USUAL_BYTES);
    private final byte[] stored = new byte[USUAL_BYTES];
    private final byte[] unpacked = new byte[USUAL_BYTES];

    private BlockReader() {}

    static BlockReader own() {
        return OWN.get();
    }

    /**
     * Of a block of that size and its kind of compression.
     *
     * @param context from the table's footer. With the offset, it keeps a block from passing in another place.
     */
    public static int checksum(byte[] block, int size, int context, long offset) {
        int hash = (int) XXH3.hashBytesToLong(block, 0, size);
        int place = context == 0 ? 0 : context ^ ((int) offset + (int) (offset >>> Integer.SIZE));
        return (hash ^ Byte.toUnsignedInt(block[size]) * COMPRESSION_FACTOR) + place;
    }

    byte[] readUnchecked(int descriptor, Extent extent) throws Doubt {
        byte[] bytes = withRoom(stored, extent.bytes());
        for (int at = 0; at < extent.bytes(); at += USUAL_BYTES) {
            int piece = Math.min(USUAL_BYTES, extent.bytes() - at);
            Doubt.unless(
                    CachedPages.readFully(descriptor, (long) extent.start() + at, buffer.asSlice(0, piece)),
                    "a read failed");
            MemorySegment.copy(buffer, JAVA_BYTE, 0, bytes, at, piece);
        }
        return bytes;
    }

    byte[] readChecked(TableFile file, Extent extent) throws Doubt {
        byte[] bytes = readUnchecked(file.descriptor(), extent);
        int size = extent.bytes() - TRAILER_BYTES;
        Doubt.unless(
                Block.intAt(bytes, size + 1) == checksum(bytes, size, file.context(), extent.start()),
                "a checksum fails");
        return bytes;
    }

    Block read(TableFile file, Extent extent) throws Doubt {
        byte[] bytes = readChecked(file, extent);
        int size = extent.bytes() - TRAILER_BYTES;
        if (bytes[size] == UNPACKED) {
            return new Block(bytes, size);
        }
        Doubt.unless(bytes[size] == LZ4, "a block has an unknown compression");
        Numbers header = new Numbers(bytes);
        int length = header.next();
        byte[] into = withRoom(unpacked, length);
        MemorySegment packed = MemorySegment.ofArray(bytes).asSlice(header.at, size - header.at);
        Doubt.unless(RocksFunctions.unpack(packed, into) == length, "a block does not unpack");
        return new Block(into, length);
    }

    private static byte[] withRoom(byte[] usual, int bytes) throws Doubt {
        Doubt.unless(bytes >= TRAILER_BYTES && bytes <= MOST_BYTES, "a block has an odd length");
        return bytes <= usual.length ? usual : new byte[bytes];
    }
}
