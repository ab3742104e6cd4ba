package io.lhstore.storage.rocks;

import java.util.Map;
import org.rocksdb.AbstractMutableOptions;

/** Options that RocksDB can change while it runs, but that its Java builders have no methods for. */
final class MutableOptions {
    private MutableOptions() {}

    static <T extends AbstractMutableOptions> T of(Class<T> type, Map<String, ?> values) {
        try {
            var constructor = type.getDeclaredConstructor(String[].class, String[].class);
            constructor.setAccessible(true);
            return constructor.newInstance(
                    values.keySet().toArray(String[]::new),
                    values.values().stream().map(String::valueOf).toArray(String[]::new));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this RocksDB's options can't be built", e);
        }
    }
}
