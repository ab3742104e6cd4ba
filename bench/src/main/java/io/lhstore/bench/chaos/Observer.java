package io.lhstore.bench.chaos;

import io.lhstore.checker.Attempt;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Transaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Does random reads and writes, and records them in one attempt. */
record Observer(KeySpace keys, Attempt attempt) {
    void readSome(Snapshot snapshot) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        switch (random.nextInt(4)) {
            case 0 -> get(snapshot, keys.key());
            case 1 -> {
                String row = keys.row();
                attempt.listed(row + "/", named(snapshot.list(row, "")));
            }
            default -> getAll(snapshot, someKeys(8));
        }
    }

    void readAndWriteSome(Transaction transaction) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<Key> written = someKeys(random.nextInt(100) == 0 ? 40 : 4);
        if (random.nextInt(4) > 0) {
            getAll(transaction, written);
        }
        for (Key key : written) {
            if (random.nextInt(8) == 0) {
                transaction.delete(key);
                attempt.write(KeySpace.name(key), null);
            } else {
                byte[] value = keys.newValue();
                transaction.put(key, value);
                attempt.write(KeySpace.name(key), KeySpace.name(value));
            }
        }
        if (random.nextInt(4) == 0) {
            get(transaction, written.getFirst());
            readSome(transaction);
        }
    }

    void scan(Snapshot snapshot) {
        List<Map.Entry<String, String>> entries = named(snapshot.scan().filter(entry -> keys.owns(entry.key())));
        attempt.scanned(entries);
    }

    private void get(Snapshot snapshot, Key key) {
        attempt.read(KeySpace.name(key), snapshot.get(key).map(KeySpace::name).orElse(null));
    }

    private void getAll(Snapshot snapshot, List<Key> wanted) {
        Map<Key, byte[]> found = snapshot.getAll(wanted);
        for (Key key : wanted) {
            byte[] value = found.get(key);
            attempt.read(KeySpace.name(key), value == null ? null : KeySpace.name(value));
        }
    }

    private List<Key> someKeys(int atMost) {
        return Stream.generate(keys::key)
                .limit(1 + ThreadLocalRandom.current().nextInt(atMost))
                .distinct()
                .toList();
    }

    private static List<Map.Entry<String, String>> named(Stream<Entry> entries) {
        try (entries) {
            return entries.map(entry -> Map.entry(KeySpace.name(entry.key()), KeySpace.name(entry.value())))
                    .toList();
        }
    }
}
