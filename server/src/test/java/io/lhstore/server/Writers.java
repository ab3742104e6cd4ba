package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Commits transactions of three new rows each in the background, and remembers what it was told about each. */
final class Writers {
    private final Store store;
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final Set<String> refused = ConcurrentHashMap.newKeySet();
    private final Map<String, String> handles = new ConcurrentHashMap<>();
    private final List<CompletableFuture<Void>> threads;
    private volatile boolean stopped;

    Writers(Store store) {
        this.store = store;
        threads = IntStream.range(0, 8)
                .mapToObj(thread -> CompletableFuture.runAsync(this::write, Thread::startVirtualThread))
                .toList();
    }

    private void write() {
        while (!stopped) {
            String name = UUID.randomUUID().toString();
            try {
                store.transact(tx -> {
                    keys(name).forEach(key -> tx.put(key, value(name)));
                    return null;
                });
                acknowledged.add(name);
            } catch (CommitUnknownException e) {
                handles.put(name, e.handle());
            } catch (ConflictException | UnavailableException e) {
                refused.add(name);
            }
        }
    }

    void awaitCommits(int more) {
        int goal = acknowledged.size() + more;
        await().atMost(Duration.ofMinutes(1)).until(() -> acknowledged.size() >= goal);
    }

    /** Stops, and checks that every commit is there whole, and nothing of any other transaction. */
    void stopAndCheck(Store reader) {
        stopped = true;
        threads.forEach(CompletableFuture::join);
        handles.forEach((name, handle) -> (reader.outcome(handle).committed() ? acknowledged : refused).add(name));
        try (Snapshot snapshot = reader.snapshot()) {
            Map<Key, byte[]> found = snapshot.getAll(Stream.concat(acknowledged.stream(), refused.stream())
                    .flatMap(Writers::keys)
                    .toList());
            for (String name : acknowledged) {
                keys(name)
                        .forEach(key -> assertThat(found.get(key)).as("%s", key).isEqualTo(value(name)));
            }
            assertThat(found.size())
                    .as("rows, with those of refused transactions")
                    .isEqualTo(3 * acknowledged.size());
        }
    }

    private static Stream<Key> keys(String name) {
        return Stream.of("a", "b", "c").map(part -> Key.of(part + name));
    }

    private static byte[] value(String name) {
        return name.repeat(4).getBytes(UTF_8);
    }
}
