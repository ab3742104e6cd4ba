package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(3).buckets(3).bucketBytes(200_000));
        store = cluster.builder().connect();
        cli = new Cli(folder, cluster.addresses());
        store.transact(tx -> {
            for (int row = 0; row < 500; row++) {
                tx.put(Key.of("even" + row % 2 + "/" + row, "page"), new byte[] {1});
                tx.put(Key.of("even" + row % 2 + "/" + row, "link:" + row), new byte[] {2});
            }
            return null;
        });
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void thePartsAddUpToTheWholeWhileTheFileSplits() {
        try (Snapshot snapshot = store.snapshot()) {
            List<Key> whole = keys(snapshot.scan());
            List<Key> parts = new ArrayList<>();
            for (int part = 1; part <= 7; part++) {
                List<Key> keys = keys(snapshot.scan(Scan.all().part(part, 7)));
                assertThat(keys).hasSizeBetween(whole.size() / 14, whole.size() / 3);
                parts.addAll(keys);
                grow();
            }
            assertThat(parts).isEqualTo(whole);
            assertThat(IntStream.rangeClosed(1, 1000)
                            .boxed()
                            .flatMap(part -> snapshot.scan(Scan.all().part(part, 1000)))
                            .map(Entry::key))
                    .containsExactlyElementsOf(whole);
        }
    }

    @Test
    void aScanAndAListingGoOnAfterAKeyAndSeeOwnWrites() {
        Scan links = Scan.all().part(2, 3).rowPrefix("even1/").columnPrefix("link:");
        try (Transaction tx = store.begin()) {
            List<Key> all = keys(tx.scan(links));
            assertThat(all).isNotEmpty().allMatch(key -> key.toString().matches("\\(even1/\\d+, link:\\d+\\)"));
            tx.delete(all.get(11));
            tx.put(Key.of(all.get(12).row(), new byte[] {'x'}), new byte[0]);
            assertThat(keys(tx.scan(links.after(all.get(10))))).isEqualTo(all.subList(12, all.size()));

            assertThat(keys(tx.list("even0/4", "", "link:4"))).containsExactly(Key.of("even0/4", "page"));
            assertThat(keys(tx.list("even0/4", "p", "a"))).containsExactly(Key.of("even0/4", "page"));
            assertThat(keys(tx.list("even0/4", "link", "m"))).isEmpty();
        }
    }

    @Test
    void theCommandsTakePartsAndPrefixes() {
        String at = Long.toString(store.timestamp());
        String first = cli.run("scan", "--at", at, "--part", "1/2", "--row-prefix", "even0", "--column-prefix", "p")
                .ok();
        String second = cli.run(
                        "export", "-", "--at", at, "--part", "2/2", "--row-prefix", "even0", "--column-prefix", "p")
                .ok();
        assertThat(first + second).hasLineCount(250).doesNotContain("even1", "link");
        cli.run("scan", "--part", "0/2").fails(2, "parts count from 1");
        cli.run("export", "-", "--part", "half").fails(2, "I/N");
    }

    private static void grow() {
        int buckets = store.admin().table().getBuckets();
        Random random = new Random();
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            byte[] noise = new byte[50_000];
            random.nextBytes(noise);
            store.transact(tx -> {
                tx.put(Key.of("filler" + random.nextLong()), noise);
                return null;
            });
            return store.admin().table().getBuckets() > buckets;
        });
    }

    private static List<Key> keys(Stream<Entry> entries) {
        return entries.map(Entry::key).toList();
    }
}
