package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.Priority;
import io.lhstore.client.SlowTransaction;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator finds out who holds others up. */
class CulpritTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aStalledHolderIsNamedAndEnded() {
        try (Store store = cluster.builder().name("<b>scores").connect()) {
            Transaction tx = store.begin();
            List.of("one", "other").forEach(row -> tx.put(Key.of(row), new byte[1]));
            String start = String.valueOf(tx.timestamp());
            assertThatThrownBy(() -> Crashes.stallAtLocks(tx, () -> {
                        assertThat(cli.run("locks").ok())
                                .contains(
                                        start,
                                        "<b>scores",
                                        "/" + ProcessHandle.current().pid());
                        assertThat(cli.run("get", "other", "--timeout", "7s").err())
                                .containsPattern("row \"other\".* locked for [0-9]+ s by <b>scores on ");
                        assertThat(cli.run("status").ok()).contains("locks --abort " + start);
                        assertThat(store.admin().status().healthy()).isFalse();
                        cli.run("locks", "--abort", start).ok();
                        assertThat(cli.run("locks").ok()).doesNotContain(start);
                        assertThat(store.admin().status().healthy()).isTrue();
                        return true;
                    }))
                    .isInstanceOf(ConflictException.class);
            cli.run("get", "one").fails(1, "not found");
            cli.run("locks", "--abort", start).fails(1, "holds no lock");
            assertThat(store.admin().history()).anyMatch(period -> period.reads() > 0);
        }
    }

    @Test
    void topNamesAClientWhoseStepsACoordinatorTakes() {
        try (Store store = cluster.builder()
                .name("reindex")
                .priority(Priority.BATCH)
                .coordinated(true)
                .connect()) {
            // A rate takes a tick to show, and fades within seconds.
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                store.transact(tx -> {
                    tx.get(Key.of("indexed"));
                    for (int i = 0; i < 50; i++) {
                        tx.put(Key.of("indexed", "x".repeat(i)), new byte[1]);
                    }
                    return true;
                });
                String top = cli.run("top", "--clients", "--limit", "20").ok();
                assertThat(top).doesNotContain("unnamed").doesNotContainPattern("reindex +normal");
                return top.matches("(?s).*reindex +batch.*");
            });
        }
    }

    @Test
    void badNamesAndPrioritiesAreRefused() {
        for (String name : List.of("", "two\nlines", "x".repeat(65))) {
            cli.run("put", "unwritten", "1", "--name", name).fails(2, "1 to 64 bytes");
        }
        cli.run("put", "unwritten", "1", "--priority", "low").fails(2, "neither normal nor batch");
        cli.run("get", "unwritten").fails(1, "not found");
    }

    @Test
    void aFirstReadThatItsCoordinatorGaveUpIsAStepToo() {
        Key key = Key.of("awaited");
        CompletableFuture<SlowTransaction> told = new CompletableFuture<>();
        try (Store holder = cluster.builder().connect();
                Store reader = cluster.builder()
                        .coordinated(true)
                        .onSlow(Duration.ZERO, told::complete)
                        .connect()) {
            Transaction held = holder.begin();
            held.put(key, new byte[1]);
            Crashes.stallAtLocks(held, () -> {
                Thread.startVirtualThread(() -> reader.transact(tx -> tx.get(key)));
                cli.run("get", "awaited", "--timeout", "3s").fails(3, "locked");
                return true;
            });

            assertThat(told.join().steps()).map(SlowTransaction.Step::name).contains("coordinate");
        }
    }

    @Test
    void aWaitIsShownWithItsKeyAndWhoWasInTheWay() {
        Key key = Key.of("held", "score");
        CompletableFuture<SlowTransaction> told = new CompletableFuture<>();
        try (Store holder = cluster.builder().name("holder").connect();
                Store reader = cluster.builder()
                        .name("patient")
                        .timeout(Duration.ofMinutes(3))
                        .coordinated(false)
                        .onSlow(Duration.ZERO, told::complete)
                        .connect()) {
            Transaction held = holder.begin();
            held.put(key, new byte[1]);
            Crashes.stallAtLocks(held, () -> {
                Thread.startVirtualThread(() -> reader.transact(tx -> tx.get(key)));
                String shown = "patient .* get +[0-9]+ ms +held +score +row \"held\".* by holder on ";
                String slow;
                do {
                    slow = cli.run("slow").ok();
                } while (!Pattern.compile(shown).matcher(slow).find() && !told.isDone());
                assertThat(slow).containsPattern(shown);
                return true;
            });

            SlowTransaction.Holdup longest = told.join().holdups().getFirst();
            assertThat(longest.key()).isEqualTo(key);
            assertThat(longest.cause()).contains("by holder on ");
        }
    }

    @Test
    void aSlowTransactionIsToldByStepNodeAndAttempt() {
        CompletableFuture<SlowTransaction> told = new CompletableFuture<>();
        AtomicInteger runs = new AtomicInteger();
        try (Store store =
                cluster.builder().onSlow(Duration.ofMillis(1), told::complete).connect()) {
            store.transact(tx -> {
                tx.get(Key.of("raced"));
                if (runs.incrementAndGet() == 1) {
                    cli.run("put", "raced", "first").ok();
                }
                tx.put(Key.of("raced"), new byte[1]);
                return true;
            });
        }
        SlowTransaction slow = told.join();
        assertThat(slow.committed()).isTrue();
        assertThat(slow.attempts()).isEqualTo(2);
        assertThat(slow.steps())
                .filteredOn(step -> step.node().equals(cluster.address(1)))
                .map(step -> step.attempt() + " " + step.name())
                .contains("1 timestamps", "1 get", "1 prewrite", "2 turn", "2 get", "2 prewrite", "2 commit")
                .doesNotContain("1 commit");
    }
}
