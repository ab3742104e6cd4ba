package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Sweep;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SweepCommandsTest {
    private static final int PAGES = 1500;

    @Test
    @Timeout(600)
    void aSiteIsBackfilledDeletedRewoundAndExpired(@TempDir Path folder) throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            byte[] large = new byte[1 << 20];
            new Random(1).nextBytes(large);
            store.transact(tx -> {
                for (int i = 0; i < PAGES; i++) {
                    tx.put(
                            Key.of("a.org/" + i, "content"),
                            i < 3 ? large : "text".repeat(i).getBytes(UTF_8));
                }
                tx.put(Key.of("a.org/0", "title"), new byte[0]);
                tx.put(Key.of("b.org/", "content"), new byte[1]);
                return null;
            });
            long before =
                    store.admin().holds().create("before", Duration.ofHours(1)).timestamp();

            store.observers().define("links", "content");
            assertThat(cli.run("observers", "backfill", "links").ok()).startsWith("notified links of 1,501 keys");
            assertThat(store.observers().backlog("links")).isEqualTo(PAGES + 1);
            store.observers().drop("links");

            cli.run("delete", "--row-prefix", "").fails(2, "--row-prefix");
            cli.run("delete", "--row-prefix", "", "--column-prefix", "content").fails(2, "leave the option out");
            cli.run("delete", "a.org/0", "title", "--dry-run").fails(2, "either");
            store.admin().tables().create("pages");
            cli.run("delete", "--table=pages", "--with-recipes").fails(2, "either");
            cli.run("delete", "--table=pages", "--dry-run").fails(2, "either");
            cli.run("delete", "--table=", "--row-prefix=a.org/").fails(2, "table");
            assertThat(cli.run("delete", "--row-prefix", "a.org/", "--dry-run").ok())
                    .isEqualTo("would delete 1,501 keys\n");
            assertThat(cli.run("delete", "--row-prefix", "a.org/").ok()).startsWith("deleted 1,501 keys");
            assertThat(keys(store)).isOne();

            assertThat(cli.run("rewind", "--to", "" + before, "--row-prefix", "a.")
                            .ok())
                    .startsWith("rewound 1,501 keys");
            try (Snapshot then = store.snapshotAt(before);
                    Snapshot now = store.snapshot()) {
                assertThat(digests(now)).isEqualTo(digests(then));
            }

            cli.run("expire", "set", "old", "--column-prefix", "content", "--after", "90")
                    .fails(2, "needs a unit");
            cli.run("expire", "set", "old", "--column-prefix", "content", "--after", "90d")
                    .ok();
            assertThat(cli.run("expire", "list").ok()).isEqualTo("old\t90d\tcontent\t\n");
            assertThat(cli.run("status", "--check").ok()).contains("expire set old --after 90d");
            assertThat(keys(store)).isEqualTo(PAGES + 2);
            store.admin()
                    .sweeps()
                    .run(Sweep.Task.expire("old", Duration.ofSeconds(1)).columnPrefix("content"));
            while (keys(store) > 1) {
                Thread.sleep(100);
            }
            cli.run("expire", "drop", "old").ok();
            assertThat(store.admin().sweeps().expiryRules()).isEmpty();
            assertThat(cli.run("get", "a.org/0", "title").ok()).isEqualTo("\n");
        }
    }

    private static List<String> digests(Snapshot snapshot) {
        return snapshot.scan()
                .map(entry -> entry.key() + "=" + Arrays.hashCode(entry.value()))
                .toList();
    }

    private static long keys(Store store) {
        try (Snapshot now = store.snapshot()) {
            return now.scan().count();
        }
    }
}
