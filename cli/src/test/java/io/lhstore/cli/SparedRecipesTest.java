package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Columns;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.Index;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Limits;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sweeps and observers reach the keys of indexes, queues and combiners only when they ask for them. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class SparedRecipesTest {
    private static final Key PAGE = Key.of("page", "content");
    private static final byte[] VALUE = {1};

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Store store;
    private Index words;

    @BeforeEach
    void start() {
        cluster = up("cluster");
        store = cluster.builder().connect();
        words = new Index(store, "words");
    }

    @AfterEach
    void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aRuleARewindAndADeletionLeaveThemAndSaySo() {
        Sweep.Task rewind = Sweep.Task.rewind(
                store.admin().holds().create("empty", Duration.ofHours(1)).timestamp());
        DueQueue work = new DueQueue(store, "work");
        commit(tx -> {
            tx.put(PAGE, VALUE);
            words.group("en").put(tx, "contents", VALUE);
            work.add(tx, VALUE, Instant.EPOCH);
        });

        store.admin()
                .sweeps()
                .run(Sweep.Task.expire("old", Duration.ofSeconds(1)).columnPrefix("content"));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !store.admin()
                                .sweeps()
                                .expiryRules()
                                .get(0)
                                .sweep()
                                .recipesLeft()
                                .isEmpty()
                        && store.transact(tx -> tx.get(PAGE)).isEmpty());
        assertThat(store.admin().sweeps().run(rewind.rowPrefix("w")).keys()).isZero();
        assertThat(store.admin()
                        .sweeps()
                        .run(Sweep.Task.delete().columnPrefix("due"))
                        .recipesLeft())
                .containsExactly("work#queue");
        Cli.Result deleted = new Cli(folder, cluster.addresses()).run("delete", "--row-prefix", "wor");

        assertThat(deleted.ok()).startsWith("deleted 0 keys");
        assertThat(deleted.err()).contains("words#index, work#queue", "--with-recipes");
        assertThat(terms()).containsExactly("contents");
        assertThat(work.claim(10, Duration.ofHours(1))).hasSize(1);
    }

    @Test
    void aSweepTakesThemByNameOrWhenToldTo() {
        commit(tx -> List.of("a", "b", "c").forEach(term -> words.group("en").put(tx, term, VALUE)));

        Sweep named = store.admin()
                .sweeps()
                .run(Sweep.Task.delete().rowPrefix("words#").columnPrefix("a"));
        new Cli(folder, cluster.addresses())
                .run("delete", "--column-prefix", "b", "--with-recipes")
                .ok();

        assertThat(named.recipesLeft()).isEmpty();
        assertThat(terms()).containsExactly("c");
    }

    @Test
    void onlyAnObserverThatAsksForThemIsNotifiedOrBackfilledAndABackupKeepsThat() {
        Observers observers = store.observers();
        Combiner counts = new Combiner(store, "counts");
        counts.define();
        observers.define("all", "");
        observers.defineWithRecipes("terms", "content");
        DueQueue work = new DueQueue(store, "work");
        commit(tx -> {
            tx.put(PAGE, VALUE);
            words.put(tx, "contents", VALUE);
            work.add(tx, VALUE, Instant.EPOCH);
            counts.add(tx, Key.of("page", "count"), 1);
        });

        assertThat(store.admin().sweeps().run(Sweep.Task.backfill("all")).keys())
                .isOne();
        assertThat(store.admin().sweeps().run(Sweep.Task.backfill("terms")).keys())
                .isEqualTo(2);
        assertThat(observers.backlog("all")).isOne();
        commit(tx -> words.put(tx, "contention", VALUE));
        await().until(() -> observers.backlog("terms") == 3);

        String backup = folder.resolve("backup").toString();
        new Cli(folder, cluster.addresses()).run("backup", backup).ok();
        try (LocalCluster other = up("other");
                Store restored = other.builder().connect()) {
            new Cli(folder, other.addresses()).run("restore", backup).ok();
            assertThat(restored.observers().definitions())
                    .filteredOn(Observers.Definition::withRecipes)
                    .map(Observers.Definition::name)
                    .containsExactly("terms");
        }
    }

    @Test
    void anObserverComesToHearOfThemWithoutLosingWhatIsPending() {
        Observers observers = store.observers();
        observers.define("gone", "");
        observers.drop("gone");
        observers.define("mirror", "content");
        commit(tx -> tx.delete(PAGE));

        observers.defineWithRecipes("mirror", "content");
        observers.define("mirror", "content");
        commit(tx -> words.delete(tx, "contents"));

        await().until(() -> observers.backlog("mirror") == 2);
        assertThat(observers.definitions()).singleElement().matches(Observers.Definition::withRecipes);
    }

    @Test
    void aPageThatIsOnlyNamedLikeATermIsObservedAndSwept() {
        Key longest = Key.of("h".repeat(Limits.ROW_BYTES - 9) + "#index//0", "content");
        List<Key> pages = List.of(Key.of("https://a/#index/page/2", "content"), longest);
        Sweeps sweeps = store.admin().sweeps();
        Sweep.Task rewind = Sweep.Task.rewind(
                store.admin().holds().create("empty", Duration.ofHours(1)).timestamp());
        store.observers().define("parse", "content");

        for (Sweep.Task task : List.of(rewind, Sweep.Task.delete())) {
            commit(tx -> {
                pages.forEach(page -> tx.put(page, VALUE));
                words.group("en").put(tx, "contents", VALUE);
            });
            assertThat(observed("parse")).containsExactlyInAnyOrderElementsOf(pages);

            Sweep swept = sweeps.run(task.columnPrefix("content"));

            assertThat(swept.keys()).isEqualTo(2);
            assertThat(swept.recipesLeft()).containsExactly("words#index");
            assertThat(observed("parse")).containsExactlyInAnyOrderElementsOf(pages);
            assertThat(terms()).containsExactly("contents");
        }
    }

    @KnownIssue("the notified keys")
    void anImportedPageThatIsOnlyNamedLikeATermIsObserved() throws IOException {
        store.observers().define("parse", "content");
        Path lines = Files.writeString(
                folder.resolve("pages.jsonl"),
                "{\"row\":\"https://a/#index/page/2\",\"column\":\"content\",\"value\":\"v\"}\n");
        new Cli(folder, cluster.addresses()).run("import", lines.toString()).ok();
        List<Key> notified = observed("parse");

        store.admin().sweeps().run(Sweep.Task.backfill("parse"));

        assertThat(observed("parse")).hasSize(1);
        assertThat(notified).as("the notified keys").hasSize(1);
    }

    private List<Key> observed(String observer) {
        List<Key> keys = new CopyOnWriteArrayList<>();
        try (var _ = store.observers().run(observer, 2, (_, key) -> keys.add(key))) {
            store.observers().awaitIdle(Duration.ofMinutes(1));
        }
        return keys.stream().distinct().toList();
    }

    private LocalCluster up(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
    }

    private List<String> terms() {
        return store.transact(tx -> words.group("en")
                .list(tx, Columns.all())
                .map(entry -> new String(entry.key().column(), UTF_8))
                .toList());
    }

    private void commit(Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return true;
        });
    }
}
