package io.lhstore.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Gives pages in the middle of a file back to the file system. They then read as zeros. */
public final class SparseFile implements AutoCloseable {
    private static final int O_RDWR = 2;
    private static final int PUNCH_HOLE_AND_KEEP_SIZE = 3;
    private static final int SEEK_DATA = 3;
    private static final int SEEK_HOLE = 4;
    private static final int AT_FDCWD = -100;
    private static final int STATX_SIZE_AND_BLOCKS = 0x600;

    // The same on every architecture.
    private static final int STATX_BYTES = 256;
    private static final int SIZE_AT = 40;
    private static final int BLOCKS_AT = 48;
    private static final int BLOCK_BYTES = 512;

    private static final MethodHandle FALLOCATE =
            Libc.function("fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle SEEK =
            Libc.function("lseek", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    private static final MethodHandle STATX =
            Libc.function("statx", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));

    private final int descriptor;

    /** If it can't be opened, it has no data and takes no punch. */
    public SparseFile(Path path) {
        descriptor = CachedPages.open(path, O_RDWR);
    }

    /** By how much the file is longer than the space that it takes, or 0 if that can't be told. */
    public static long punchedBytes(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
            MemorySegment name = arena.allocateFrom(path.toString());
            return (int) STATX.invokeExact(AT_FDCWD, name, 0, STATX_SIZE_AND_BLOCKS, status) == 0
                    ? Math.max(0, status.get(JAVA_LONG, SIZE_AT) - status.get(JAVA_LONG, BLOCKS_AT) * BLOCK_BYTES)
                    : 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call statx", e);
        }
    }

    /** Returns whether it has. It is durable after the file's next sync. */
    public boolean punch(long from, long to) {
        try {
            return (int) FALLOCATE.invokeExact(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, from, to - from) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call fallocate", e);
        }
    }

    /** Whether more than so many of the bytes between two offsets take space. It reads none of them. */
    public boolean takesMoreThan(long bytes, long from, long to) {
        long taken = 0;
        for (long at = from; at < to && taken <= bytes; ) {
            long data = seek(at, SEEK_DATA);
            at = data < 0 || data >= to ? -1 : seek(data, SEEK_HOLE);
            if (at <= data) {
                return false;
            }
            taken += Math.min(at, to) - data;
        }
        return taken > bytes;
    }

    private long seek(long from, int what) {
        try {
            return (long) SEEK.invokeExact(descriptor, from, what);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call lseek", e);
        }
    }

    @Override
    public void close() {
        CachedPages.close(descriptor);
    }
}
