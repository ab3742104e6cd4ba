package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Transfers between accounts, while one operation in fifty totals all accounts at one snapshot. */
public final class Bank implements Workload {
    private static final long OPENING_BALANCE = 1000;
    private static final int LARGEST_TRANSFER = 100;
    private static final int TOTAL_ONE_IN = 50;
    private static final int MAX_ACCOUNTS = 100_000;

    private final Clients clients;
    private final List<Key> accounts;
    private final AtomicLongArray expected;
    private final Checks checks = new Checks();

    public Bank(Clients clients, int accountCount) {
        if (accountCount < 2 || accountCount > MAX_ACCOUNTS) {
            throw new IllegalArgumentException("a bank has 2 to %,d accounts".formatted(MAX_ACCOUNTS));
        }
        this.clients = clients;
        accounts = IntStream.range(0, accountCount)
                .mapToObj(account -> Key.of("bank-" + accountCount + "/" + account, "balance"))
                .toList();
        expected = new AtomicLongArray(accountCount);
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {
        clients.transact(0, tx -> {
            if (tx.get(accounts.getFirst()).isEmpty()) {
                accounts.forEach(account -> tx.put(account, Values.number(OPENING_BALANCE)));
            }
        });
        Map<Key, byte[]> balances = checkTotal(0);
        for (int account = 0; account < accounts.size(); account++) {
            expected.set(account, Values.version(balances.get(accounts.get(account))));
        }
    }

    @Override
    public int run(long sequence, SplittableRandom random) {
        if (random.nextInt(TOTAL_ONE_IN) == 0) {
            checkTotal(sequence);
            return 0;
        }
        int from = random.nextInt(accounts.size());
        int to = (from + random.nextInt(1, accounts.size())) % accounts.size();
        long amount = 1 + random.nextLong(LARGEST_TRANSFER);
        return checks.track(() -> transfer(sequence, accounts.get(from), accounts.get(to), amount), committed -> {
            if (committed) {
                expected.addAndGet(from, -amount);
                expected.addAndGet(to, amount);
            }
        });
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        checks.settle();
        Map<Key, byte[]> balances = checkTotal(0);
        for (int account = 0; alone && account < accounts.size(); account++) {
            Key key = accounts.get(account);
            long balance = Values.version(balances.get(key));
            long due = expected.get(account);
            checks.expect(balance == due, () -> "%s has %d, but its transfers come to %d".formatted(key, balance, due));
        }
        return checks.verdict();
    }

    /** Overdrafts are allowed, so that what a transfer does is known without its answer. */
    private int transfer(long client, Key from, Key to, long amount) {
        return clients.transact(client, tx -> {
            Map<Key, byte[]> balances = tx.getAll(List.of(from, to));
            checks.expect(balances.size() == 2, () -> from + " or " + to + " is missing");
            tx.put(from, Values.number(Values.version(balances.get(from)) - amount));
            tx.put(to, Values.number(Values.version(balances.get(to)) + amount));
        });
    }

    private Map<Key, byte[]> checkTotal(long client) {
        Map<Key, byte[]> balances = clients.readAll(client, accounts);
        long total = balances.values().stream().mapToLong(Values::version).sum();
        checks.expect(
                balances.size() == accounts.size() && total == OPENING_BALANCE * accounts.size(),
                () -> "a snapshot shows %d accounts that total %d".formatted(balances.size(), total));
        return balances;
    }
}
