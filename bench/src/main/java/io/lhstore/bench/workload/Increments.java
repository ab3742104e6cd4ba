package io.lhstore.bench.workload;

import io.lhstore.client.recipes.Counter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Every transaction adds one to the same {@link Counter}. Now and then one also reads it. */
public final class Increments implements Workload {
    private static final int READ_ONE_IN = 2000;

    private final Clients clients;
    private final List<Counter> counters;
    private final LongAdder acknowledged = new LongAdder();
    private final Checks checks = new Checks();

    public Increments(Clients clients) {
        this.clients = clients;
        counters = clients.stores().stream()
                .map(store -> new Counter(store, "bench/counter"))
                .toList();
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {
        acknowledged.add(counters.getFirst().get());
    }

    @Override
    public int run(long sequence, SplittableRandom random) {
        Counter counter = counters.get((int) (sequence % counters.size()));
        int retries = checks.track(
                () -> clients.transact(sequence, tx -> counter.add(tx, 1)),
                committed -> acknowledged.add(committed ? 1 : 0));
        if (random.nextInt(READ_ONE_IN) == 0) {
            check(counter, false);
        }
        return retries;
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        checks.settle();
        check(counters.getFirst(), alone);
        return checks.verdict();
    }

    private void check(Counter counter, boolean exact) {
        long floor = acknowledged.sum();
        long value = counter.get();
        checks.expect(
                exact ? value == floor : value >= floor,
                () -> "the counter is at %d after %d acknowledged increments".formatted(value, floor));
    }
}
