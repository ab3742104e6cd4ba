package io.lhstore.server.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Columns;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.Index;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A queue or an index that has items, and whose number of rows is gone, does not open with a guess. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class LostRowCountTest {
    private static final byte[] EMPTY = {};

    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
        store = cluster.builder().connect();
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aQueueIsRefusedEvenIfTheDefaultWouldFindItsItems() {
        new DueQueue(store, "small", 4).add(EMPTY, Instant.EPOCH);
        deleteCounts("small#queue");

        assertThatThrownBy(() -> new DueQueue(store, "small"))
                .hasMessageContainingAll("small#queue has items", "Open it once with the number", "start afresh");

        new DueQueue(store, "small", 4);
        assertThat(new DueQueue(store, "small").claim(10, Duration.ofHours(1))).hasSize(1);
    }

    @Test
    void theNamedGroupsOfAnOlderReleasesIndexAreFound() {
        fill(new Index(store, "old", 64).group("site"), 100);
        deleteCounts("old#index", "old#index/copy#index");

        assertThatThrownBy(() -> new Index(store, "old")).hasMessageContaining("number of rows is gone");
        assertThatThrownBy(() -> new Index(store, "old", 16)).hasMessageContaining("number of rows is gone");

        new Index(store, "old", 64);
        Index opened = new Index(store, "old").group("site");
        commit(tx -> assertThat(opened.list(tx, Columns.all())).hasSize(100));
    }

    @Test
    void theCopyRefusesANumberThatTheFewTermsWouldFit() {
        Index index = new Index(store, "few", 1).group("site");
        commit(tx -> index.put(tx, "", EMPTY));
        deleteCounts("few#index");

        assertThatThrownBy(() -> new Index(store, "few", 16)).hasMessageContaining("which was 1.");

        store.admin().sweeps().run(Sweep.Task.delete().rowPrefix("few#index/"));
        fill(new Index(store, "few", 16), 1);
    }

    @Test
    void aNumberThatAnOlderClientHasGuessedIsFoundOut() {
        fill(new Index(store, "guessed", 64).group("site"), 100);
        commit(tx -> tx.put(Key.of("guessed#index", "rows"), new byte[] {'1', '6'}));

        assertThatThrownBy(() -> new Index(store, "guessed")).hasMessageContainingAll("is wrong", "which was 64");
    }

    private static void fill(Index index, int terms) {
        commit(tx -> IntStream.range(0, terms).forEach(i -> index.put(tx, "term" + i, EMPTY)));
    }

    private static void deleteCounts(String... rows) {
        commit(tx -> Stream.of(rows).forEach(row -> tx.delete(Key.of(row, "rows"))));
    }

    private static void commit(Consumer<Transaction> work) {
        store.transact(tx -> {
            work.accept(tx);
            return true;
        });
    }
}
