package io.lhstore.server.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lhstore.storage.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The cores on which Linux may run a thread. */
final class Affinity {
    /** For 8,192 cores, the most that Linux can be built for. */
    private static final int MASK_WORDS = 128;

    private static final FunctionDescriptor WITH_MASK = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle GET = Libc.function("sched_getaffinity", WITH_MASK);
    private static final MethodHandle SET = Libc.function("sched_setaffinity", WITH_MASK);

    private Affinity() {}

    /** Empty if the thread has ended. */
    static BitSet of(int thread) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
            call(GET, thread, mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    /** A refusal costs only time. */
    static void set(int thread, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            call(SET, thread, arena.allocateFrom(JAVA_LONG, cores.toLongArray()));
        }
    }

    private static void call(MethodHandle function, int thread, MemorySegment mask) {
        try {
            var _ = (int) function.invokeExact(thread, mask.byteSize(), mask);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot ask for or set a thread's cores", e);
        }
    }
}
