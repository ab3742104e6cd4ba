package io.lhstore.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An incremental index. An arrival stores a page, an observer inverts its links, and a combiner counts them. The arrival
 * ends when that observer's run has committed, so its latency holds both commits and the time between them.
 */
public final class Index implements Workload {
    private static final int HUBS = 5;
    private static final double HUB_SHARE = 0.95;

    /** With the hubs, a page has 29 links on average. */
    private static final double MEAN_OTHER_LINKS = 24.25;

    private static final int MOST_LINKS = 2000;
    private static final int PAGE_BYTES = 2500;
    private static final int ANCHOR_BYTES = 20;
    private static final int CONCURRENCY = 256;
    private static final int LISTED_TARGETS = 500;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String OBSERVER = "bench-index";
    private static final String CONTENT = "bench-index";

    private final Clients clients;
    private final int targets;
    private final Zipf popularity;

    /** Rows of its own, so that what an earlier run left does not count. */
    private final String rows = "bench/index/" + Long.toHexString(new SplittableRandom().nextLong()) + "/";

    private final Combiner counts;
    private final List<Observers.Worker> workers = new ArrayList<>();
    private final Map<Key, CompletableFuture<Void>> awaited = new ConcurrentHashMap<>();
    private final Map<Integer, Long> expected = new ConcurrentHashMap<>();
    private final AtomicLong pages = new AtomicLong();
    private final Checks checks = new Checks();

    public Index(Clients clients, int targets) {
        if (targets <= MOST_LINKS) {
            throw new IllegalArgumentException("there must be more than " + MOST_LINKS + " targets");
        }
        this.clients = clients;
        this.targets = targets;
        popularity = new Zipf(targets, 0.7);
        counts = combiner(clients.store(0));
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {
        if (shard.count() > 1) {
            throw new IllegalArgumentException(
                    "index takes no --shard: a page must be inverted by the process that waits for it");
        }
        clients.store(0).observers().define(OBSERVER, CONTENT);
        counts.define();
        int share = Math.max(1, CONCURRENCY / clients.stores().size());
        for (Store store : clients.stores()) {
            workers.add(store.observers().run(OBSERVER, share, this::invert));
            workers.add(combiner(store).run(share));
        }
    }

    @Override
    public int run(long sequence, SplittableRandom random) {
        Set<Integer> links = drawLinks(random);
        ByteBuffer content = ByteBuffer.allocate(PAGE_BYTES + Integer.BYTES * (1 + links.size()));
        random.nextBytes(content.array());
        content.putInt(links.size());
        links.forEach(content::putInt);
        Key page = Key.of(rows + "page" + pages.incrementAndGet(), CONTENT);
        CompletableFuture<Void> inverted = new CompletableFuture<>();
        awaited.put(page, inverted);
        try {
            int retries = checks.track(
                    () -> clients.transact(sequence, tx -> tx.put(page, content.array())),
                    committed -> links.forEach(target -> expected.merge(target, committed ? 1L : 0L, Long::sum)));
            inverted.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
            return retries;
        } finally {
            awaited.remove(page);
        }
    }

    @Override
    public Checks checks() {
        return checks;
    }

    /** A run that was lost, or that committed twice, shows in the counts. */
    @Override
    public Verdict audit(boolean alone) {
        checks.settle();
        Observers observers = clients.store(0).observers();
        observers.awaitIdle(PATIENCE);
        workers.forEach(Observers.Worker::close);
        List.of(OBSERVER, OBSERVER + "-counts").forEach(observers::drop);
        try (Snapshot snapshot = clients.store(0).snapshot()) {
            Map<Key, byte[]> found =
                    snapshot.getAll(expected.keySet().stream().map(this::count).toList());
            expected.forEach((target, wanted) -> {
                byte[] value = found.get(count(target));
                long count = value == null ? 0 : Long.parseLong(new String(value, UTF_8));
                checks.expect(
                        count == wanted, () -> "target %d counts %d in-links of %d".formatted(target, count, wanted));
            });
            IntStream.range(0, LISTED_TARGETS)
                    .map(i -> i < HUBS ? i : i * (targets / LISTED_TARGETS))
                    .forEach(target -> {
                        long listed = snapshot.list(rows + target, "from:").count();
                        long wanted = expected.getOrDefault(target, 0L);
                        checks.expect(
                                listed == wanted,
                                () -> "target %d lists %d in-links of %d".formatted(target, listed, wanted));
                    });
        }
        return checks.verdict();
    }

    private Set<Integer> drawLinks(SplittableRandom random) {
        Set<Integer> links = new TreeSet<>();
        IntStream.range(0, HUBS).filter(_ -> random.nextDouble() < HUB_SHARE).forEach(links::add);
        // Log-normal: most pages have a dozen, and a few have hundreds.
        long others = Math.min(MOST_LINKS / 2, Math.round(MEAN_OTHER_LINKS * Math.exp(random.nextGaussian() - 0.5)));
        for (long wanted = links.size() + others; links.size() < wanted; ) {
            links.add(HUBS + (int) popularity.draw(random));
        }
        return links;
    }

    /** It commits by itself, so as to know when. Pages that an earlier run left pending are only acknowledged. */
    private void invert(Transaction tx, Key page) {
        String row = new String(page.row(), UTF_8);
        if (!row.startsWith(rows)) {
            return;
        }
        ByteBuffer content = ByteBuffer.wrap(tx.get(page).orElseThrow());
        Map<Key, Long> additions = new HashMap<>();
        for (int left = content.getInt(); left > 0; left--) {
            int target = content.getInt();
            tx.put(Key.of(rows + target, "from:" + row), new byte[ANCHOR_BYTES]);
            additions.put(count(target), 1L);
        }
        counts.add(tx, additions);
        tx.commit();
        CompletableFuture<Void> waiting = awaited.get(page);
        if (waiting != null) {
            waiting.complete(null);
        }
    }

    private Key count(int target) {
        return Key.of(rows + target, "count");
    }

    private static Combiner combiner(Store store) {
        return new Combiner(store, OBSERVER + "-counts");
    }
}
