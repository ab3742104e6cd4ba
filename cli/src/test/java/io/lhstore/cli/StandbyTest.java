package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.standby.SourceClient;
import io.lhstore.client.standby.Standby;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyTest {
    @TempDir
    Path folder;

    @Test
    void itTakesOverFromASourceWithOtherCertificates() {
        try (LocalCluster east = up("east", 3);
                LocalCluster west = up("west", 2);
                Store source = connect(east);
                Store standby = connect(west)) {
            Cli cli = new Cli(folder, west.addresses());
            source.observers().define("watch", "page");
            put(source, "kept");
            put(source, "gone");
            assertThatThrownBy(() -> source.admin().standby().start(west.addresses(), admin(west)))
                    .hasMessageContaining("observers");
            assertThatThrownBy(() -> standby.admin().standby().start(west.addresses(), admin(west)))
                    .hasMessageContaining("its own");
            cli.run("standby", "start", "--of", east.addresses(), "--source-tls=" + admin(east), "--tls=" + admin(west))
                    .ok();

            assertThat(askAsStandbyOf(source, west).getDetail()).contains("another");
            assertThat(askAsStandbyOf(source, east).getCode()).isEqualTo(Response.Code.OK);

            put(source, "new");
            source.transact(tx -> {
                tx.delete(Key.of("gone", "page"));
                return null;
            });
            long now = source.timestamp();
            await().atMost(Duration.ofMinutes(2))
                    .until(() ->
                            standby.admin().standby().status().orElseThrow().timestamp() > now);
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(rows(standby)).containsExactlyInAnyOrder("kept", "new"));
            assertThatThrownBy(() -> put(standby, "mine"))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("standby");
            assertThat(standby.admin().status().standby()).hasFieldOrPropertyWithValue("state", "following");

            Cursor copied;
            try (Snapshot last = source.snapshot()) {
                copied = new Cursor(now, last.cursor().generation());
            }
            assertThatThrownBy(() -> standby.admin().standby().promote(new Cursor(now, copied.generation() + 1)))
                    .hasMessageContaining("not of the source");
            try (Store impatient = west.builder()
                    .tls(admin(west))
                    .timeout(Duration.ofSeconds(2))
                    .connect()) {
                assertThatThrownBy(() -> impatient.admin().standby().promote(new Cursor(2 * now, copied.generation())))
                        .isInstanceOf(UnavailableException.class);
            }
            assertThat(standby.admin().standby().status().orElseThrow().state()).isEqualTo("following");

            east.kill(1);
            // With no newer snapshot to show, a start is the same as the last one.
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                try (Snapshot shown = standby.snapshot()) {
                    Cursor earlier =
                            new Cursor(shown.timestamp() - 1, shown.cursor().generation());
                    for (Cursor cursor : List.of(earlier, shown.cursor())) {
                        assertThatThrownBy(() ->
                                        standby.commitOnce(cursor, Map.of(Key.of("mine"), Optional.empty()), List.of()))
                                .isInstanceOf(RefusedException.class)
                                .hasMessageContaining("standby");
                    }
                    try (Snapshot next = standby.snapshot()) {
                        return next.timestamp() == shown.timestamp();
                    }
                }
            });
            west.kill(1);
            west.start(1);
            assertThatThrownBy(() -> standby.admin().times().ago(Duration.ofMillis(1)))
                    .hasMessageContaining("has not copied that time");
            assertThat(cli.run("standby", "promote", "--after=" + copied, "--tls=" + admin(west))
                            .ok())
                    .startsWith("promoted, with snapshot "
                            + new Cursor(
                                    standby.admin()
                                            .standby()
                                            .status()
                                            .orElseThrow()
                                            .timestamp(),
                                    copied.generation()));

            try (Snapshot snapshot = standby.snapshot()) {
                assertThat(standby.observers().pending(snapshot)).hasSize(3);
            }
            put(standby, "mine");
            assertThat(rows(standby)).containsExactlyInAnyOrder("kept", "new", "mine");
            assertThatThrownBy(() -> standby.admin().standby().abandon()).hasMessageContaining("nothing was dropped");
        }
    }

    @Test
    void itsRecoveryNamesTheRangesWithoutASurvivorAndCopiesThemAgain() throws IOException {
        LocalCluster.Options options =
                LocalCluster.Options.forTests().replicas(1).buckets(3);
        try (LocalCluster east = LocalCluster.at(folder.resolve("east")).up(options.nodes(1));
                LocalCluster west = LocalCluster.at(folder.resolve("west")).up(options.nodes(3))) {
            Cli cli = new Cli(folder, west.addresses());
            Runnable follow = () -> {
                cli.run("standby", "start", "--of", east.addresses()).ok();
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> cli.run("standby", "status").out().startsWith("following"));
            };
            List<String> rows = IntStream.range(0, 30).mapToObj(i -> "row" + i).toList();
            try (Store source = east.builder().connect()) {
                rows.forEach(row -> put(source, row));
            }
            follow.run();
            east.kill(1);
            west.kill(3);
            Files.move(west.data(3), folder.resolve("lost"));
            west.start(3);

            for (Cli.Result result :
                    List.of(cli.run("recover", "--lost", "3", "--accept-loss"), cli.run("recover", "--open-empty"))) {
                assertThat(result.code()).as(result.err()).isEqualTo(1);
                assertThat(result.out()).contains("had no survivor", "copies them again");
            }
            assertThat(cli.run("status").out()).contains("lost the data").doesNotContain("Promote it as it is");

            east.start(1);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> !cli.run("standby", "status").out().contains("recovered"));
            try (Store standby = west.builder().connect()) {
                await().atMost(Duration.ofMinutes(1))
                        .ignoreExceptionsInstanceOf(StoreException.class)
                        .untilAsserted(() -> assertThat(rows(standby)).containsExactlyInAnyOrderElementsOf(rows));
            }
            assertThat(cli.run("status").out()).doesNotContain("lost the data");

            cli.run("standby", "abandon").ok();
            follow.run();
            cli.run("recover").ok();
        }
    }

    @Test
    void aPlannedSwitchDoesNotBeginBesideABucketWithoutALeader() {
        LocalCluster.Options options =
                LocalCluster.Options.forTests().replicas(1).buckets(3);
        try (LocalCluster east = LocalCluster.at(folder.resolve("east")).up(options.nodes(1));
                LocalCluster west = LocalCluster.at(folder.resolve("west")).up(options.nodes(3));
                Store standby = west.builder().connect()) {
            Standby orders = standby.admin().standby();
            orders.start(east.addresses(), null);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> orders.status().orElseThrow().state().equals("following"));
            String cursor = orders.status().orElseThrow().cursor();
            Cli cli = new Cli(folder, west.addresses());
            west.kill(3);

            Cli.Result early = cli.run("standby", "promote", "--after=" + cursor, "--timeout=10s");

            assertThat(early.code()).as(early.err()).isEqualTo(3);
            assertThat(orders.status().orElseThrow().state()).isEqualTo("following");
            west.start(3);
            assertThat(orders.promote(Cursor.parse(cursor)).state()).isEqualTo("promoted");
        }
    }

    private static Response askAsStandbyOf(Store source, LocalCluster atItsAddress) {
        StandbyPlan.Builder plan =
                StandbyPlans.of(atItsAddress.addresses(), admin(atItsAddress).toString()).getStandby().toBuilder();
        plan.setGeneration(source.admin().table().getParameters().getCluster());
        try (SourceClient client = new SourceClient(StandbyPlans.source(plan))) {
            return client.ask(StandbyPlans.HEADER).join();
        }
    }

    private LocalCluster up(String name, int buckets) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(buckets)
                        .tls());
    }

    private static Path admin(LocalCluster cluster) {
        return cluster.tlsFolder("admin").orElseThrow();
    }

    private static Store connect(LocalCluster cluster) {
        return cluster.builder().tls(admin(cluster)).connect();
    }

    private static void put(Store store, String row) {
        store.transact(tx -> {
            tx.put(Key.of(row, "page"), row.getBytes(UTF_8));
            return null;
        });
    }

    private static List<String> rows(Store store) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.scan()
                    .map(entry -> new String(entry.value(), UTF_8))
                    .toList();
        }
    }
}
