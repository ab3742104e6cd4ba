package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Store;
import io.lhstore.client.backup.BackupStatus;
import io.lhstore.client.backup.ContinuousBackup;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.protocol.Timestamps;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever takes or shows a time, in a cluster whose timestamps are a day ahead. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class TimeOptionsTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
        store = cluster.builder().connect();
        cli = new Cli(folder, cluster.addresses());
        store.admin().configure(HOUR, null);
        store.admin().advanceOracle(store.timestamp() + Timestamps.ofMillis(24 * HOUR.toMillis()));
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aRewindGoesBackToItsTimeAndNoFurther() {
        cli.run("put", "rewound", "c", "good").ok();
        Instant noted = betweenPauses();
        cli.run("put", "rewound", "c", "bad").ok();

        assertThat(cli.run("changes", "--from", noted.toString(), "--row-prefix", "rew")
                        .ok())
                .contains("bad");
        cli.run("rewind", "--to", noted.toString(), "--row-prefix", "rew").ok();
        assertThat(cli.run("get", "rewound", "c").ok()).startsWith("good");
    }

    @Test
    void aRestorePointIsFoundByTheTimeAtWhichItWasTaken(@TempDir Path folder) {
        String live = "file://" + folder.resolve("live");
        String single = folder.resolve("single").toString();
        ContinuousBackup backup = store.admin().continuousBackup();
        cli.run("put", "saved", "c", "good").ok();
        cli.run("backup", single).ok();
        backup.start(live, Duration.ofSeconds(1), null);
        awaitPoint(backup);
        Instant noted = betweenPauses();
        cli.run("put", "saved", "c", "spoilt").ok();
        BackupStatus status = awaitPoint(backup);
        backup.stop();

        assertThat(status.oldestMillis()).isLessThan(noted.toEpochMilli());
        for (String place : new String[] {live, single}) {
            assertThat(cli.run("export", "-", "--from-backup", place, "--row-prefix", "saved", "--at", noted.toString())
                            .ok())
                    .contains("good");
            cli.run("restore", place, "--check", "--to", noted.toString()).ok();
        }
    }

    @Test
    void aQueueGoesByTheTimeOfDay() {
        DueQueue queue = new DueQueue(store, "frontier");
        queue.add(new byte[0], Instant.now().plus(HOUR));
        queue.add(new byte[1], Instant.now());
        assertThat(queue.claim(10, HOUR)).hasSize(1);

        store.admin().advanceOracle(store.timestamp() + Timestamps.ofMillis(2 * HOUR.toMillis()));
        assertThat(queue.claim(10, HOUR)).isEmpty();
    }

    private static BackupStatus awaitPoint(ContinuousBackup backup) {
        long now = store.timestamp();
        return await().atMost(Duration.ofMinutes(2))
                .until(() -> backup.status().orElseThrow(), status -> status.newest() > now);
    }

    /** The cluster has ticked well before it and well after it, with no commit between. */
    private static Instant betweenPauses() {
        Instant noted = pause();
        pause();
        return noted;
    }

    private static Instant pause() {
        long from = store.timestamp();
        await().atMost(Duration.ofMinutes(2)).until(() -> store.timestamp() > from + Timestamps.ofMillis(300));
        return Instant.now();
    }
}
