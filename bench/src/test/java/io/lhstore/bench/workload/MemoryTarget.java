package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** A correct store in memory, for tests to plant faults in. */
public class MemoryTarget implements Target {
    final Map<Key, byte[]> rows = new HashMap<>();

    @Override
    public synchronized void commit(long client, Visit visit) {
        rows.putAll(visit.attempt(readAll(client, visit.reads())));
    }

    @Override
    public synchronized Map<Key, byte[]> readAll(long client, Collection<Key> keys) {
        return keys.stream().filter(rows::containsKey).collect(Collectors.toMap(key -> key, rows::get));
    }

    @Override
    public synchronized Map<Key, byte[]> listLinks(long client, Key page) {
        return readAll(
                client,
                rows.keySet().stream()
                        .filter(key -> Arrays.equals(key.row(), page.row()) && !key.equals(page))
                        .toList());
    }

    @Override
    public synchronized void writeAll(long client, Map<Key, byte[]> written) {
        rows.putAll(written);
    }
}
