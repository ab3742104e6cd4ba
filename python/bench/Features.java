import module java.base;
import io.lhstore.client.Columns;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.Index;

/** What features.py does, on its data: java -cp 'build/current/*' python/bench/Features.java ADDRESSES */
final class Features {
    private static final int KEYS = 100_000;
    private static final byte[] VALUE = new byte[100];
    private static final String OWN = UUID.randomUUID().toString().substring(0, 8);
    private static final Duration LONG = Duration.ofMinutes(2);
    private static Store store;

    public static void main(String[] args) {
        store = Store.connect(args[0]);
        reads();
        queue();
        observers();
        store.close();
    }

    private static void reads() {
        Index index = new Index(store, "terms");
        byte[] wide = "wide".getBytes(StandardCharsets.UTF_8);
        count("list 10", 300, 10, tx -> tx.list(wide, Columns.all().to("05").backwards().limit(10)));
        count("list 100,000", 2, KEYS, tx -> tx.list(wide, Columns.all().from("0")));
        for (int parts : List.of(4, 500)) {
            count("scan 100,000 in " + parts + " parts", parts == 4 ? 2 : 1, KEYS, tx -> IntStream.rangeClosed(1, parts)
                    .boxed()
                    .flatMap(i -> tx.scan(Scan.all().rowPrefix("row").part(i, parts))));
        }
        count("index 10", 200, 10, tx -> index.list(tx, Columns.all().from("05").limit(10)));
        count("index 1,000", 20, 1000, tx -> index.list(tx, Columns.all().from("05").limit(1000)));
        count("index 100,000", 2, KEYS, tx -> index.list(tx, Columns.all()));
        for (int reads : List.of(2, 10_000)) {
            LongSupplier call = () -> store.transact(Isolation.SERIALIZABLE, tx -> {
                tx.put(Key.of(OWN), VALUE);
                return tx.getAll(keys("row", reads).toList()).size();
            });
            measure("serializable %,d".formatted(reads), reads == 2 ? 200 : 2, reads, call, () -> {});
        }
    }

    private static void queue() {
        DueQueue frontier = new DueQueue(store, OWN);
        for (int items : List.of(1, 1000)) {
            int calls = items == 1 ? 100 : 10;
            LongSupplier call = () -> {
                var claims = frontier.claim(items, LONG);
                write(tx -> frontier.finish(tx, claims));
                return claims.size();
            };
            measure("queue %,d".formatted(items), calls, items, call, () -> write(tx -> IntStream.range(0, calls * items)
                    .forEach(i -> frontier.add(tx, VALUE, Instant.ofEpochSecond(i)))));
        }
    }

    private static void observers() {
        var observers = store.observers();
        Semaphore called = new Semaphore(0);
        Iterator<Key> unused = keys("row", KEYS).iterator();
        observers.define(OWN);
        try (var _ = observers.run(OWN, 16, (_, _) -> called.release())) {
            LongSupplier notifyOne = () -> {
                write(tx -> tx.trigger(OWN, unused.next()));
                called.acquireUninterruptibly();
                return 1;
            };
            measure("observer 1", 100, 1, notifyOne, () -> {});
        }
        BiConsumer<Transaction, Key> copy = (tx, key) ->
                tx.put(Key.of(OWN + new String(key.row(), StandardCharsets.UTF_8)), tx.get(key).orElseThrow());
        LongSupplier drain = () -> {
            try (var _ = observers.run(OWN, 64, copy)) {
                observers.awaitIdle(LONG);
            }
            return 5000;
        };
        measure("observer 5,000", 1, 5000, drain, () -> write(tx -> keys("row", 5000).forEach(key -> tx.trigger(OWN, key))));
        Combiner combiner = new Combiner(store, OWN);
        try (var _ = combiner.run(16, (_, changes) -> called.release(changes.size()))) {
            for (int keys : List.of(1, 20_000)) {
                LongSupplier combine = () -> {
                    write(tx -> combiner.add(tx, keys(OWN + "sum", keys).collect(Collectors.toMap(key -> key, _ -> 1L))));
                    called.acquireUninterruptibly(keys);
                    observers.awaitIdle(LONG);
                    return keys;
                };
                measure("combiner %,d".formatted(keys), keys == 1 ? 20 : 1, keys, combine, () -> {});
            }
        }
        observers.drop(OWN);
    }

    private static Stream<Key> keys(String stem, int count) {
        return IntStream.range(0, count).mapToObj(i -> Key.of(stem + i));
    }

    private static void write(Consumer<Transaction> writes) {
        store.transact(tx -> {
            writes.accept(tx);
            return null;
        });
    }

    private static void count(String name, int calls, int units, Function<Transaction, Stream<?>> listing) {
        measure(name, calls, units, () -> store.transact(tx -> listing.apply(tx).count()), () -> {});
    }

    private static void measure(String name, int calls, int units, LongSupplier call, Runnable prepare) {
        long began = 0;
        long used = 0;
        for (int round = 0; round < 2; round++) {
            prepare.run();
            used = cpuNanos();
            began = System.nanoTime();
            if (LongStream.generate(call).limit(calls).anyMatch(done -> done != units)) {
                throw new AssertionError(name);
            }
        }
        double each = 1e-3 / calls / units;
        System.out.printf("%s: %.1f %.1f%n", name, (System.nanoTime() - began) * each, (cpuNanos() - used) * each);
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
