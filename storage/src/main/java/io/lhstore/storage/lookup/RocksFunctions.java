package io.lhstore.storage.lookup;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lhstore.storage.os.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.rocksdb.Cache;

/** What RocksDB's library exports, and its Java interface does not. The library must have been loaded. */
final class RocksFunctions {
    private static final Linker.Option ON_HEAP = Linker.Option.critical(true);

    /** {@code rocksdb::Hash64}, a draft of XXH3 that no other library has. */
    private static final MethodHandle HASH =
            Libc.function("_ZN7rocksdb6Hash64EPKcm", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG), ON_HEAP);

    private static final MethodHandle UNPACK = Libc.function(
            "LZ4_decompress_safe", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT), ON_HEAP);
    private static final MethodHandle RESIZE =
            Libc.function("rocksdb_cache_set_capacity", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

    private RocksFunctions() {}

    static long filterHash(byte[] key) {
        try {
            return (long) HASH.invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw failure(e);
        }
    }

    /** Returns how many bytes came out, or less than 0 if these are not LZ4 or do not fit. */
    static int unpack(MemorySegment packed, byte[] into) {
        try {
            return (int) UNPACK.invokeExact(packed, MemorySegment.ofArray(into), (int) packed.byteSize(), into.length);
        } catch (Throwable e) {
            throw failure(e);
        }
    }

    /** The C interface's cache begins with the pointer that the Java object holds. */
    static void resize(Cache cache, long bytes) {
        try {
            RESIZE.invokeExact(MemorySegment.ofAddress(cache.getNativeHandle()), bytes);
        } catch (Throwable e) {
            throw failure(e);
        }
    }

    private static IllegalStateException failure(Throwable cause) {
        return new IllegalStateException("Cannot call RocksDB", cause);
    }
}
