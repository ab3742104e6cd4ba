package io.lhstore.protocol;

import com.github.luben.zstd.util.Native;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/** Single zstd frames that state their size. Thread-safe. */
public final class ZstdFrames {
    /** A context takes megabytes, so there is one for each core and not for each thread. */
    private static final Slot[] SLOTS = Stream.generate(Slot::new)
            .limit(Runtime.getRuntime().availableProcessors())
            .toArray(Slot[]::new);

    private static final class Slot {
        final ReentrantLock lock = new ReentrantLock();

        @Nullable
        Context context;
    }

    /** For one thread at a time. */
    interface Context {
        boolean compress(ByteString bytes, int level, ByteBuffer into);

        /** Null if the frame is refused. */
        byte @Nullable [] expand(ByteString frame, int mostBytes);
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
                slot.context = newContext();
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

    /** The library can't be unpacked into a temporary folder that is read-only or mounted {@code noexec}. */
    private static Context newContext() {
        try {
            Native.load();
            return new NativeZstd();
        } catch (LinkageError unusable) {
            return new JavaZstd();
        }
    }
}
