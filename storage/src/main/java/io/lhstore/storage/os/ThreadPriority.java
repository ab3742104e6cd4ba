package io.lhstore.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Tells Linux which of a node's threads the commits wait for, since the JVM ignores thread priorities there. A thread
 * with a shorter time slice gets no more of a core, but gets it sooner when it wakes (from Linux 6.12 on). These are
 * hints: they need no privilege, and a kernel that refuses them costs only time.
 */
public enum ThreadPriority {
    /** Works for microseconds between two waits for the disk. */
    LOG(0, 100_000),
    LOOP(0, 500_000),
    ORDINARY(0, 0),
    /** A third of an ordinary share. With much less, a busy machine would starve it until writes stall. */
    BACKGROUND(5, 0);

    /** The C library has no function for it before glibc 2.41. */
    private static final @Nullable Long SCHED_SETATTR = Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

    // The fields of a sched_attr that are not zero.
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int FLAGS_AT = 8;
    private static final int NICE_AT = 16;
    private static final int SLICE_AT = 24;
    private static final long KEEP_POLICY = 8;

    private static final MethodHandle SYSCALL = Libc.function(
            "syscall",
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private static final MethodHandle NICE_OF =
            Libc.function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private final int nicer;
    private final long sliceNanos;

    ThreadPriority(int nicer, long sliceNanos) {
        this.nicer = nicer;
        this.sliceNanos = sliceNanos;
    }

    /** Daemon threads of this priority. */
    public ThreadFactory threads(String name) {
        return threads(Thread.ofPlatform().name(name).daemon().factory());
    }

    public ThreadFactory threads(ThreadFactory plain) {
        return work -> plain.newThread(() -> {
            adopt();
            work.run();
        });
    }

    /** For the calling thread, and the native threads that it starts. It is relative to the process's own priority. */
    private void adopt() {
        if (SCHED_SETATTR == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int nice =
                    (int) NICE_OF.invokeExact(0, (int) ProcessHandle.current().pid());
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
            attributes.set(JAVA_LONG, FLAGS_AT, KEEP_POLICY);
            attributes.set(JAVA_INT, NICE_AT, nice + nicer);
            attributes.set(JAVA_LONG, SLICE_AT, sliceNanos);
            SYSCALL.invokeExact((long) SCHED_SETATTR, 0L, attributes, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sched_setattr", e);
        }
    }
}
