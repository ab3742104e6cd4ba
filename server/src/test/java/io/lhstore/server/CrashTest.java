package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Store;
import io.lhstore.protocol.Groups;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Node processes die under load, while the file splits. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class CrashTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private LocalCluster cluster;
    private Store store;

    private void up(LocalCluster.Options options) {
        cluster = LocalCluster.at(folder).up(options.buckets(2).bucketBytes(64 << 10));
        store = cluster.builder().connect();
    }

    @AfterEach
    void down() {
        LocalCluster.at(folder).close();
        if (store != null) {
            store.close();
        }
    }

    @Test
    void commitsSurviveTheKillOfEachNodeInTurn() {
        up(LocalCluster.Options.forTests().nodes(5));
        Writers writers = new Writers(store);
        for (int node = 1; node <= 5; node++) {
            writers.awaitCommits(100);
            cluster.kill(node);
            writers.awaitCommits(100);
            cluster.start(node);
            store.admin().awaitHealthy();
        }
        check(writers);
    }

    @Test
    void commitsSurviveTheKillOfAllNodesAtOnceUnderTls() {
        up(LocalCluster.Options.forTests().nodes(3).tls().set(Map.of("checkpoint-bytes", "256KiB")));
        Writers writers = new Writers(store);
        for (int round = 0; round < 3; round++) {
            writers.awaitCommits(300);
            cluster.down();
            cluster.up(LocalCluster.Options.forTests());
        }
        writers.awaitCommits(100);
        check(writers);
    }

    @Test
    void aDamagedDiskIsSetAsideAndFilledAgain() throws Exception {
        up(LocalCluster.Options.forTests().nodes(3).set(Map.of("trust-disk", "1")));
        Writers writers = new Writers(store);
        writers.awaitCommits(300);
        cluster.kill(2);
        try (Stream<Path> segments = Files.list(cluster.data(2).resolve("current/log"));
                var log = new RandomAccessFile(
                        segments.sorted().findFirst().orElseThrow().toFile(), "rw")) {
            log.seek(20_000);
            log.write("damage".repeat(1000).getBytes(UTF_8));
        }
        cluster.start(2);
        assertThat(cluster.log(2)).content().contains("the data is damaged");
        assertThat(cluster.data(2).resolve("damaged")).isNotEmptyDirectory();
        store.admin().awaitHealthy();
        cluster.kill(1);
        writers.awaitCommits(100);
        cluster.start(1);
        check(writers);
    }

    @Test
    void aFlippedBitInEveryLogAndManifestCostsNothingBesideADeadNode() throws Exception {
        up(LocalCluster.Options.forTests().nodes(3).set(Map.of("trust-disk", "1")));
        Writers writers = new Writers(store);
        writers.awaitCommits(300);
        cluster.kill(3);
        writers.awaitCommits(100);
        List.of(1, 2).forEach(cluster::kill);
        for (int node : List.of(1, 2)) {
            try (Stream<Path> files = Files.walk(cluster.data(node).resolve("current"))) {
                for (Path file : files.toList()) {
                    if (file.getFileName().toString().matches(".*\\.segment|MANIFEST.*")) {
                        byte[] bytes = Files.readAllBytes(file);
                        bytes[30] ^= 4;
                        Files.write(file, bytes);
                    }
                }
            }
        }
        List.of(1, 2).forEach(cluster::start);
        assertThat(cluster.data(1).resolve("damaged")).doesNotExist();
        assertThat(cluster.data(2).resolve("damaged")).doesNotExist();
        writers.awaitCommits(100);
        cluster.start(3);
        check(writers);
    }

    @Test
    void timestampsOnlyGrowWhenTheOracleIsKilledOrPaused() {
        up(LocalCluster.Options.forTests().nodes(3));
        AtomicLong highest = new AtomicLong();
        AtomicLong issued = new AtomicLong();
        AtomicBoolean stopped = new AtomicBoolean();
        Runnable client = () -> {
            try (Store own = cluster.builder().connect()) {
                while (!stopped.get()) {
                    long seenByAnybody = highest.get();
                    long timestamp = own.timestamp();
                    assertThat(timestamp).isGreaterThan(seenByAnybody);
                    highest.accumulateAndGet(timestamp, Math::max);
                    issued.incrementAndGet();
                }
            }
        };
        List<CompletableFuture<Void>> clients = IntStream.range(0, 3)
                .mapToObj(number -> CompletableFuture.runAsync(client, Thread::startVirtualThread))
                .toList();
        Runnable awaitMore = () -> {
            long goal = issued.get() + 200;
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                clients.forEach(running -> running.getNow(null));
                return issued.get() > goal;
            });
        };
        try {
            for (boolean kill : List.of(true, false, true)) {
                awaitMore.run();
                int leader = Probe.leaderOf(cluster, Groups.ORACLE);
                if (kill) {
                    cluster.kill(leader);
                    awaitMore.run();
                    cluster.start(leader);
                } else {
                    cluster.pause(leader);
                    awaitMore.run();
                    cluster.resume(leader);
                }
                store.admin().awaitHealthy();
            }
            awaitMore.run();
        } finally {
            stopped.set(true);
        }
        clients.forEach(CompletableFuture::join);
    }

    private void check(Writers writers) {
        try (Store fresh = cluster.builder().connect()) {
            writers.stopAndCheck(fresh);
            fresh.admin().awaitHealthy();
            assertThat(fresh.admin().verify().problems()).isEmpty();
            await().untilAsserted(
                            () -> assertThat(fresh.admin().status().buckets()).isGreaterThan(2));
        }
    }
}
