package io.lhstore.protocol;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * zstd's own code. All bytes pass through native buffers: the library's calls on arrays hold up collections before
 * Java 22, which can starve other threads of memory.
 */
final class NativeZstd implements ZstdFrames.Context {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int TRIAL_BYTES = 64;

    private final ByteBuffer in = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ZstdCompressCtx compressor = new ZstdCompressCtx();
    private final ZstdDecompressCtx expander = new ZstdDecompressCtx();

    /** How much of the input has been copied to {@link #in}. */
    private int fed;

    /** Makes each call once, since an application may have put an older version of the library first. */
    NativeZstd() {
        ByteBuffer frame = ByteBuffer.allocate(TRIAL_BYTES);
        compress(ByteString.copyFrom(new byte[TRIAL_BYTES]), 1, frame);
        expand(ByteString.copyFrom(frame.flip()), TRIAL_BYTES);
    }

    @Override
    public boolean compress(ByteString bytes, int level, ByteBuffer into) {
        compressor.reset();
        compressor.setLevel(level).setPledgedSrcSize(bytes.size());
        feed(bytes, 0);
        while (true) {
            boolean last = fed == bytes.size();
            boolean flushed = compressor.compressDirectByteBufferStream(
                    out.clear(), in, last ? EndDirective.END : EndDirective.CONTINUE);
            if (!drainInto(into)) {
                return false;
            } else if (last && flushed) {
                return true;
            } else if (!in.hasRemaining()) {
                feed(bytes, fed);
            }
        }
    }

    @Override
    public byte @Nullable [] expand(ByteString frame, int mostBytes) {
        expander.reset();
        feed(frame, 0);
        long size = Zstd.getDirectByteBufferFrameContentSize(in, 0, in.limit());
        if (size <= 0 || size > mostBytes) {
            return null;
        }
        ByteBuffer into = ByteBuffer.allocate((int) size);
        try {
            while (true) {
                boolean ended = expander.decompressDirectByteBufferStream(out.clear(), in);
                boolean starved = !in.hasRemaining() && fed == frame.size();
                if (!drainInto(into)) {
                    return null;
                } else if (ended || (starved && out.limit() == 0)) {
                    return ended && starved && !into.hasRemaining() ? into.array() : null;
                } else if (!in.hasRemaining()) {
                    feed(frame, fed);
                }
            }
        } catch (ZstdException garbled) {
            return null;
        }
    }

    private void feed(ByteString bytes, int from) {
        fed = Math.min(bytes.size(), from + BUFFER_BYTES);
        bytes.substring(from, fed).copyTo(in.clear());
        in.flip();
    }

    private boolean drainInto(ByteBuffer into) {
        boolean fits = out.flip().remaining() <= into.remaining();
        if (fits) {
            into.put(out);
        }
        return fits;
    }
}
