package io.lhstore.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * What the JDK does not offer of the kernel's page cache: reading only what is in it, and filling it ahead of a read.
 * Every failure counts as a miss: the ordinary read that follows will report it.
 */
public final class CachedPages {
    private static final int MAX_BYTES = 16 << 10;

    /** A miss makes the kernel start the read on the caller's time, so after one, this many reads are not tried. */
    private static final int REST_AFTER_MISS = 64;

    private static final int O_CLOEXEC = 0x80000;
    private static final int RWF_NOWAIT = 8;
    private static final int FADV_RANDOM = 1;
    private static final int FADV_WILLNEED = 3;
    private static final int FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = Libc.function(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle READ = Libc.function(
            "preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

    private static final MethodHandle WAITING_READ =
            Libc.function("pread", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle ADVISE =
            Libc.function("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private final MemorySegment buffer = Arena.ofAuto().allocate(MAX_BYTES);

    /** An {@code iovec}: the buffer's address, and a length. */
    private final MemorySegment vector = Arena.ofAuto().allocateFrom(JAVA_LONG, buffer.address(), 0);

    private final LongAdder untried = new LongAdder();
    private int rest;

    /** A descriptor, or -1, on which every read misses. */
    public static int open(Path file) {
        return open(file, 0);
    }

    static int open(Path file, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_CLOEXEC | flags);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call open", e);
        }
    }

    public static void close(int descriptor) {
        try {
            CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call close", e);
        }
    }

    public static void neverReadAhead(int descriptor) {
        advise(descriptor, 0, 0, FADV_RANDOM);
    }

    /** Has the disk begin to read. A thread that announces all its reads first sleeps once, and not once for each. */
    public static void willRead(int descriptor, int offset, int length) {
        if (length > 0) {
            advise(descriptor, offset, length, FADV_WILLNEED);
        }
    }

    /** Pages that wait to be written stay, and replace what the disk has. */
    static void drop(Path file) {
        int descriptor = open(file);
        advise(descriptor, 0, 0, FADV_DONTNEED);
        close(descriptor);
    }

    private static void advise(int descriptor, long offset, long length, int advice) {
        try {
            ADVISE.invokeExact(descriptor, offset, length, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call posix_fadvise", e);
        }
    }

    /** This one waits for the disk. Returns whether it has filled the buffer, which the caller must check. */
    public static boolean readFully(int descriptor, long offset, MemorySegment into) {
        try {
            return (long) WAITING_READ.invokeExact(descriptor, into, into.byteSize(), offset) == into.byteSize();
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call pread", e);
        }
    }

    /** The reads that were not tried because of an earlier miss. */
    public long untried() {
        return untried.sum();
    }

    /** The caller must check the bytes: the descriptor may just have been closed, and given to another file. */
    public synchronized @Nullable ByteBuffer read(int descriptor, long offset, int length) {
        if (rest > 0 || length > MAX_BYTES) {
            untried.add(Math.min(rest, 1));
            rest = Math.max(0, rest - 1);
            return null;
        }
        vector.setAtIndex(JAVA_LONG, 1, length);
        try {
            if ((long) READ.invokeExact(descriptor, vector, 1, offset, RWF_NOWAIT) == length) {
                return ByteBuffer.wrap(buffer.asSlice(0, length).toArray(JAVA_BYTE));
            }
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call preadv2", e);
        }
        rest = REST_AFTER_MISS;
        return null;
    }
}
