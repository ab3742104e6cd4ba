package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Sweep;
import io.lhstore.examples.Indexer.Summary;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexerTest {
    private static final String SITE = "https://example.org/";

    @TempDir
    static Path folder;

    private static final Map<String, byte[]> pages = new HashMap<>();
    private static LocalCluster cluster;
    private static Store store;
    private static Indexer indexer;
    private static List<Observers.Worker> workers;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder).up(LocalCluster.Options.forTests().nodes(3));
        store = cluster.builder().connect();
        indexer = Indexer.define(store);
        // As a second worker's start does.
        Indexer.define(store);
        workers = indexer.work(8);
    }

    @AfterAll
    static void stop() {
        workers.forEach(Observers.Worker::close);
        store.close();
        cluster.close();
    }

    @AfterEach
    void everyKeyEqualsTheBatchComputation() {
        settle();
        try (Snapshot snapshot = store.snapshot()) {
            assertThat(new BatchIndex(Tables.open(store), List.copyOf(pages.keySet()), pages::get)
                            .differences(snapshot))
                    .isEmpty();
        }
    }

    @Test
    void aNewVersionOfAPageMovesItsLinks() {
        put("a", "<a href=b>to b</a> <a href='b#top'>again</a> <a href=/c>to c</a> <a href=a>self</a>");
        settle();
        assertThat(indexer.lookUp(SITE + "b")).isEqualTo(new Summary(Optional.empty(), 1, Map.of(SITE + "a", "to b")));

        put("a", "<a href=c>still c</a>");
        settle();
        assertThat(indexer.lookUp(SITE + "a")).isEqualTo(new Summary(Optional.of(SITE + "a"), 0, Map.of()));
        assertThat(indexer.lookUp(SITE + "b")).isEqualTo(new Summary(Optional.empty(), 0, Map.of()));
        assertThat(indexer.lookUp(SITE + "c").inLinks()).isEqualTo(Map.of(SITE + "a", "still c"));
    }

    @Test
    void aCopyCountsOnlyOnceTheOriginalIsGone() {
        put("copy1", "<a href=shared>link</a>");
        put("copy2", "<a href=shared>link</a>");
        settle();
        assertThat(indexer.lookUp(SITE + "shared").inLinks()).containsOnlyKeys(SITE + "copy1");

        remove("copy1");
        settle();
        assertThat(indexer.lookUp(SITE + "shared").inLinks()).containsOnlyKeys(SITE + "copy2");
    }

    @Test
    void aPageWithManyInLinksWeighsMore() {
        put("popular", "<a href=favoured>link</a>");
        for (int i = 0; i < 10; i++) {
            put("fan" + i, "<a href=popular>fan " + i + "</a>");
        }
        settle();
        assertThat(indexer.lookUp(SITE + "favoured").score()).isEqualTo(2);
    }

    @Test
    void editsAndRemovalsRaceWithTheObservers() {
        Random random = new Random(1);
        for (int visit = 0; visit < 400; visit++) {
            String name = "p" + random.nextInt(30);
            if (random.nextInt(5) == 0) {
                remove(name);
            } else {
                put(
                        name,
                        random.ints(2, 0, 5)
                                .mapToObj(target -> "<a href=p" + target + ">link</a>")
                                .collect(Collectors.joining()));
            }
        }
    }

    @Test
    void aSiteThatIsErasedByItsPrefixLeavesNoLinksBehind() {
        put("kept", "<a href=spam/1>to spam</a>");
        put("spam/1", "<a href=/kept>spam</a>");
        settle();

        store.admin()
                .sweeps()
                .run(Sweep.Task.delete().table(store.table("pages")).rowPrefix(SITE + "spam/"));
        pages.remove(SITE + "spam/1");
        settle();

        assertThat(indexer.lookUp(SITE + "kept").inLinks()).isEmpty();
    }

    @Test
    void aSecondCrawlFindsThePagesThatAreGone(@TempDir Path site) throws IOException {
        for (String name : List.of("stays.html", "goes.html")) {
            Files.writeString(site.resolve(name), name);
        }
        assertThat(new Crawler(store, indexer, new Site(SITE + "crawled", site)).crawl())
                .isZero();
        Files.delete(site.resolve("goes.html"));
        assertThat(new Crawler(store, indexer, new Site(SITE + "crawled", site)).crawl())
                .isEqualTo(1);
        pages.put(SITE + "crawled/stays.html", "stays.html".getBytes(UTF_8));
        assertThat(indexer.pagesUnder(SITE + "crawled/")).containsExactly(SITE + "crawled/stays.html");
    }

    @Test
    void halfASurrogatePairInALinkBecomesAQuestionMark() {
        put("halves", "<a href='half&#xD83D;.html'>half &#xD83D;</a>");
        settle();
        assertThat(indexer.lookUp(SITE + "half?.html").inLinks()).containsOnlyKeys(SITE + "halves");
    }

    private static void put(String name, String html) {
        pages.put(SITE + name, html.getBytes(UTF_8));
        indexer.store(SITE + name, html.getBytes(UTF_8));
    }

    private static void remove(String name) {
        pages.remove(SITE + name);
        indexer.remove(SITE + name);
    }

    private static void settle() {
        store.observers().awaitIdle(Duration.ofMinutes(2));
    }
}
