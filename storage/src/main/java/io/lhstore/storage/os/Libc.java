package io.lhstore.storage.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/** The C library, for what Linux offers and the JDK does not. */
public final class Libc {
    private Libc() {}

    /** The text of an error's number, in the language in which the JDK and RocksDB report it. */
    public static String describe(int error) {
        try {
            MemorySegment text = (MemorySegment) function("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT))
                    .invokeExact(error);
            return text.reinterpret(Long.MAX_VALUE).getString(0);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call strerror", e);
        }
    }

    /** One of the C library, or else of a library that this program has loaded. */
    public static MethodHandle function(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().or(SymbolLookup.loaderLookup()).findOrThrow(name), descriptor, options);
    }
}
