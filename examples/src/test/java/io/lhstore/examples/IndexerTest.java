package io.lhstore.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import io.lhstore.examples.Indexer.Summary;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexerTest {
    private static final String SITE = "https://example.org/";

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Indexer indexer;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.at(folder).up(LocalCluster.Options.forTests().nodes(3));
        store = cluster.builder().connect();
        indexer = new Indexer(store);
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aNewVersionOfAPageMovesItsLinks() {
        indexer.index(
                SITE + "a", "<a href=b>to b</a> <a href='b#top'>again</a> <a href=/c>to c</a> <a href=a>self</a>");
        assertThat(indexer.lookUp(SITE + "b")).isEqualTo(new Summary(false, 1, Map.of(SITE + "a", "to b")));

        indexer.index(SITE + "a", "<a href=c>still c</a>");
        assertThat(indexer.lookUp(SITE + "a")).isEqualTo(new Summary(true, 0, Map.of()));
        assertThat(indexer.lookUp(SITE + "b")).isEqualTo(new Summary(false, 0, Map.of()));
        assertThat(indexer.lookUp(SITE + "c")).isEqualTo(new Summary(false, 1, Map.of(SITE + "a", "still c")));
    }

    @Test
    void scoresAgreeWithLinksAtEveryMomentWhileIndexersRace() throws Exception {
        List<Callable<Void>> workers = IntStream.range(0, 8)
                .<Callable<Void>>mapToObj(seed -> () -> recrawl(new Random(seed)))
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> worker : threads.invokeAll(workers)) {
                worker.get();
            }
        }
        long links = IntStream.range(0, 10)
                .mapToLong(target -> indexer.lookUp(SITE + "t" + target).score())
                .sum();
        long pages = IntStream.range(0, 20)
                .filter(page -> indexer.lookUp(SITE + "p" + page).crawled())
                .count();
        assertThat(pages).isEqualTo(20);
        assertThat(links).isEqualTo(3 * pages);
    }

    private static Void recrawl(Random random) {
        for (int visit = 0; visit < 40; visit++) {
            String html = random.ints(0, 10)
                    .distinct()
                    .limit(3)
                    .mapToObj(target -> "<a href=t" + target + ">link</a>")
                    .collect(Collectors.joining());
            indexer.index(SITE + "p" + visit % 20, html);
            Summary target = indexer.lookUp(SITE + "t" + random.nextInt(10));
            assertThat(target.score()).isEqualTo(target.inLinks().size());
        }
        return null;
    }
}
