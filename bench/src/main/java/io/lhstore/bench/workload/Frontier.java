package io.lhstore.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.bench.load.Parallel;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.LeaseLostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * An arrival claims some items of a new {@link DueQueue}, and finishes each in a transaction that also adds a new one. So as
 * many always wait, while the finished ones pile up. Items are numbered in their due order.
 */
public final class Frontier implements Workload {
    /** Short, so that the columns of past leases pile up too. */
    private static final Duration LEASE = Duration.ofSeconds(20);

    private static final int LOADED_TOGETHER = 1000;

    private final Clients clients;
    private final List<DueQueue> queues;
    private final int backlog;
    private final int batch;
    private final Checks checks = new Checks();
    private final AtomicLong added = new AtomicLong();
    private final AtomicLong claimed = new AtomicLong();
    private final Set<Long> waiting = ConcurrentHashMap.newKeySet();
    private final Histogram displacements = new ConcurrentHistogram(2);
    private Consumer<String> progress = _ -> {};
    private volatile boolean hasFailed;

    public Frontier(Clients clients, int rows, int backlog, int batch) {
        this.clients = clients;
        this.backlog = backlog;
        this.batch = batch;
        String name = "bench/frontier-" + clients.store(0).timestamp();
        queues = clients.stores().stream()
                .map(store -> new DueQueue(store, name, rows))
                .toList();
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {
        this.progress = progress;
        Parallel.forEach(Math.ceilDiv(backlog, LOADED_TOGETHER), 8, part -> {
            long[] numbers = LongStream.generate(this::newItem)
                    .limit(Math.min(LOADED_TOGETHER, backlog - part * LOADED_TOGETHER))
                    .toArray();
            clients.transact(part, tx -> Arrays.stream(numbers).forEach(number -> add(tx, number)));
        });
    }

    private long newItem() {
        long number = added.getAndIncrement();
        waiting.add(number);
        return number;
    }

    private void add(Transaction tx, long number) {
        queues.getFirst().add(tx, ("https://example.org/page/" + number).getBytes(UTF_8), Instant.ofEpochMilli(number));
    }

    @Override
    public int run(long sequence, SplittableRandom random) {
        DueQueue queue = queues.get((int) (sequence % queues.size()));
        int reruns = 0;
        long began = System.nanoTime();
        try {
            List<DueQueue.Claim> claims = queue.claim(batch, LEASE);
            claims.forEach(claim -> displacements.recordValue(Math.abs(take(claim) - claimed.getAndIncrement())));
            for (DueQueue.Claim claim : claims) {
                long next = newItem();
                reruns += clients.transact(sequence, tx -> {
                    queue.finish(tx, claim);
                    add(tx, next);
                });
            }
        } catch (RuntimeException e) {
            hasFailed = true;
            checks.expect(
                    !(e instanceof LeaseLostException) || System.nanoTime() - began > LEASE.toNanos() / 2, e::toString);
            throw e;
        }
        return reruns;
    }

    private long take(DueQueue.Claim claim) {
        long number = claim.due().toEpochMilli();
        checks.expect(
                (waiting.remove(number) || claim.claims() > 1)
                        && new String(claim.item(), UTF_8).endsWith("/" + number),
                () -> "item " + number + " was claimed twice, or is damaged");
        return number;
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        progress.accept(
                "%,d items claimed, with %,d conflicts; half within %,d places of the due order, 99%% within %,d"
                        .formatted(
                                claimed.get(),
                                clients.stores().stream()
                                        .mapToLong(store -> store.statistics().conflicts())
                                        .sum(),
                                displacements.getValueAtPercentile(50),
                                displacements.getValueAtPercentile(99)));
        List<DueQueue.Claim> rest;
        do {
            rest = queues.getFirst().claim(LOADED_TOGETHER, Duration.ofDays(1));
            rest.forEach(this::take);
        } while (!rest.isEmpty());
        // A claim that failed may hold items, and an addition that failed may have added none.
        checks.expect(hasFailed || waiting.isEmpty(), () -> waiting.size() + " items are lost");
        return checks.verdict();
    }
}
