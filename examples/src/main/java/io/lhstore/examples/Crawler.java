package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Store;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.LeaseLostException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Fetches one site's pages through a frontier, which any number of processes may share, and which outlives them. */
final class Crawler {
    private static final int THREADS = 64;
    private static final int ADDED_TOGETHER = 1000;
    private static final int CLAIMED_TOGETHER = 10;
    private static final Duration LEASE = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Store store;
    private final Indexer indexer;
    private final Site site;
    private final DueQueue frontier;

    Crawler(Store store, Indexer indexer, Site site) {
        this.store = store;
        this.indexer = indexer;
        this.site = site;
        this.frontier = new DueQueue(store, "frontier:" + site.base());
    }

    /** Visits the pages that the site has, and those that it had. Returns how many of the latter are gone. */
    int crawl() {
        List<String> gone = indexer.pagesUnder(site.base()).stream()
                .filter(url -> !site.has(url))
                .toList();
        schedule(gone);
        schedule(site.urls());
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        try {
            Stream.generate(() -> CompletableFuture.runAsync(this::visitAllDue, threads))
                    .limit(THREADS)
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            threads.shutdownNow();
        }
        // Another crawler may hold some, and may have died.
        while (!store.transact(frontier::isEmpty)) {
            LockSupport.parkNanos(PAUSE.toNanos());
            visitAllDue();
        }
        return gone.size();
    }

    private void schedule(List<String> urls) {
        for (int first = 0; first < urls.size(); first += ADDED_TOGETHER) {
            List<String> some = urls.subList(first, Math.min(urls.size(), first + ADDED_TOGETHER));
            store.transact(tx -> {
                some.forEach(url -> frontier.add(tx, url.getBytes(UTF_8), Instant.now()));
                return some;
            });
        }
    }

    private void visitAllDue() {
        List<DueQueue.Claim> claims;
        do {
            claims = frontier.claim(CLAIMED_TOGETHER, LEASE);
            claims.forEach(this::visit);
        } while (!claims.isEmpty());
    }

    private void visit(DueQueue.Claim claim) {
        String url = Indexer.text(claim.item());
        byte[] html = site.has(url) ? site.read(url) : null;
        try {
            store.transact(tx -> {
                frontier.finish(tx, claim);
                if (html == null) {
                    indexer.remove(tx, url);
                } else {
                    indexer.store(tx, url, html);
                }
                return url;
            });
        } catch (LeaseLostException tooSlow) {
            // Another crawler has the page now.
        }
    }
}
