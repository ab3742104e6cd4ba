package io.lhstore.storage.rocks;

import org.rocksdb.AbstractMutableOptions;

/** Options that RocksDB can change while it runs, but that its Java builders have no methods for. */
final class MutableOptions {
    private MutableOptions() {}

    static <T extends AbstractMutableOptions> T of(Class<T> type, String name, String value) {
        try {
            var constructor = type.getDeclaredConstructor(String[].class, String[].class);
            constructor.setAccessible(true);
            return constructor.newInstance(new String[] {name}, new String[] {value});
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this RocksDB's options can't be built", e);
        }
    }
}
