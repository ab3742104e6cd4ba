package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.Limits;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Values as nodes hold them: a byte that says how, then the value itself, or its length and an LZ4 block. Compressing
 * here, once, saves those bytes on the network and on the disk of every replica.
 */
public final class ValueCodec {
    private static final byte PLAIN = 0;
    private static final byte LZ4 = 1;
    private static final int LZ4_HEADER_BYTES = 1 + Integer.BYTES;
    private static final int SMALLEST_COMPRESSED = 256;

    /**
     * Loaded for the first large value. A rare branch of the Java version makes the JVM compile it again, and all writers
     * crawl meanwhile. But before Java 25 the native one holds up collections, which can starve other threads of memory.
     */
    private static final class Codec {
        private static final LZ4Factory FACTORY =
                Runtime.version().feature() >= 25 ? LZ4Factory.fastestInstance() : LZ4Factory.safeInstance();
        static final LZ4Compressor COMPRESSOR = FACTORY.fastCompressor();
        static final LZ4SafeDecompressor DECOMPRESSOR = FACTORY.safeDecompressor();
    }

    private ValueCodec() {}

    public static ByteString pack(ByteString value) {
        int size = value.size();
        if (size >= SMALLEST_COMPRESSED) {
            byte[] packed = new byte[LZ4_HEADER_BYTES + Codec.COMPRESSOR.maxCompressedLength(size)];
            ByteBuffer.wrap(packed).put(LZ4).putInt(size);
            int length = LZ4_HEADER_BYTES
                    + Codec.COMPRESSOR.compress(value.toByteArray(), 0, size, packed, LZ4_HEADER_BYTES);
            if (length < size - size / 16) {
                return UnsafeByteOperations.unsafeWrap(packed, 0, length);
            }
        }
        ByteBuffer plain = ByteBuffer.allocate(1 + size).put(PLAIN);
        value.copyTo(plain);
        return UnsafeByteOperations.unsafeWrap(plain.array());
    }

    public static byte[] unpack(ByteString stored) {
        if (!stored.isEmpty() && stored.byteAt(0) == PLAIN) {
            return stored.substring(1).toByteArray();
        }
        byte[] packed = stored.toByteArray();
        int size = packed.length > LZ4_HEADER_BYTES && packed[0] == LZ4
                ? ByteBuffer.wrap(packed).getInt(1)
                : -1;
        if (size < 0 || size > Limits.VALUE_BYTES) {
            throw new IllegalStateException("a stored value is in a form that this client does not know");
        }
        return Codec.DECOMPRESSOR.decompress(packed, LZ4_HEADER_BYTES, packed.length - LZ4_HEADER_BYTES, size);
    }
}
