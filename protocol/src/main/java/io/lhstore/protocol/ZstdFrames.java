package io.lhstore.protocol;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Single zstd frames that state their size. Thread-safe. All bytes pass through native buffers: the library's calls on
 * arrays hold up collections before Java 22, which can starve other threads of memory.
 */
public final class ZstdFrames {
    private static final int BUFFER_BYTES = 256 << 10;

    /** A context takes megabytes, so there is one for each core and not for each thread. */
    private static final Slot[] SLOTS = Stream.generate(Slot::new)
            .limit(Runtime.getRuntime().availableProcessors())
            .toArray(Slot[]::new);

    private static final class Slot {
        final ReentrantLock lock = new ReentrantLock();

        @Nullable
        Context context;
    }

    private ZstdFrames() {}

    /** Appends the frame. Returns false, having appended some of it, if it does not fit. */
    public static boolean compress(ByteString bytes, int level, ByteBuffer into) {
        return withContext(context -> context.compress(bytes, level, into));
    }

    /** Refuses all but one whole frame of at most so many bytes, and never produces more. */
    public static byte[] expand(ByteString frame, int mostBytes) throws DataFormatException {
        byte[] bytes = ZstdFrames.<byte @Nullable []>withContext(context -> context.expand(frame, mostBytes));
        if (bytes == null) {
            throw new DataFormatException("not a zstd frame of at most " + mostBytes + " bytes");
        }
        return bytes;
    }

    private static <T extends @Nullable Object> T withContext(Function<Context, T> work) {
        Slot slot = lockedSlot();
        try {
            if (slot.context == null) {
                loadLibrary();
                slot.context = new Context();
            }
            return work.apply(slot.context);
        } finally {
            slot.lock.unlock();
        }
    }

    private static Slot lockedSlot() {
        for (Slot slot : SLOTS) {
            if (slot.lock.tryLock()) {
                return slot;
            }
        }
        Slot any = SLOTS[ThreadLocalRandom.current().nextInt(SLOTS.length)];
        any.lock.lock();
        return any;
    }

    private static void loadLibrary() {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IllegalStateException(
                    "cannot load zstd's library: give Java -DZstdTempFolder=FOLDER, with a folder that is writable and"
                            + " not mounted noexec",
                    e);
        }
    }

    private static final class Context {
        private final ByteBuffer in = ByteBuffer.allocateDirect(BUFFER_BYTES);
        private final ByteBuffer out = ByteBuffer.allocateDirect(BUFFER_BYTES);
        private final ZstdCompressCtx compressor = new ZstdCompressCtx();
        private final ZstdDecompressCtx expander = new ZstdDecompressCtx();

        /** How much of the input has been copied to {@link #in}. */
        private int fed;

        boolean compress(ByteString bytes, int level, ByteBuffer into) {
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

        byte @Nullable [] expand(ByteString frame, int mostBytes) {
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
}
