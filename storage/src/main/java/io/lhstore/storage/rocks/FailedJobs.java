package io.lhstore.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.lhstore.storage.os.Disk;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.DBOptions;

/**
 * The compactions that have met a damaged table or a quota. After one, RocksDB would refuse all writes until it is opened again.
 * A listener may take the error back, so that the job is only tried again later, but not one of the Java interface.
 */
final class FailedJobs {
    /** RocksDB's {@code BackgroundErrorReason}. */
    private static final int COMPACTION = 1;

    /** Among the functions of a {@code JavaVM}. */
    private static final int DETACH_AT = 5;

    private static final FunctionDescriptor ON_ERROR = FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, ADDRESS);

    private final MethodHandle getError =
            NativeLibrary.function("rocksdb_status_ptr_get_error", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    private final MethodHandle reset =
            NativeLibrary.function("rocksdb_reset_status", FunctionDescriptor.ofVoid(ADDRESS));
    private final Set<String> reports = ConcurrentHashMap.newKeySet();

    /** The listener works for as long as the arena is open. */
    void listenTo(DBOptions options, Arena arena) {
        try {
            MethodHandle onError = MethodHandles.lookup().bind(this, "onError", ON_ERROR.toMethodType());
            NativeListener.BACKGROUND_ERROR.add(
                    options, Linker.nativeLinker().upcallStub(onError, ON_ERROR, arena), MemorySegment.NULL);
            // That call leaves RocksDB's thread attached to the JVM. At an exit, RocksDB waits for its threads to end,
            // and this one would wait for a JVM that has stopped. So a second listener is JNI's own
            // DetachCurrentThread.
            MemorySegment jvm = jvm(arena).reinterpret(ADDRESS.byteSize());
            MemorySegment functions = jvm.get(ADDRESS, 0).reinterpret((DETACH_AT + 1) * ADDRESS.byteSize());
            NativeListener.BACKGROUND_ERROR.add(options, functions.getAtIndex(ADDRESS, DETACH_AT), jvm);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call RocksDB", e);
        }
    }

    private static MemorySegment jvm(Arena arena) throws Throwable {
        MemorySegment jvm = arena.allocate(ADDRESS);
        Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), arena)
                                .findOrThrow("JNI_GetCreatedJavaVMs"),
                        FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, ADDRESS))
                .invokeExact(jvm, 1, MemorySegment.NULL);
        return jvm.get(ADDRESS, 0);
    }

    @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // RocksDB calls it.
    private void onError(MemorySegment state, int reason, MemorySegment status) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment error = arena.allocate(ADDRESS);
            getError.invokeExact(status, error);
            String report = NativeLibrary.take(error.get(ADDRESS, 0));
            if (reason == COMPACTION && report != null && Damage.namesDamagedTable(report)) {
                reports.add(report);
                reset.invokeExact(status);
            } else if (reason == COMPACTION && report != null && isQuotaInTable(report)) {
                reset.invokeExact(status);
            }
        } catch (Throwable _) {
            // Anything thrown here would end the process. The error stands, and fails the next write.
        }
    }

    /** A table counts only once it is whole. From a full disk RocksDB recovers by itself. */
    private static boolean isQuotaInTable(String report) {
        return report.contains(".sst: " + Disk.OVER_QUOTA);
    }

    /** RocksDB's messages since the last call. */
    List<String> take() {
        List<String> taken = List.copyOf(reports);
        taken.forEach(reports::remove);
        return taken;
    }
}
