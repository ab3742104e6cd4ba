package io.lhstore.client.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is in the combiner's package, since only that can shorten a fold's deadline. */
@NullMarked
@Tag("quick")
class SlowFoldTest {
    @Test
    void aFoldThatPassesItsDeadlineIsHalved(@TempDir Path folder) {
        Map<Key, Long> amounts =
                IntStream.range(0, 10).boxed().collect(Collectors.toMap(i -> Key.of("n" + i), i -> 1L));
        CompletableFuture<Void> over = new CompletableFuture<>();
        Combiner.Listener hangsAtMoreThanFive = (tx, changes) -> {
            if (changes.size() > 5) {
                over.join();
            }
        };
        try (LocalCluster cluster = oneNode(folder);
                Store store = cluster.builder().connect()) {
            Combiner counts = new Combiner(store, "counts", 1);
            counts.define();
            store.transact(tx -> {
                counts.add(tx, amounts);
                return amounts;
            });
            try (var _ = counts.run(4, Duration.ofSeconds(3), hangsAtMoreThanFive)) {
                store.observers().awaitIdle(Duration.ofMinutes(2));
            }
            try (Snapshot now = store.snapshot()) {
                assertThat(amounts.keySet()).allMatch(key -> counts.get(now, key) == 1);
            }
        } finally {
            over.complete(null);
        }
    }

    /** Only the worker's memory shows the notes that it keeps for that. */
    @Test
    void aFoldWhoseAdditionsCancelLeavesNoNoteOfItsSize(@TempDir Path folder) {
        try (LocalCluster cluster = oneNode(folder);
                Store store = cluster.builder().connect()) {
            Combiner counts = new Combiner(store, "counts", 1);
            counts.define();
            store.transact(tx -> {
                counts.add(tx, Key.of("n"), 1);
                counts.add(tx, Key.of("n"), -1);
                return tx;
            });
            Observers.Worker worker = counts.run(1);
            try (worker) {
                store.observers().awaitIdle(Duration.ofMinutes(2));
            }

            assertThat(worker)
                    .extracting("function.taken", InstanceOfAssertFactories.MAP)
                    .isEmpty();
        }
    }

    private static LocalCluster oneNode(Path folder) {
        return LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
    }
}
