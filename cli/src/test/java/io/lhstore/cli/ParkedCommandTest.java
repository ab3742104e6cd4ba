package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The notifications that a refill brings back, on real nodes. */
class ParkedCommandTest {
    private static final List<String> OBSERVERS = List.of("billing", "links", "some");

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Cli cli;

    @BeforeEach
    void start() {
        cluster = LocalCluster.at(folder.resolve("d"))
                .up(LocalCluster.Options.forTests().nodes(3).replicas(1).buckets(4));
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRefillParksTheBackupsNotificationsForTheOperatorsChoice() throws IOException {
        try (Store store = cluster.builder().connect()) {
            OBSERVERS.forEach(name -> store.observers().define(name, "c"));
            store.observers().define("unused", "d");
            store.transact(tx -> {
                IntStream.range(0, 200).forEach(row -> tx.put(Key.of("page" + row, "c"), new byte[1]));
                return null;
            });
            cli.run("backup", "saved").ok();
            assertThat(runs(store)).hasSize(600);
        }
        empty(3);

        String report = cli.run("recover", "--lost", "3", "--accept-loss", "--backup", "saved")
                .ok();
        List<String> parked =
                cli.run("observers", "parked", "links").ok().lines().toList();
        assertThat(parked).hasSizeBetween(10, 150);
        assertThat(report)
                .contains(parked.size() + " notifications of links are parked")
                .doesNotContain("unused");
        assertThat(cli.run("status").out()).contains("lhstore observers parked");
        assertThat(cli.run("observers").ok()).contains("links (parked)").doesNotContain("unused (parked)");
        cli.run("observers", "parked", "nobody", "--drop").fails(2, "no observer is named");
        cli.run("observers", "parked", "--run", "--drop").fails(2);

        try (Store store = cluster.builder().connect()) {
            assertThat(runs(store)).isEmpty();
            cli.run("observers", "parked", "billing", "--drop").ok();
            cli.run("observers", "parked", "links", "--run").ok();
            assertThat(runs(store)).containsExactlyInAnyOrderElementsOf(parked);

            Key wanted = Key.of(parked.getFirst().split("\t", -1)[1], "c");
            store.observers().unpark("some", wanted::equals);
            assertThat(runs(store)).containsExactly(line("some", wanted));
            assertThat(store.observers().parked()).isEmpty();
            assertThat(store.observers().definitions()).hasSize(OBSERVERS.size() + 1);
        }
    }

    /** Runs all observers until they are idle. */
    private static Set<String> runs(Store store) {
        Set<String> runs = ConcurrentHashMap.newKeySet();
        List<Observers.Worker> workers = OBSERVERS.stream()
                .map(name -> store.observers().run(name, 16, (_, key) -> runs.add(line(name, key))))
                .toList();
        store.observers().awaitIdle(Duration.ofMinutes(1));
        workers.forEach(Observers.Worker::close);
        return runs;
    }

    private static String line(String observer, Key key) {
        return observer + "\t" + new String(key.row(), UTF_8) + "\tc";
    }

    private void empty(int node) throws IOException {
        cluster.kill(node);
        Files.move(cluster.data(node), folder.resolve("lost"));
        cluster.start(node);
    }
}
