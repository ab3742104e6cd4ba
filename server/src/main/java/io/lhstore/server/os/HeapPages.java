package io.lhstore.server.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.lhstore.storage.os.Libc;
import io.lhstore.storage.os.ThreadPriority;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Has Linux back the whole heap with memory before the loop gets there. The first touch of a huge page can take
 * milliseconds, and a busy loop fills one in less. The JVM's own option for this would hold up every start.
 */
public final class HeapPages {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Pattern RANGE = Pattern.compile("\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

    /** The process's other threads may have to wait for a call to end. */
    private static final long STEP_BYTES = 2 << 20;

    /** It changes no byte, and a kernel that refuses it (before Linux 5.14) costs only time. */
    private static final int MADV_POPULATE_WRITE = 23;

    private static final MethodHandle MADVISE =
            Libc.function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    private HeapPages() {}

    /** In the background, and not before an eighth of the heap is in use, so that a short trial stays small. */
    public static void touchOnceInUse() {
        Runtime runtime = Runtime.getRuntime();
        ThreadPriority.BACKGROUND
                .threads("heap-pages")
                .newThread(() -> {
                    while (runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() / 8) {
                        LockSupport.parkNanos(POLL.toNanos());
                    }
                    touch();
                })
                .start();
    }

    /** From the top, where G1 puts new objects. */
    private static void touch() {
        Matcher range = RANGE.matcher(describeHeap());
        if (!range.find()) {
            return;
        }
        long bottom = Long.parseLong(range.group(1), 16);
        try {
            for (long at = Long.parseLong(range.group(2), 16) - STEP_BYTES; at >= bottom; at -= STEP_BYTES) {
                MADVISE.invokeExact(at, STEP_BYTES, MADV_POPULATE_WRITE);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call madvise", e);
        }
    }

    private static String describeHeap() {
        try {
            var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
            return (String) ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
        } catch (JMException e) {
            throw new IllegalStateException("Cannot ask where the heap is", e);
        }
    }
}
