package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.feed.Feed;
import io.lhstore.client.feed.PartLostException;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.server.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cursors that are given to the wrong feed, and readers that meet on one part. */
class FeedReadersTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
        store = cluster.builder().connect();
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aSavedCursorMovesOnlyWhatItWasReadFrom() {
        Feed feed = create("saved");
        Feed other = create("saved-too");
        take(feed);
        put("saved-a", "1");
        put("saved-b", "1");
        Cursor narrow = saved(feed.rowPrefix("saved-a"));
        Cursor half = saved(feed.part(1, 2));
        String bare = narrow.toString().replaceFirst("\\+.*", "");

        assertThatThrownBy(() -> store.feed("saved").acknowledge(narrow)).hasMessageContaining("other prefixes");
        assertThatThrownBy(() -> feed.acknowledge(half)).hasMessageContaining("another part");
        assertThatThrownBy(() -> other.acknowledge(narrow)).hasMessageContaining("of the feed saved,");
        for (String ofEarlierRelease : List.of(bare, bare + "/61/")) {
            assertThatThrownBy(() -> feed.acknowledge(Cursor.parse(ofEarlierRelease)))
                    .hasMessageContaining("could skip");
        }
        assertThatThrownBy(() -> Cursor.parse(narrow.toString().replace("+", "+AAAA")))
                .hasMessageContaining("not a whole cursor");
        assertThat(take(feed)).hasSize(2);
        feed.acknowledge(Cursor.parse(bare));
    }

    @Test
    void aSecondReaderWaitsForTheRowsOfAnOpenBatch() {
        Feed feed = create("waits");
        try (Store hasty = cluster.builder().timeout(Duration.ofSeconds(2)).connect()) {
            try (Feed.Batch _ = feed.part(1, 2).read()) {
                assertThatThrownBy(hasty.feed("waits")::read)
                        .isInstanceOf(UnavailableException.class)
                        .hasMessageContaining("another reader");
                hasty.feed("waits").part(2, 2).read().close();
            }
            hasty.feed("waits").read().close();
        }
    }

    @Test
    void whatALateAcknowledgementMayHaveOverwrittenComesAgain() {
        Feed feed = create("late");
        put("late1", "old");
        Cursor slow = saved(feed);
        put("late1", "new");
        try (Feed.Batch fast = feed.read()) {
            fast.acknowledge();
            feed.acknowledge(slow);

            try (Feed.Batch next = fast.next()) {
                assertThat(next.changes()).map(Change::key).containsExactly(Key.of("late1"));
                next.acknowledge();
            }
        }
        assertThat(take(feed)).isEmpty();
        assertThat(cli.run("feed", "list").ok()).containsPattern("late .* 1\\s");
    }

    @Test
    void aSkipHoldsBesideAnOpenBatch() {
        Feed feed = create("skip");
        try (Feed.Batch open = feed.read()) {
            put("skipped", "1");
            try (Snapshot now = store.snapshot()) {
                feed.skipTo(now.cursor());
            }
            put("skip-not", "1");
            open.acknowledge();

            try (Feed.Batch next = open.next()) {
                assertThat(next.changes()).map(Change::key).containsExactly(Key.of("skip-not"));
            }
        }
        assertThat(take(feed)).map(Change::key).containsExactly(Key.of("skip-not"));
    }

    @Test
    void anIteratorGoesOnWhereItsLeaseCouldNotBeRenewed() throws InterruptedException {
        store.admin().feeds().create("outage");
        List<Key> keys = List.of(Key.of("outage", "a"), Key.of("outage", "b"), Key.of("outage", "c"));
        try (Transaction tx = store.begin()) {
            keys.forEach(key -> tx.put(key, new byte[1]));
            tx.commit();
        }
        try (Store hasty = cluster.builder().timeout(Duration.ofSeconds(5)).connect();
                Feed.Batch batch = hasty.feed("outage").read()) {
            Iterator<Change> changes = batch.changes().iterator();
            assertThat(changes.next().key()).isEqualTo(keys.get(0));
            cluster.pause(1);
            try {
                Thread.sleep(FeedStates.LEASE_MILLIS);
                assertThatThrownBy(changes::next).isInstanceOf(UnavailableException.class);
            } finally {
                cluster.resume(1);
            }

            Change next = await().atMost(Duration.ofMinutes(1))
                    .ignoreException(UnavailableException.class)
                    .until(changes::next, Objects::nonNull);
            assertThat(next.key()).isEqualTo(keys.get(1));
        }
    }

    /** Its pipe is full when it is stopped, so it is within a batch. */
    @Test
    void aPausedFollowerLosesItsPartAndEndsWithTheNewestValues() throws IOException, InterruptedException {
        Feed feed = create("paused");
        List<String> rows =
                IntStream.range(0, 500).mapToObj(row -> "paused" + row).toList();
        put(rows, "old".repeat(1000));
        Process follower = cli.process(List.of("changes --feed paused --row-prefix paused --follow".split(" ", -1)))
                .start();
        try (BufferedReader lines = follower.inputReader()) {
            assertThat(lines.readLine()).contains("old");
            signal(follower, "STOP");
            put(rows, "new");
            assertThat(take(feed)).hasSize(rows.size());
            signal(follower, "CONT");

            var round = CompletableFuture.supplyAsync(() ->
                    lines.lines().takeWhile(line -> !line.contains("complete")).toList());
            await().atMost(Duration.ofMinutes(2)).until(round::isDone);
            assertThat(round.join().reversed().subList(0, rows.size())).allMatch(line -> line.contains("new"));
            assertThat(round.join()).hasSizeLessThan(rows.size() * 3 / 2);
        } finally {
            follower.destroyForcibly();
        }
    }

    /** The node is stopped so that the reader can be, while its grant is on the way. */
    @Test
    void aLeaseCountsFromWhenItWasAskedFor() throws IOException, InterruptedException {
        Feed feed = create("asked");
        put("asked", "1");
        ProcessBuilder builder = cli.process(List.of()).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.command().set(builder.command().size() - 1, LateReader.class.getName());
        builder.command().add(cluster.addresses());
        Process late = builder.start();
        try (BufferedReader said = late.inputReader()) {
            assertThat(said.readLine()).isEqualTo("ready");
            cluster.pause(1);
            try {
                late.getOutputStream().close();
                Thread.sleep(300);
                signal(late, "STOP");
            } finally {
                cluster.resume(1);
            }
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> feed.position() != null);

            try (Feed.Batch spare = feed.read()) {
                assertThat(spare.changes()).hasSize(1);
                signal(late, "CONT");
                assertThat(said.readLine()).isEqualTo("no change");
            }
        } finally {
            late.destroyForcibly();
        }
    }

    /** Takes one change once its input has ended. */
    static final class LateReader {
        private LateReader() {}

        public static void main(String[] addresses) throws IOException {
            try (Store own = Store.connect(addresses[0])) {
                Feed feed = own.feed("asked").rowPrefix("asked");
                feed.read().close();
                System.out.println("ready");
                System.in.readAllBytes();
                try (Feed.Batch batch = feed.read()) {
                    System.out.println(batch.changes().findFirst());
                } catch (PartLostException | UnavailableException e) {
                    System.out.println("no change");
                }
            }
        }
    }

    private static void signal(Process process, String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", "-" + name, String.valueOf(process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    private static Feed create(String name) {
        store.admin().feeds().create(name);
        return store.feed(name).rowPrefix(name);
    }

    private static Cursor saved(Feed feed) {
        try (Feed.Batch batch = feed.read()) {
            return Cursor.parse(batch.cursor().toString());
        }
    }

    private static List<Change> take(Feed feed) {
        try (Feed.Batch batch = feed.read()) {
            List<Change> changes = batch.changes().toList();
            batch.acknowledge();
            return changes;
        }
    }

    private static void put(String row, String value) {
        put(List.of(row), value);
    }

    private static void put(List<String> rows, String value) {
        try (Transaction tx = store.begin()) {
            rows.forEach(row -> tx.put(Key.of(row), value.getBytes(UTF_8)));
            tx.commit();
        }
    }
}
