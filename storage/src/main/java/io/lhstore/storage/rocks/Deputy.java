package io.lhstore.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.lhstore.storage.os.Libc;
import io.lhstore.storage.os.ThreadPriority;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.NullMarked;
import org.rocksdb.DBOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An ordinary thread that does a listener's work while RocksDB's own thread waits in the C library. That one may be in
 * Linux's idle class, and if it starved inside the JVM, it would hold all other threads at a safepoint.
 */
@NullMarked
final class Deputy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Deputy.class);

    /** At least a {@code sem_t}. */
    private static final int SEMAPHORE_BYTES = 256;

    private static final MethodHandle INIT =
            Libc.function("sem_init", FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, JAVA_INT));
    private static final MethodHandle WAIT = Libc.function("sem_wait", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MethodHandle POST = Libc.function("sem_post", FunctionDescriptor.of(JAVA_INT, ADDRESS));

    /** One job asks at a time, so that none goes on after work that began before its event. */
    private final MemorySegment turn = semaphore(1);

    private final MemorySegment asked = semaphore(0);
    private final MemorySegment done = semaphore(0);
    private volatile boolean closed;

    Deputy(DBOptions options, NativeListener event, Runnable work) {
        SymbolLookup libc = Linker.nativeLinker().defaultLookup();
        event.add(options, libc.findOrThrow("sem_wait"), turn);
        event.add(options, libc.findOrThrow("sem_post"), asked);
        event.add(options, libc.findOrThrow("sem_wait"), done);
        event.add(options, libc.findOrThrow("sem_post"), turn);
        ThreadPriority.ORDINARY
                .threads("rows-deputy")
                .newThread(() -> serve(work))
                .start();
    }

    private void serve(Runnable work) {
        while (!closed) {
            if (call(WAIT, asked) && !closed) {
                try {
                    work.run();
                } catch (RuntimeException e) {
                    LOG.warn("A step beside a job of RocksDB failed", e);
                } finally {
                    var _ = call(POST, done);
                }
            }
        }
    }

    /** Only once the database is closed. */
    @Override
    public void close() {
        closed = true;
        var _ = call(POST, asked);
    }

    private static MemorySegment semaphore(int permits) {
        MemorySegment semaphore = Arena.ofAuto().allocate(SEMAPHORE_BYTES, Long.BYTES);
        try {
            INIT.invokeExact(semaphore, 0, permits);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sem_init", e);
        }
        return semaphore;
    }

    private static boolean call(MethodHandle function, MemorySegment semaphore) {
        try {
            return (int) function.invokeExact(semaphore) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot use a semaphore", e);
        }
    }
}
