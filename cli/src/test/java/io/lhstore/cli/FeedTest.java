package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.feed.Feed;
import io.lhstore.server.LocalCluster;
import java.io.FileOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readers have only the client certificate. */
class FeedTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store admin;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(5)
                        .tls());
        admin = cluster.builder().tls(cluster.tlsFolder("admin").orElseThrow()).connect();
        store = cluster.builder().tls(cluster.tlsFolder("client").orElseThrow()).connect();
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        admin.close();
        store.close();
        cluster.close();
    }

    @Test
    void readersInAnyPartsGetEveryKeyAndWhatADeadOneMustTakeBack() {
        put(IntStream.range(0, 300).mapToObj(row -> "parts" + row).toArray(String[]::new));
        admin.admin().feeds().create("parts", Cursor.EMPTY, Duration.ofDays(1));
        Feed feed = store.feed("parts").rowPrefix("parts");
        try (Feed.Batch unacknowledged = feed.read()) {
            assertThat(unacknowledged.changes()).hasSize(300);
        }
        delete("parts7");

        List<Change> all = new ArrayList<>(take(feed.part(2, 3)));
        assertThat(feed.position().timestamp()).isZero();
        all.addAll(take(feed.part(1, 2)));
        all.addAll(take(feed.part(2, 2)));

        assertThat(all).map(Change::key).hasSize(300).doesNotHaveDuplicates();
        assertThat(all).filteredOn(Change::isDeletion).map(Change::key).containsExactly(Key.of("parts7"));
        assertThat(take(feed)).isEmpty();
        Cursor at = feed.position();
        assertThatThrownBy(() -> feed.skipTo(new Cursor(2 * at.timestamp(), at.generation())))
                .hasMessageContaining("future");
        assertThatThrownBy(() -> feed.skipTo(new Cursor(at.timestamp(), 1))).hasMessageContaining("another cluster");
        assertThatThrownBy(() -> store.admin().feeds().drop("parts")).hasMessageContaining("admin certificate");
        assertThatThrownBy(() -> admin.admin().feeds().create("parts")).hasMessageContaining("already");
    }

    @Test
    void aFeedThatIsCreatedAgainTakesNoWordOfItsEarlierReaders() {
        put("again1");
        admin.admin().feeds().create("again", Cursor.EMPTY, Duration.ofDays(1));
        Feed feed = store.feed("again").rowPrefix("again");
        try (Feed.Batch first = feed.read()) {
            first.acknowledge();
            try (Feed.Batch next = first.next()) {
                admin.admin().feeds().drop("again");
                admin.admin().feeds().create("again", Cursor.EMPTY, Duration.ofDays(1));

                assertThatThrownBy(next::next).hasMessageContaining("read it again");
                assertThatThrownBy(next::acknowledge).hasMessageContaining("read it again");
            }
            assertThatThrownBy(() -> feed.acknowledge(first.cursor())).hasMessageContaining("read it again");
        }
        assertThat(take(feed)).hasSize(1);
    }

    @Test
    void nobodyReadsKeysThatAnAcknowledgementHasPassedOver() {
        admin.admin().feeds().create("filtered");
        put("filtered-a", "filtered-b");
        String summary = run("client", "changes --feed filtered --row-prefix filtered-a")
                .err()
                .strip();
        String cursor = summary.substring(summary.lastIndexOf(' ') + 1);
        run("client", "feed ack filtered --part 1/1 " + cursor).ok();

        Feed feed = store.feed("filtered");
        assertThatThrownBy(() -> feed.rowPrefix("filtered-b").read()).hasMessageContaining("a feed of their own");
        assertThatThrownBy(() -> take(feed.rowPrefix("filtered-ab"))).hasMessageContaining("a feed of their own");
        assertThat(take(feed.rowPrefix("filtered-a"))).isEmpty();
        run("client", "changes --from " + cursor).ok();
        assertThat(Cursor.parse(cursor)).as("a program keeps its prefixes").hasToString(cursor);
    }

    @Test
    void aPipesReaderOfAllKeysTiesItsFeedToo() {
        admin.admin().feeds().create("whole");
        String summary = run("client", "changes --feed whole").err().strip();
        run("client", "feed ack whole --part 1/1" + summary.substring(summary.lastIndexOf(' ')))
                .ok();

        assertThatThrownBy(() -> take(store.feed("whole").rowPrefix("a"))).hasMessageContaining("a feed of their own");
    }

    @Test
    void aReaderLeavesAloneTheLineThatAnotherIsWriting() throws IOException, InterruptedException {
        admin.admin().feeds().create("shared");
        put("shared1");
        String command = "changes --feed shared --row-prefix shared";
        String line = run("client", command).ok();
        Path out = folder.resolve("shared");
        Process second;
        try (var first = new FileOutputStream(out.toFile(), true);
                var _ = first.getChannel().lock()) {
            first.write('{');
            ProcessBuilder reader = cli.process(List.of(as("client", command)));
            // If this process opened the file for it, it would lose its lock.
            reader.command().addAll(0, List.of("sh", "-c", "exec \"$@\" >>shared", "sh"));
            second = reader.start();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> !second.isAlive()
                            || Files.readAllLines(Path.of("/proc/locks")).stream()
                                    .anyMatch(lock -> lock.contains("->") && lock.contains(" " + second.pid() + " ")));
            first.write(line.substring(1).getBytes(UTF_8));
        }
        second.waitFor();

        assertThat(Files.readString(out)).isEqualTo(line + line);
    }

    @Test
    void aSecondPrefixNeverWidensAScan() {
        put("narrow1", "narrow2");
        Scan narrow = Scan.all().rowPrefix("narrow1");
        try (Snapshot now = store.snapshot()) {
            assertThat(now.scan(narrow.rowPrefix("narrow"))).hasSize(1);
        }
        assertThatThrownBy(() -> narrow.rowPrefix("narrow2")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void onlyAnAdministratorMovesAStandbysFeed() {
        String name = "standby-0123456789abcdef-7";
        admin.admin().feeds().create(name);

        assertThatThrownBy(() -> take(store.feed(name))).hasMessageContaining("admin certificate");
    }

    @Test
    void aStandbyThatOnlyAcknowledgesHasConfirmedNoRevocation() {
        String name = "standby-0123456789abcdef-5";
        admin.admin().feeds().create(name);
        try (Store hasty = cluster.builder()
                .tls(cluster.tlsFolder("admin").orElseThrow())
                .timeout(Duration.ofSeconds(15))
                .connect()) {
            var revoked = CompletableFuture.runAsync(() -> hasty.admin().revoke(BigInteger.TEN));
            while (!revoked.isDone()) {
                take(admin.feed(name));
            }

            assertThatThrownBy(revoked::join).hasMessageContaining(name);
        }
    }

    @Test
    void aReaderEndsOrCutsTheLastLineOfItsFile() throws IOException, InterruptedException {
        admin.admin().feeds().create("torn");
        put("torn1");
        String command = "changes --feed torn --row-prefix torn";
        String line = run("client", command).ok();
        for (String before : List.of(line + "{\"row\":\"" + "}".repeat(100_000), line.strip())) {
            Path out = Files.writeString(folder.resolve("torn"), before);

            cli.process(List.of(as("client", command)))
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(out.toFile()))
                    .start()
                    .waitFor();

            assertThat(Files.readString(out)).isEqualTo(line + line);
        }
    }

    @Test
    void importTakesWhatTheCommandPrints() {
        run("admin", "feed create piped").ok();
        put("piped1");
        delete("piped2");
        String lines = run("client", "changes --feed piped --row-prefix piped").ok();
        assertThat(run("client", "changes --feed piped --row-prefix piped --ack")
                        .ok())
                .hasLineCount(2)
                .isEqualTo(lines);
        assertThat(take(store.feed("piped").rowPrefix("piped"))).isEmpty();

        put("copied2");
        String round = "{\"complete\":\"1\",\"cursor\":\"1@0000000000000001\"}\n";
        cli.piped(round + lines.replace("piped", "copied") + round, as("client", "import -"))
                .ok();
        try (Snapshot now = store.snapshot()) {
            assertThat(now.scan(Scan.all().rowPrefix("copied"))).map(Entry::key).containsExactly(Key.of("copied1"));
            run("client", "feed ack piped " + now.cursor()).fails(2, "could skip changes");
            run("client", "feed ack piped --skip " + now.cursor()).ok();
            assertThat(store.feed("piped").position()).isEqualTo(now.cursor());
        }
        assertThat(run("client", "status").ok()).containsPattern("piped .* 7.0d +deletions since");
        run("admin", "feed drop piped").ok();
        assertThat(admin.admin().feeds().drop("piped")).isFalse();
        run("client", "changes --feed piped").fails(2, "no feed named piped");
    }

    @Test
    void aFollowerAcknowledgesWhatItHasPrinted() throws IOException {
        admin.admin().feeds().create("followed");
        Path out = folder.resolve("followed");
        Process follower = cli.process(
                        List.of(as("client", "changes --feed followed --follow --ack --row-prefix followed")))
                .redirectOutput(out.toFile())
                .start();
        try {
            for (String row : List.of("followed1", "followed2")) {
                long commit = put(row);
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> store.feed("followed").position().timestamp() > commit);
                assertThat(Files.readString(out)).containsOnlyOnce("followed1").containsOnlyOnce(row);
            }
        } finally {
            follower.destroyForcibly();
        }
    }

    @Test
    void linesThatNobodyTakesFromAPipeComeAgain() throws IOException, InterruptedException {
        admin.admin().feeds().create("unread");
        put("unread1");
        String command = "changes --feed unread --row-prefix unread";

        assertThat(exitCodeIntoPipe(command)).isZero();
        int refused = exitCodeIntoPipe(command + " --ack");

        assertThat(take(store.feed("unread").rowPrefix("unread"))).hasSize(1);
        assertThat(refused).isEqualTo(2);
    }

    private static int exitCodeIntoPipe(String command) throws IOException, InterruptedException {
        return cli.process(List.of(as("client", command))).start().waitFor();
    }

    private static List<Change> take(Feed feed) {
        try (Feed.Batch batch = feed.read()) {
            List<Change> changes = batch.changes().toList();
            batch.acknowledge();
            return changes;
        }
    }

    private static Cli.Result run(String role, String command) {
        return cli.run(as(role, command));
    }

    private static String[] as(String role, String command) {
        return (command + " --tls " + cluster.tlsFolder(role).orElseThrow()).split(" ", -1);
    }

    private static long put(String... rows) {
        return commit(tx -> List.of(rows).forEach(row -> tx.put(Key.of(row), "v".getBytes(UTF_8))));
    }

    private static void delete(String row) {
        commit(tx -> tx.delete(Key.of(row)));
    }

    private static long commit(Consumer<Transaction> writes) {
        try (Transaction tx = store.begin()) {
            writes.accept(tx);
            return tx.commit();
        }
    }
}
