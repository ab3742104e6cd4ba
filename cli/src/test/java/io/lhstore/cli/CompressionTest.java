package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Compression;
import io.lhstore.client.driver.Pager;
import io.lhstore.protocol.StoredValues;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class CompressionTest {
    private static final byte[] PAGE = "<p>a page</p>".repeat(1000).getBytes(UTF_8);

    @TempDir
    Path folder;

    @Test
    void clientsBackupsAndRestoresKeepToTheClustersCompression() throws IOException {
        try (LocalCluster cluster = cluster("source");
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            assertThat(cli.run("configure", "--compression", "lz4").ok()).contains("compression  lz4");
            put(store, "before");
            store.transact(tx -> {
                for (int i = 0; i < 2000; i++) {
                    tx.put(Key.of("index:https://example.org/", "from:https://example.org/" + i), new byte[8]);
                }
                return true;
            });
            store.admin().backups().save(url("lz4"));

            store.admin().configure(Compression.ZSTD);
            put(store, "after");
            try (Store fresh = cluster.builder().connect()) {
                put(fresh, "first of a store");
            }
            assertThat(formsOfPages(store))
                    .isEqualTo(Map.of(
                            "before", StoredValues.LZ4,
                            "after", StoredValues.ZSTD,
                            "first of a store", StoredValues.ZSTD));
            store.admin().backups().save(url("zstd"));
            assertThat(bytesIn("zstd")).isLessThan(bytesIn("lz4") / 4);
        }
        try (LocalCluster cluster = cluster("copy");
                Store store = cluster.builder().connect()) {
            assertThat(store.admin().status().compression()).isEqualTo(Compression.ZSTD);
            store.admin().configure(Compression.LZ4);
            assertThatThrownBy(() -> store.admin().backups().restore(url("zstd")))
                    .hasMessageContaining("configure --compression zstd");

            store.admin().configure(Compression.ZSTD);
            Path part = firstPart("lz4");
            byte[] sound = Files.readAllBytes(part);
            Files.write(part, new byte[sound.length]);
            assertThatThrownBy(() -> store.admin().backups().restore(url("lz4")))
                    .hasMessageContaining(part.getFileName().toString());
            assertThat(store.admin().configuration().compression()).isEqualTo(Compression.ZSTD);

            Files.write(part, sound);
            assertThat(store.admin().backups().restore(url("lz4")).warnings())
                    .anyMatch(warning -> warning.contains("now uses lz4"));
            put(store, "after");
            assertThat(formsOfPages(store)).isEqualTo(Map.of("before", StoredValues.LZ4, "after", StoredValues.LZ4));
        }
    }

    @Test
    void anIdleStoreHearsOfAChangeBeforeItWrites() {
        try (LocalCluster cluster = cluster("idle");
                Store store = cluster.builder().connect();
                Store idle = cluster.builder().connect()) {
            assertThat(formsOfPages(idle)).isEmpty();
            store.admin().configure(Compression.LZ4);
            put(idle, "after");
            assertThat(formsOfPages(store)).isEqualTo(Map.of("after", StoredValues.LZ4));
        }
    }

    private static void put(Store store, String row) {
        store.transact(tx -> {
            tx.put(Key.of(row, "page"), PAGE);
            return true;
        });
    }

    private static Map<String, Byte> formsOfPages(Store store) {
        Map<String, Byte> forms = new HashMap<>();
        try (Snapshot now = store.snapshot()) {
            Pager pages =
                    store.admin().copying().pages(now.timestamp(), Scan.all().columnPrefix("page"));
            for (List<Response.Entry> page; (page = pages.next()) != null; ) {
                for (Response.Entry entry : page) {
                    Key key = Key.decode(entry.getKey());
                    assertThat(now.get(key)).hasValue(PAGE);
                    forms.put(new String(key.row(), UTF_8), entry.getValue().byteAt(0));
                }
            }
        }
        return forms;
    }

    private Path firstPart(String backup) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(backup))) {
            return files.filter(file -> file.toString().endsWith(".keys"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private long bytesIn(String backup) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(backup))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private String url(String backup) {
        return "file://" + folder.resolve(backup);
    }

    private LocalCluster cluster(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(1));
    }
}
