package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.RowSpan;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What transactions do between their start and their commit. No value is ever written twice. */
public final class Programs {
    /** Reads, and buffers writes. It is run again after a conflict. */
    public interface Program {
        CompletableFuture<?> run(Client client, Recorded txn);
    }

    private static final List<String> COLUMNS = List.of("", "a", "ab", "b");
    private static final List<String> HOT = List.of("hot0/", "hot1/", "hot1/a");

    private final Dice dice;
    private final int rows;
    private final List<String> accounts;
    private final List<Program> writers = new ArrayList<>();
    private final List<Program> readers = new ArrayList<>();
    private final double serializableShare;
    private int values;
    private boolean lossy;

    Programs(Dice dice, int rows) {
        this.dice = dice;
        this.rows = rows;
        this.serializableShare = dice.oneOf(0, 20, 50, 100) / 100.0;
        this.accounts = IntStream.range(0, dice.between(2, 8))
                .mapToObj(i -> "account" + i + "/")
                .toList();
        List<Program> writing = List.of(
                (client, txn) -> update(txn, keys(4)),
                (client, txn) -> update(txn, List.of(dice.pick(HOT), dice.pick(HOT))),
                (client, txn) -> transfer(txn),
                (client, txn) -> blind(txn, 0),
                (client, txn) -> blind(txn, 0.5),
                (client, txn) -> crawl(txn),
                (client, txn) -> elect(txn),
                (client, txn) -> skew(txn),
                this::dawdle);
        List<Program> reading = List.of(
                (client, txn) -> txn.get(dice.nextBoolean() ? keys(6) : HOT),
                (client, txn) -> txn.get(accounts).thenAccept(this::checkBalance),
                (client, txn) -> txn.list(key(), pageSize()),
                this::span,
                (client, txn) -> dice.chance(0.2) ? txn.scan(10 * pageSize()) : txn.get(keys(2)));
        writing.forEach(program -> weigh(writers, program));
        reading.forEach(program -> weigh(readers, program));
        writers.add(writing.getFirst());
        readers.add(reading.getFirst());
    }

    private void weigh(List<Program> mix, Program program) {
        for (int weight = dice.oneOf(0, 1, 2, 6); weight > 0; weight--) {
            mix.add(program);
        }
    }

    /** A recovery may lose one half of a transfer. */
    void expectLosses() {
        lossy = true;
    }

    Program writer() {
        Program program = dice.pick(writers);
        boolean serializable = dice.chance(serializableShare);
        return (client, txn) -> program.run(client, serializable ? txn.serializable() : txn);
    }

    Program reader() {
        return dice.pick(readers);
    }

    /** Reads everything, to show that nothing was lost, and writes widely, to show that buckets still can. */
    CompletableFuture<?> audit(Recorded txn) {
        return txn.scan(1000)
                .thenCompose(all -> txn.get(accounts))
                .thenAccept(this::checkBalance)
                .thenRun(() -> Stream.concat(HOT.stream(), keys(80).stream())
                        .forEach(key -> txn.write(key, "audit " + ++values)));
    }

    private CompletableFuture<?> update(Recorded txn, List<String> keys) {
        return txn.get(keys).thenRun(() -> keys.forEach(key -> txn.write(key, value())));
    }

    private CompletableFuture<?> blind(Recorded txn, double deletions) {
        keys(dice.chance(0.03) ? 100 : 5).forEach(key -> txn.write(key, dice.chance(deletions) ? null : value()));
        return txn.start();
    }

    CompletableFuture<?> importOne(Recorded txn) {
        txn.write(dice.chance(0.3) ? dice.pick(HOT) : key(), dice.chance(0.2) ? null : value());
        return txn.start();
    }

    private CompletableFuture<?> crawl(Recorded txn) {
        String page = "row" + dice.nextInt(rows) + "/";
        return txn.list(page, pageSize()).thenRun(() -> {
            txn.write(page, value());
            keys(3).forEach(link -> txn.write(link, value()));
        });
    }

    /** Percolator's clustering: the first to find a row empty names itself. */
    private CompletableFuture<?> elect(Recorded txn) {
        String row = "copies" + dice.nextInt(2) + "/";
        return txn.list(row, pageSize()).thenAccept(elected -> {
            elected.forEach(entry -> txn.write(entry.getKey(), null));
            if (elected.isEmpty()) {
                txn.write(row + dice.nextInt(10), value());
            }
        });
    }

    private CompletableFuture<?> skew(Recorded txn) {
        return txn.get(HOT).thenRun(() -> txn.write(dice.pick(HOT), value()));
    }

    private CompletableFuture<?> span(Client client, Recorded txn) {
        ByteString from = Recorded.encode(key());
        RowSpan span = new RowSpan(from, RowSpan.endAt(from, ByteString.copyFromUtf8(dice.pick(COLUMNS))));
        return txn.serializable().page(span, dice.nextBoolean(), pageSize()).thenCompose(page -> txn.get(HOT));
    }

    /** Keeps its snapshot while others write, and perhaps while the safe point passes it. */
    private CompletableFuture<?> dawdle(Client client, Recorded txn) {
        return txn.get(keys(2))
                .thenCompose(read -> client.sleep(dice.chance(0.1) ? dice.scaled(100 * MILLI, 4 * SECOND) : MILLI))
                .thenCompose(woken -> update(txn, keys(2)));
    }

    private CompletableFuture<?> transfer(Recorded txn) {
        int first = dice.nextInt(accounts.size());
        String from = accounts.get(first);
        String to = accounts.get((first + dice.between(1, accounts.size() - 1)) % accounts.size());
        return txn.get(List.of(from, to)).thenAccept(balances -> {
            int amount = dice.between(1, 100);
            txn.write(from, (balance(balances.getOrDefault(from, "0 ")) - amount) + " " + value());
            txn.write(to, (balance(balances.getOrDefault(to, "0 ")) + amount) + " " + value());
        });
    }

    /** A check that owes nothing to the history checker. */
    private void checkBalance(Map<String, String> balances) {
        Violation.unless(
                lossy || balances.values().stream().mapToLong(Programs::balance).sum() == 0,
                () -> "the accounts don't add up to 0: " + balances);
    }

    private static long balance(String value) {
        return Long.parseLong(value.substring(0, value.indexOf(' ')));
    }

    private int pageSize() {
        return dice.oneOf(1, 2, 100);
    }

    private String key() {
        return "row" + dice.nextInt(rows) + "/" + dice.pick(COLUMNS);
    }

    private List<String> keys(int most) {
        return Stream.generate(this::key)
                .limit(dice.between(1, most))
                .distinct()
                .toList();
    }

    private String value() {
        return "v" + ++values + ".".repeat(dice.nextInt(Scenario.MEAN_ROW_BYTES));
    }
}
