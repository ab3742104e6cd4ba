package io.lhstore.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.rocksdb.DBOptions;

/** The events at which RocksDB's C interface calls a native function. Listeners run in the order in which they were added. */
@NullMarked
enum NativeListener {
    /** The manifest has its record, and its old tables are still there. */
    COMPACTION_COMPLETED(5),
    BACKGROUND_ERROR(9);

    /** A listener has a state, a destructor, and ten functions. */
    private static final int PARTS = 12;

    private final int part;

    NativeListener(int part) {
        this.part = part;
    }

    /** The state is the function's first argument. */
    void add(DBOptions options, MemorySegment function, MemorySegment state) {
        // No function may be left out. This one ignores its arguments, and does nothing.
        MemorySegment nothing = Linker.nativeLinker().defaultLookup().findOrThrow("getpid");
        List<MemorySegment> parts = new ArrayList<>(Collections.nCopies(PARTS, nothing));
        parts.set(0, state);
        parts.set(part, function);
        FunctionDescriptor create = FunctionDescriptor.of(
                ADDRESS, Collections.nCopies(PARTS, ADDRESS).toArray(MemoryLayout[]::new));
        try {
            MemorySegment listener = (MemorySegment) NativeLibrary.function("rocksdb_eventlistener_create", create)
                    .invokeWithArguments(parts);
            // The C interface's options begin with those that the Java object holds.
            NativeLibrary.function("rocksdb_options_add_eventlistener", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS))
                    .invokeExact(MemorySegment.ofAddress(options.getNativeHandle()), listener);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call RocksDB", e);
        }
    }
}
