package io.lhstore.server.output;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.lhstore.storage.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes a write to a full pipe, socket or terminal fail, where it would wait. */
final class Descriptors {
    private static final int O_WRONLY = 0x1;
    private static final int O_NOCTTY = 0x100;
    private static final int O_NONBLOCK = 0x800;
    private static final int F_SETFL = 4;

    private static final MethodHandle OPEN = Libc.function(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle FCNTL = Libc.function(
            "fcntl", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle DUP2 = Libc.function("dup2", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private Descriptors() {}

    /**
     * The mode belongs to an opening, which a shell shares with its other programs. So a pipe or terminal is opened anew.
     * A socket can't be, but the journal gives each service its own. A file has no such mode.
     */
    static void neverBlock(int descriptor) {
        String path = "/proc/self/fd/" + descriptor;
        if (Files.isRegularFile(Path.of(path))) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int own = (int) OPEN.invokeExact(arena.allocateFrom(path), O_WRONLY | O_NOCTTY | O_NONBLOCK);
            if (own < 0) {
                FCNTL.invokeExact(descriptor, F_SETFL, O_NONBLOCK);
            } else {
                DUP2.invokeExact(own, descriptor);
                CLOSE.invokeExact(own);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call the C library", e);
        }
    }
}
