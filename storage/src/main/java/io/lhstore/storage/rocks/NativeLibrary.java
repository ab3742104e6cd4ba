package io.lhstore.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** RocksDB's shared library, and the functions of it that only its C interface offers. */
public final class NativeLibrary {
    private static final long UNPACKED_BYTES = 21 << 20;

    /** RocksDB's own name for it. */
    private static final String FOLDER_VARIABLE = "ROCKSDB_SHAREDLIB_DIR";

    private static boolean loaded;
    private static boolean temporaryFolderFailed;

    private NativeLibrary() {}

    /** Where the temporary folder is read-only, missing, or mounted {@code noexec}, the spare one serves. */
    static synchronized void load(Path spareFolder) throws IOException {
        if (loaded) {
            return;
        }
        try {
            loadFrom(Files.createTempDirectory(temporaryFolder(), "lhstore-rocksdb"));
        } catch (IOException | UnsatisfiedLinkError inTemporary) {
            temporaryFolderFailed = true;
            try {
                loadFrom(Files.createDirectories(spareFolder));
            } catch (UnsatisfiedLinkError e) {
                throw new IOException(
                        "Cannot load RocksDB's library (" + inTemporary.getMessage() + "). Set " + FOLDER_VARIABLE
                                + " to a folder that is not mounted noexec.",
                        e);
            }
        }
        RocksDB.loadLibrary();
        loaded = true;
    }

    /** RocksDB's own way unpacks 17 MB into a temporary file, which every kill of the process would leave behind. */
    private static void loadFrom(Path unpacked) throws IOException {
        try {
            NativeLibraryLoader.getInstance()
                    .loadLibrary(unpacked.toAbsolutePath().toString());
        } finally {
            Disk.deleteTree(unpacked);
        }
    }

    /** Where {@link #load} has shown that a library can be unpacked and run. */
    public static synchronized Path folderForLibraries(Path dataFolder) {
        return temporaryFolderFailed ? dataFolder : temporaryFolder();
    }

    private static Path temporaryFolder() {
        return Path.of(System.getenv().getOrDefault(FOLDER_VARIABLE, System.getProperty("java.io.tmpdir")));
    }

    /** How much more room the temporary folder needs for {@link #load}. It is often on the data's disk. */
    public static synchronized long bytesLacking() throws IOException {
        if (!Files.isWritable(temporaryFolder())) {
            return loaded ? 0 : UNPACKED_BYTES;
        }
        long free = Files.getFileStore(temporaryFolder()).getUsableSpace();
        return loaded ? 0 : Math.max(0, UNPACKED_BYTES - free);
    }

    /** Raises {@code full_history_ts_low}, durably. Returns RocksDB's error, or null. */
    public static @Nullable String raiseHistoryFloor(RocksDB db, ColumnFamilyHandle family, byte[] timestamp) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment error = arena.allocate(ADDRESS);
            Functions.RAISE.invokeExact(
                    wrapper(arena, db.getNativeHandle()),
                    wrapper(arena, family.getNativeHandle()),
                    arena.allocateFrom(JAVA_BYTE, timestamp),
                    (long) timestamp.length,
                    error);
            return take(error.get(ADDRESS, 0));
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call RocksDB", e);
        }
    }

    /** {@code full_history_ts_low}, or 0 if it was never raised. */
    public static long historyFloor(RocksDB db, ColumnFamilyHandle family) throws RocksDBException {
        String message;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment length = arena.allocate(JAVA_LONG);
            MemorySegment error = arena.allocate(ADDRESS);
            MemorySegment stamp = (MemorySegment) Functions.FLOOR.invokeExact(
                    wrapper(arena, db.getNativeHandle()), wrapper(arena, family.getNativeHandle()), length, error);
            message = take(error.get(ADDRESS, 0));
            if (message == null) {
                long floor = length.get(JAVA_LONG, 0) == 0
                        ? 0
                        : stamp.reinterpret(Long.BYTES).get(JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN), 0);
                Functions.FREE.invokeExact(stamp);
                return floor;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call RocksDB", e);
        }
        throw new RocksDBException(message);
    }

    /** Of the default column family, from native memory. Java's own way spends half of its time on finding the buffers. */
    public static void put(WriteBatch batch, long key, int keyBytes, long value, int valueBytes) {
        try {
            Functions.PUT.invokeExact(batch.getNativeHandle(), key, (long) keyBytes, value, (long) valueBytes);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call RocksDB", e);
        }
    }

    /** Frees a string that RocksDB returned. */
    static @Nullable String take(MemorySegment text) throws Throwable {
        if (text.equals(MemorySegment.NULL)) {
            return null;
        }
        String message = text.reinterpret(Long.MAX_VALUE).getString(0);
        Functions.FREE.invokeExact(text);
        return message;
    }

    /** A handle of the C interface is a struct that starts with the pointer that a Java object holds. */
    private static MemorySegment wrapper(Arena arena, long pointer) {
        return arena.allocateFrom(JAVA_LONG, pointer, 0);
    }

    /** Looked up on first use, when the library is loaded. */
    private static final class Functions {
        static final MethodHandle RAISE = function(
                "rocksdb_increase_full_history_ts_low",
                FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS));
        static final MethodHandle FLOOR = function(
                "rocksdb_get_full_history_ts_low", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS));
        /** The C interface's batch is the object that Java points to. */
        static final MethodHandle PUT = function(
                "rocksdb_writebatch_put",
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

        static final MethodHandle FREE = function("rocksdb_free", FunctionDescriptor.ofVoid(ADDRESS));
    }

    static MethodHandle function(String name, FunctionDescriptor descriptor) {
        return Linker.nativeLinker().downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
    }
}
