package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import io.airlift.compress.zstd.ZstdCompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The same frames with no native code. It is slower, and knows only level 3. */
final class JavaZstd implements ZstdFrames.Context {
    private final ZstdCompressor compressor = new ZstdCompressor();
    private final ZstdDecompressor expander = new ZstdDecompressor();

    @Override
    public boolean compress(ByteString bytes, int level, ByteBuffer into) {
        byte[] frame = new byte[compressor.maxCompressedLength(bytes.size())];
        int length = compressor.compress(bytes.toByteArray(), 0, bytes.size(), frame, 0, frame.length);
        boolean fits = length <= into.remaining();
        if (fits) {
            into.put(frame, 0, length);
        }
        return fits;
    }

    @Override
    public byte @Nullable [] expand(ByteString frame, int mostBytes) {
        byte[] packed = frame.toByteArray();
        try {
            long size = ZstdDecompressor.getDecompressedSize(packed, 0, packed.length);
            if (size <= 0 || size > mostBytes) {
                return null;
            }
            byte[] bytes = new byte[(int) size];
            return expander.decompress(packed, 0, packed.length, bytes, 0, bytes.length) == size ? bytes : null;
        } catch (RuntimeException garbled) {
            return null;
        }
    }
}
