package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.admin.Restores;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.standby.Standby;
import io.lhstore.client.testing.Crashes;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Commands that are run again, during their job or after it. */
@NullMarked
@Timeout(300)
class RepeatedCommandTest {
    private static final Key KEY = Key.of("site");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRewindByAgeIsRefusedUntilSomebodyHasHeardOfTheLastOnesEnd() {
        try (LocalCluster cluster = cluster("only");
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            long good =
                    store.admin().holds().create("good", Duration.ofHours(1)).timestamp();
            write(store, KEY);
            Sweeps sweeps = store.admin().sweeps();
            Sweep first = sweeps.start(Sweep.Task.rewind(good).rowPrefix("site"));
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> sweeps.list().getLast().state() == Sweep.State.DONE);

            cli.run("rewind", "--to", "0s", "--row-prefix", "site").fails(2, "sweep " + first.id());
            assertThat(sweeps.list()).hasSize(1);
            sweeps.await(first.id(), _ -> {});
            cli.run("rewind", "--to", "0s", "--row-prefix", "site").ok();
        }
    }

    @Test
    void aSweepThatMeetsAnEarlierOneStillTakesWhatWasWrittenBeforeItsOwnStart() {
        try (LocalCluster cluster = cluster("only");
                Store store = cluster.builder().connect()) {
            long empty =
                    store.admin().holds().create("empty", Duration.ofHours(1)).timestamp();
            Sweeps sweeps = store.admin().sweeps();
            for (Sweep.Task all : List.of(Sweep.Task.delete(), Sweep.Task.rewind(empty))) {
                Sweep.Task task = all.rowPrefix("site");
                Key after = Key.of("site/after");
                write(store, KEY);
                try (Transaction obstacle = store.begin()) {
                    obstacle.delete(KEY);
                    var second = new AtomicReference<CompletableFuture<Sweep>>();
                    Crashes.stallAtLocks(obstacle, () -> {
                        sweeps.start(task);
                        write(store, Key.of("site/between"));
                        CountDownLatch waiting = new CountDownLatch(1);
                        second.set(CompletableFuture.supplyAsync(() -> sweeps.start(task, _ -> waiting.countDown())));
                        await().atMost(Duration.ofMinutes(2))
                                .until(() ->
                                        waiting.getCount() == 0 || second.get().isDone());
                        write(store, after);
                        return false;
                    });
                    sweeps.await(second.get().join().id(), _ -> {});
                }
                try (Snapshot now = store.snapshot()) {
                    assertThat(now.scan().map(Entry::key)).as("after %s", task).containsExactly(after);
                }
            }
            long id = sweeps.list().getLast().id();
            assertThat(new Cli(folder, cluster.addresses())
                            .run("sweeps", "--wait", "" + id)
                            .ok())
                    .containsPattern(id + " +done");
        }
    }

    @Test
    void aRefusedStartLeavesAStandbyPromoted() {
        try (LocalCluster east = cluster("east");
                LocalCluster west = cluster("west");
                Store source = east.builder().connect();
                Store store = west.builder().connect()) {
            write(source, KEY);
            Standby standby = store.admin().standby();
            standby.start(east.addresses(), null);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> standby.status().orElseThrow().timestamp() != 0);
            long snapshot = standby.promote().timestamp();
            Restores restores = store.admin().restores();
            restores.await(restores.newest().orElseThrow(), _ -> {});

            assertThatThrownBy(() -> standby.start(east.addresses(), null)).hasMessageContaining("not empty");
            assertThat(standby.promote().timestamp()).isEqualTo(snapshot);
            assertThatThrownBy(standby::abandon).hasMessageContaining("nothing was dropped");
        }
    }

    private static void write(Store store, Key key) {
        store.transact(tx -> {
            tx.put(key, new byte[1]);
            return null;
        });
    }

    private LocalCluster cluster(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
    }
}
