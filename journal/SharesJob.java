import io.lhstore.client.*;

/** Writes scores back from 64 threads, 1,000 keys at a time. Arguments: seconds, priority. */
void main(String[] args) throws Exception {
    long end = System.nanoTime() + Long.parseLong(args[0]) * 1_000_000_000;
    LongAdder keys = new LongAdder(), failed = new LongAdder();
    try (Store store = Store.builder().addresses(System.getenv("LHSTORE_CLUSTER")).name("scores").priority(Priority.valueOf(args[1])).connect();
            var threads = Executors.newCachedThreadPool()) {
        IntStream.range(0, 64).forEach(thread -> threads.execute(() -> {
            for (int round = 0; System.nanoTime() < end; round++) {
                int first = (thread * 8 + round % 8) * 1000;
                List<Key> some = IntStream.range(first, first + 1000).mapToObj(i -> Key.of("rank/" + i)).toList();
                try {
                    store.transact(tx -> {
                        tx.getAll(some);
                        some.forEach(key -> tx.put(key, new byte[16]));
                        return null;
                    });
                    keys.add(System.nanoTime() < end ? 1000 : 0);
                } catch (StoreException e) {
                    failed.increment();
                }
            }
        }));
    }
    System.out.printf("  job: %,d keys a second, %d failed%n", keys.sum() / Long.parseLong(args[0]), failed.sum());
}
