package io.lhstore.bench.workload;

import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Every transaction reads the same rules and writes a page of its own. Now and then one changes the rules too. */
public final class Robots implements Workload {
    private static final int CHANGE_ONE_IN = 10_000;
    private static final int PAGES = 1_000_000;

    private final Clients clients;
    private final Key rules = Key.of("bench/robots.txt");
    private final Checks checks = new Checks();
    /** By the rules' version: its commit, and the latest moment at which a transaction relied on it. */
    private final Map<Long, Long> writtenAt = new ConcurrentHashMap<>();

    private final Map<Long, Long> reliedOnAt = new ConcurrentHashMap<>();

    public Robots(Clients clients) {
        this.clients = clients;
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {}

    @Override
    public int run(long sequence, SplittableRandom random) {
        record Attempt(Transaction tx, long start, long version) {}
        boolean changes = random.nextInt(CHANGE_ONE_IN) == 0;
        Key page = Key.of("bench/allowed/" + random.nextInt(PAGES));
        byte[] body = Values.fresh(page, Dataset.SMALL_BYTES, random);
        List<Attempt> attempts = new ArrayList<>();
        int reruns = clients.transact(sequence, tx -> {
            long version = Values.version(tx.get(rules).orElse(null));
            attempts.add(new Attempt(tx, tx.timestamp(), version));
            tx.put(page, body);
            if (changes) {
                tx.put(rules, Values.number(version + 1));
            }
        });
        Attempt last = attempts.getLast();
        long commit = last.tx.commitTimestamp();
        reliedOnAt.merge(last.version, clients.isolation() == Isolation.SERIALIZABLE ? commit : last.start, Math::max);
        if (changes) {
            checks.expect(
                    writtenAt.put(last.version + 1, commit) == null, () -> "two changes of the rules made one version");
        }
        return reruns;
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        reliedOnAt.forEach((version, moment) -> checks.expect(
                moment <= writtenAt.getOrDefault(version + 1, Long.MAX_VALUE),
                () -> "version %d of the rules was relied on at %d, after it had been replaced"
                        .formatted(version, moment)));
        return checks.verdict();
    }
}
