package io.lhstore.bench.workload;

import io.lhstore.bench.load.Parallel;
import io.lhstore.client.Key;
import io.lhstore.client.Transaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Transactions of no one shape. Each reads 5 to 50 rows in one to three calls, and writes some of them. Values have from 32
 * bytes to 64 KiB. Popular rows make some conflict. Rows start absent, so the warm-up writes the data.
 */
public final class Mixed implements Workload {
    private static final int FEWEST_KEYS = 5;
    private static final int MOST_KEYS = 50;
    private static final int MOST_READS = 3;
    private static final double SKEW = 0.5;
    private static final int LEAST_ROWS = 1000;
    private static final int AUDIT_BATCH = 200;
    private static final int AUDIT_CONCURRENCY = 32;

    private final Clients clients;
    private final int rows;
    private final Zipf popularity;
    private final Checks checks = new Checks();
    private final Ledger ledger = new Ledger();

    public Mixed(Clients clients, int rows) {
        if (rows < LEAST_ROWS) {
            throw new IllegalArgumentException("there must be at least %,d rows".formatted(LEAST_ROWS));
        }
        this.clients = clients;
        this.rows = rows;
        popularity = new Zipf(rows, SKEW);
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {}

    @Override
    public int run(long sequence, SplittableRandom random) {
        long[] ids = LongStream.generate(() -> popularity.draw(random))
                .distinct()
                .limit(between(FEWEST_KEYS, MOST_KEYS, random))
                .toArray();
        List<Key> keys = Arrays.stream(ids).mapToObj(this::key).toList();
        int reads = 1 + random.nextInt(MOST_READS);
        long[] versions = new long[1 + random.nextInt(ids.length)];
        Consumer<Transaction> body = tx -> {
            Map<Key, byte[]> found = read(tx, keys, reads);
            for (int i = 0; i < versions.length; i++) {
                Key key = keys.get(i);
                versions[i] = Values.version(found.get(key));
                tx.put(key, Values.withVersion(Values.fresh(key, drawSize(random), random), versions[i] + 1));
            }
        };
        return checks.track(() -> clients.transact(sequence, body), committed -> {
            for (int i = 0; committed && i < versions.length; i++) {
                ledger.record(ids[i], versions[i]);
            }
        });
    }

    private Map<Key, byte[]> read(Transaction tx, List<Key> keys, int calls) {
        Map<Key, byte[]> found = HashMap.newHashMap(keys.size());
        for (int call = 0; call < calls; call++) {
            found.putAll(tx.getAll(keys.subList(keys.size() * call / calls, keys.size() * (call + 1) / calls)));
        }
        found.forEach((key, value) -> checks.expect(Values.intact(key, value), () -> key + " is damaged"));
        return found;
    }

    /** Most are small, one in ten is a page, and one in 200 is large. */
    private static int drawSize(SplittableRandom random) {
        int kind = random.nextInt(200);
        return kind == 0
                ? between(8 << 10, 64 << 10, random)
                : kind <= 20 ? between(1 << 10, 8 << 10, random) : between(32, 512, random);
    }

    /** Each doubling is as likely as the next. */
    private static int between(int least, int most, SplittableRandom random) {
        return (int) Math.round(least * Math.pow((double) most / least, random.nextDouble()));
    }

    private Key key(long id) {
        return Key.of("mixed-" + rows + "/" + id, "value");
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        checks.settle();
        long[] heads = ledger.checkChains(alone, this::key, checks);
        Parallel.forEach(Math.ceilDiv(heads.length, AUDIT_BATCH), AUDIT_CONCURRENCY, batch -> {
            List<Ledger.Head> some = Arrays.stream(
                            heads, batch * AUDIT_BATCH, Math.min(heads.length, (batch + 1) * AUDIT_BATCH))
                    .mapToObj(Ledger::head)
                    .toList();
            Map<Key, byte[]> stored =
                    clients.readAll(0, some.stream().map(head -> key(head.id())).toList());
            for (Ledger.Head head : some) {
                var _ = head.checkAgainst(key(head.id()), stored, alone, checks);
            }
        });
        return checks.verdict();
    }
}
