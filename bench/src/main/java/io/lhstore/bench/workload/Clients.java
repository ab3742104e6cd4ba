package io.lhstore.bench.workload;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Statistics;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** lhstore, reached through one or more clients, each with its own image and connections. */
public record Clients(List<Store> stores, boolean begins, Isolation isolation) implements Target, AutoCloseable {
    private static final byte[] LINK = Dataset.LINK.getBytes(StandardCharsets.UTF_8);

    private static final int MOST_RERUNS = 100;

    public Clients {
        if (stores.isEmpty()) {
            throw new IllegalArgumentException("there must be at least one client");
        }
    }

    public Clients(List<Store> stores) {
        this(stores, false, Isolation.SNAPSHOT);
    }

    public static Clients connect(int count, Supplier<Store> connect) {
        return new Clients(Stream.generate(connect).limit(Math.max(0, count)).toList());
    }

    /** Makes each client learn the cluster as it is now. */
    public void introduce() {
        stores.stream().map(Store::timestampAsync).toList().forEach(CompletableFuture::join);
    }

    /** What the clients have sent so far, and how well they aimed. */
    public String traffic() {
        List<Statistics> all = stores.stream().map(Store::statistics).toList();
        Function<ToLongFunction<Statistics>, LongSummaryStatistics> over =
                count -> all.stream().mapToLong(count).summaryStatistics();
        return "%d clients, images from %d: %d requests in %d frames; forwarded %d once, %d twice, at most %d times; %d refused a third; %d adjustments"
                .formatted(
                        all.size(),
                        over.apply(Statistics::image).getMin(),
                        over.apply(Statistics::requests).getSum(),
                        over.apply(Statistics::frames).getSum(),
                        over.apply(Statistics::forwardsOne).getSum(),
                        over.apply(Statistics::forwardsTwo).getSum(),
                        over.apply(Statistics::maxForwards).getMax(),
                        over.apply(Statistics::refusedThird).getSum(),
                        over.apply(Statistics::adjustments).getSum());
    }

    public Store store(long client) {
        return stores.get((int) (client % stores.size()));
    }

    @Override
    public void commit(long client, Visit visit) {
        transact(client, tx -> visit.attempt(tx.getAll(visit.reads())).forEach(tx::put));
    }

    @Override
    public Map<Key, byte[]> readAll(long client, Collection<Key> keys) {
        try (Snapshot snapshot = store(client).snapshot()) {
            return snapshot.getAll(keys);
        }
    }

    @Override
    public Map<Key, byte[]> listLinks(long client, Key page) {
        try (Snapshot snapshot = store(client).snapshot()) {
            return snapshot.list(page.row(), LINK).collect(Collectors.toMap(Entry::key, Entry::value));
        }
    }

    @Override
    public void writeAll(long client, Map<Key, byte[]> rows) {
        transact(client, tx -> rows.forEach(tx::put));
    }

    /** Returns how many times the body was rerun. */
    int transact(long client, Consumer<Transaction> body) {
        Store store = store(client);
        var attempts = new AtomicInteger();
        try {
            return begins
                    ? beginUntilCommitted(store, body)
                    : store.transact(isolation, tx -> {
                        int reruns = attempts.getAndIncrement();
                        body.accept(tx);
                        return reruns;
                    });
        } catch (CommitUnknownException e) {
            throw new UnknownOutcome(e, () -> store.outcome(e.handle()).committed());
        }
    }

    private int beginUntilCommitted(Store store, Consumer<Transaction> body) {
        for (int reruns = 0; ; reruns++) {
            try (Transaction tx = store.begin(isolation)) {
                body.accept(tx);
                tx.commit();
                return reruns;
            } catch (ConflictException e) {
                if (reruns == MOST_RERUNS) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void close() {
        stores.forEach(Store::close);
    }
}
