package io.lhstore.client.driver;

import static io.lhstore.protocol.StoredValues.LZ4;
import static io.lhstore.protocol.StoredValues.LZ4_HEADER_BYTES;
import static io.lhstore.protocol.StoredValues.PLAIN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.protocol.StoredValues;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;

/** Makes {@link StoredValues}. Compressing here, once, saves those bytes on the network and on the disk of every replica. */
public final class ValueCodec {
    private static final int SMALLEST_COMPRESSED = 256;

    private ValueCodec() {}

    public static ByteString pack(ByteString value) {
        int size = value.size();
        if (size >= SMALLEST_COMPRESSED) {
            LZ4Compressor compressor = StoredValues.lz4().fastCompressor();
            byte[] packed = new byte[LZ4_HEADER_BYTES + compressor.maxCompressedLength(size)];
            ByteBuffer.wrap(packed).put(LZ4).putInt(size);
            int length = LZ4_HEADER_BYTES + compressor.compress(value.toByteArray(), 0, size, packed, LZ4_HEADER_BYTES);
            if (length < size - size / 16) {
                return UnsafeByteOperations.unsafeWrap(packed, 0, length);
            }
        }
        ByteBuffer plain = ByteBuffer.allocate(1 + size).put(PLAIN);
        value.copyTo(plain);
        return UnsafeByteOperations.unsafeWrap(plain.array());
    }

    public static byte[] unpack(ByteString stored) {
        return StoredValues.unpack(stored);
    }
}
