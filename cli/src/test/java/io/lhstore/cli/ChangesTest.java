package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.Timestamps;
import io.lhstore.server.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** In order, since the last test cuts the retention time. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Execution(ExecutionMode.SAME_THREAD)
class ChangesTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(11)
                        .retention(Duration.ofMinutes(10)));
        store = cluster.builder().connect();
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void thePartsAddUpAndAReadGoesOnAfterAKey() {
        put(IntStream.range(0, 3000).mapToObj(row -> "parts" + row).toArray(String[]::new));
        try (Snapshot earlier = store.snapshot()) {
            long commit = put(
                    IntStream.range(2000, 9000).mapToObj(row -> "parts" + row).toArray(String[]::new));
            long deleted = delete("parts7");
            try (Snapshot later = store.snapshot()) {
                put("parts8");
                long since = earlier.timestamp();
                List<Change> all = later.changes(since, Scan.all()).toList();
                assertThat(all)
                        .hasSize(7001)
                        .contains(new Change(Key.of("parts7"), Optional.empty(), deleted))
                        .contains(new Change(Key.of("parts2000"), Optional.of(new byte[] {'v'}), commit));
                assertThat(IntStream.rangeClosed(1, 7)
                                .boxed()
                                .flatMap(part -> later.changes(since, Scan.all().part(part, 7)))
                                .toList())
                        .isEqualTo(all);
                assertThat(later.changes(since, Scan.all().after(all.get(99).key()))
                                .toList())
                        .isEqualTo(all.subList(100, all.size()));
                assertThat(later.changes(0, Scan.all().rowPrefix("parts"))).hasSize(8999);
                assertThat(later.changes(later.timestamp(), Scan.all())).isEmpty();
            }
        }
    }

    @Test
    void theCommandTakesTimestampsAndTimes() {
        put("plain1");
        try (Snapshot earlier = store.snapshot()) {
            String from = Long.toString(earlier.timestamp());
            long deleted = delete("plain1");
            await().until(() -> Timestamps.millis(store.timestamp()) > Timestamps.millis(deleted));
            String time = Instant.ofEpochMilli(Timestamps.millis(deleted) + 1).toString();
            put("plain2");
            assertThat(cli.run("changes", "--from", from, "--to", time).ok())
                    .isEqualTo("{\"row\":\"plain1\",\"column\":\"\",\"deleted\":true}\n");
            assertThat(cli.run("changes", "--from", time, "--to", "0s").ok())
                    .isEqualTo("{\"row\":\"plain2\",\"column\":\"\",\"value\":\"v\"}\n");
            assertThat(cli.run("get", "plain2", "--at", "1ms").ok()).startsWith("v");

            cli.run("changes", "--from", time, "--to", from).fails(2, "earlier snapshot");
            cli.run("changes", "--from", "yesterday").fails(2, "10m");
            cli.run("changes", "--from", from, "--to", "0s", "--follow").fails(2, "--follow");
            cli.run("get", "plain2", "--at", "2999-01-01T00:00:00Z").fails(2, "future");
        }
    }

    @Test
    void aCursorIsGoodOnlyInItsOwnHistory() {
        Cursor cursor;
        try (Snapshot earlier = store.snapshot()) {
            cursor = earlier.cursor();
        }
        put("cursor1");
        assertThat(cli.run("changes", "--from", cursor.toString()).ok()).contains("cursor1");
        cli.run("changes", "--from", cursor.timestamp() + "@12").fails(2, "whole cursor");

        Cursor foreign = new Cursor(cursor.timestamp(), cursor.generation() + 1);
        cli.run("changes", "--from", foreign.toString()).fails(2, "another cluster");
        assertThat(cli.run("changes", "--from", cursor.toString(), "--to", cursor.toString())
                        .ok())
                .isEmpty();
        cli.run("changes", "--from", "0", "--to", foreign.toString()).fails(2, "another cluster");
        try (Snapshot later = store.snapshot()) {
            assertThat(later.changes(Cursor.parse(cursor.toString()), Scan.all()))
                    .hasSize(1);
            assertThat(later.changes(Cursor.EMPTY, Scan.all().rowPrefix("cursor")))
                    .hasSize(1);
            assertThatThrownBy(() -> later.changes(foreign, Scan.all())).isInstanceOf(SnapshotTooOldException.class);
        }
    }

    @Test
    void aFollowerSaysHowFarItIsComplete() throws IOException {
        put("followed1");
        Process follower = cli.process(List.of("changes", "--from", "0", "--follow", "--row-prefix", "followed"))
                .start();
        try (BufferedReader lines = follower.inputReader()) {
            assertThat(linesThrough(lines, 0)).singleElement().asString().contains("followed1");
            assertThat(linesThrough(lines, put("followed2", "other")))
                    .singleElement()
                    .asString()
                    .contains("followed2");
            assertThat(linesThrough(lines, delete("followed1")))
                    .singleElement()
                    .asString()
                    .contains("deleted");
        } finally {
            follower.destroyForcibly();
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aHoldOfDeletionsKeepsChangesExactAndNoOldValue() {
        put("held1", "held2");
        long since = Long.parseLong(cli.run("hold", "create", "feed", "--for", "1h", "--deletions-only")
                .ok()
                .strip());
        long deleted = delete("held1");
        put("held3");
        store.admin().configure(Duration.ofSeconds(1), null);
        await().atMost(Duration.ofMinutes(2)).until(() -> store.admin().table().getSafePoint() > deleted);
        store.admin().configure(Duration.ofMinutes(10), null);
        assertThat(changesFrom(since))
                .map(change -> change.key() + " " + change.isDeletion())
                .containsExactlyInAnyOrder(Key.of("held1") + " true", Key.of("held3") + " false");
        cli.run("get", "held1", "--at", Long.toString(since)).fails(2, "too old");
        assertThat(cli.run("hold", "list").ok()).contains("deletions only");

        store.admin().holds().release("feed");
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(
                        () -> assertThatThrownBy(() -> changesFrom(since)).isInstanceOf(SnapshotTooOldException.class));
    }

    private static List<Change> changesFrom(long since) {
        try (Snapshot now = store.snapshot()) {
            return now.changes(since, Scan.all()).toList();
        }
    }

    /** The changes that come before the follower is complete beyond the commit. */
    private static List<String> linesThrough(BufferedReader lines, long commit) throws IOException {
        List<String> changes = new ArrayList<>();
        while (true) {
            String line = lines.readLine();
            if (!line.startsWith("{\"complete\":")) {
                changes.add(line);
            } else if (Long.parseLong(line.split("\"", -1)[3]) > commit) {
                return changes;
            }
        }
    }

    private static long put(String... rows) {
        try (Transaction tx = store.begin()) {
            List.of(rows).forEach(row -> tx.put(Key.of(row), "v".getBytes(UTF_8)));
            return tx.commit();
        }
    }

    private static long delete(String row) {
        try (Transaction tx = store.begin()) {
            tx.delete(Key.of(row));
            return tx.commit();
        }
    }
}
