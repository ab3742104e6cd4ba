package io.lhstore.server.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.lhstore.server.output.NodeOutput;
import io.lhstore.storage.os.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * Ends a node's process as a kill would. All that was acknowledged is on the disk already. Even {@link Runtime#halt} waits
 * for RocksDB's running compactions, with the port open and nobody answering, and for ever if the disk hangs.
 */
public final class ProcessEnd {
    private static final MethodHandle EXIT = Libc.function("_exit", FunctionDescriptor.ofVoid(JAVA_INT));

    private ProcessEnd() {}

    public static void now(int code) {
        NodeOutput.finish();
        if (Boolean.getBoolean("lhstore.training")) {
            // Only its own exit makes the JVM write an ahead-of-time cache.
            Runtime.getRuntime().halt(code);
        }
        try {
            EXIT.invokeExact(code);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call _exit", e);
        }
    }
}
