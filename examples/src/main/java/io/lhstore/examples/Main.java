package io.lhstore.examples;

import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Indexes a folder of HTML files as if it were a web site. */
public final class Main {
    private static final String USAGE = """
            usage: indexer index BASE_URL FOLDER   store the pages, and work until the index is current
                   indexer crawl BASE_URL FOLDER   only store them, and remove those that are gone
                   indexer work                    only work, until stopped
                   indexer check BASE_URL FOLDER   wait for the workers, and compare with a batch computation
                   indexer pages URL_PREFIX        the stored pages that start so
                   indexer show URL""";

    private static final int CONCURRENCY = Integer.getInteger("concurrency", 64);
    private static final Duration PATIENCE = Duration.ofHours(1);
    private static final int DIFFERENCES_SHOWN = 20;

    private final Store store;
    private final Indexer indexer;

    private Main(Store store, Indexer indexer) {
        this.store = store;
        this.indexer = indexer;
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        String command = args.length == 0 ? "" : args[0] + "/" + (args.length - 1);
        boolean writes = List.of("index/2", "crawl/2", "work/0").contains(command);
        if (!writes && !List.of("check/2", "pages/1", "show/1").contains(command)) {
            exit(2, USAGE);
        }
        try (Store store = Store.connect(System.getenv().getOrDefault("LHSTORE_CLUSTER", "127.0.0.1:7400"))) {
            Main main = new Main(store, writes ? Indexer.define(store) : new Indexer(store));
            switch (command) {
                case "index/2" -> main.index(site(args));
                case "crawl/2" -> main.crawl(site(args));
                case "work/0" -> main.work();
                case "check/2" -> main.check(site(args));
                case "pages/1" -> main.indexer.pagesUnder(args[1]).forEach(System.out::println);
                default -> main.show(args[1]);
            }
        } catch (RefusedException e) {
            exit(2, "indexer: " + e.getMessage());
        }
    }

    private static Site site(String[] args) throws IOException {
        if (!args[1].startsWith("http") || !Files.isDirectory(Path.of(args[2]))) {
            exit(2, "indexer: give a URL that starts with http, and a folder");
        }
        return new Site(args[1], Path.of(args[2]));
    }

    private void index(Site site) {
        List<Observers.Worker> workers = CONCURRENCY == 0 ? List.of() : indexer.work(CONCURRENCY);
        long began = System.nanoTime();
        crawl(site);
        store.observers().awaitIdle(PATIENCE);
        double seconds = (System.nanoTime() - began) / 1e9;
        workers.forEach(Observers.Worker::close);
        System.out.printf(
                "indexed in %.1f s: %.0f pages a second%n", seconds, site.urls().size() / seconds);
    }

    private void crawl(Site site) {
        int gone = new Crawler(store, indexer, site).crawl();
        System.out.println("stored " + site.urls().size() + " pages, and removed " + gone);
    }

    private void work() throws InterruptedException {
        indexer.work(CONCURRENCY);
        Thread.currentThread().join();
    }

    private void check(Site site) {
        BatchIndex batch = new BatchIndex(Tables.open(store), site.urls(), site::read);
        store.observers().awaitIdle(PATIENCE);
        try (Snapshot snapshot = store.snapshot()) {
            List<String> differences = batch.differences(snapshot);
            differences.stream().limit(DIFFERENCES_SHOWN).forEach(System.out::println);
            System.out.println(batch.keys() + " keys, " + differences.size() + " differences");
            if (!differences.isEmpty()) {
                exit(1, "indexer: the index differs from the folder");
            }
        }
    }

    private void show(String url) {
        Indexer.Summary summary = indexer.lookUp(url);
        System.out.println(
                summary.canonical().map(canonical -> "canonical " + canonical).orElse("not crawled") + ", score "
                        + summary.score());
        summary.inLinks().forEach((from, anchor) -> System.out.println(from + "\t" + anchor));
    }

    private static void exit(int code, String message) {
        System.err.println(message);
        System.exit(code);
    }
}
