package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.client.recipes.QueueColumn;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.Timestamps;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of a {@code DueQueue}, whose own calls block, on its own columns. A ledger is written in the same transactions,
 * so every snapshot shows whether an item is lost or doubled.
 */
public final class Queueing {
    private static final List<String> ROWS = List.of("frontier0/", "frontier1/");
    private static final String LEDGER = "ledger/";
    private static final String OPEN = "open ";

    private record Item(String row, QueueColumn column) {
        static Item of(String key) {
            int column = key.indexOf('/') + 1;
            return new Item(key.substring(0, column), QueueColumn.parse(key.substring(column)));
        }

        String key() {
            return row + column.text();
        }
    }

    private final Dice dice;
    /** By id: the claims that workers have been told of, and have not begun to end. */
    private final Map<String, QueueColumn> held = new HashMap<>();

    private int values;
    private boolean lossy;

    public Queueing(Dice dice) {
        this.dice = dice;
    }

    void expectLosses() {
        lossy = true;
    }

    public CompletableFuture<?> job(Worker worker) {
        if (dice.chance(0.3)) {
            return worker.transact((client, txn) -> add(txn), true);
        } else if (dice.chance(0.2)) {
            return worker.transact((client, txn) -> audit(txn), false);
        }
        List<Item> claimed = new ArrayList<>();
        return worker.transact((client, txn) -> claim(client, txn, claimed), true)
                .thenCompose(commit -> {
                    claimed.forEach(item -> held.put(item.column.id(), item.column));
                    worker.client.world.count("queue claims", claimed.size());
                    // A worker may die, or outlast its lease.
                    return claimed.isEmpty() || dice.chance(0.2)
                            ? CompletableFuture.completedFuture(commit)
                            : worker.client
                                    .sleep(dice.scaled(MILLI, 500 * MILLI))
                                    .thenCompose(woken -> worker.transact((client, txn) -> end(txn, claimed), true));
                });
    }

    /** For a worker that dies in its commit. */
    CompletableFuture<?> claimAndAdd(Client client, Recorded txn) {
        return claim(client, txn, new ArrayList<>()).thenCompose(claimed -> add(txn));
    }

    private CompletableFuture<Void> add(Recorded txn) {
        return txn.start().thenAccept(start -> {
            for (int i = dice.between(1, 3); i > 0; i--) {
                QueueColumn column = new QueueColumn("item" + ++values, dueAround(start), 0, 0);
                txn.write(new Item(dice.pick(ROWS), column).key(), "v" + ++values)
                        .write(LEDGER + column.id(), OPEN + ++values);
            }
        });
    }

    private long dueAround(long timestamp) {
        return Math.max(0, Timestamps.millis(timestamp) + dice.between(-2000, 500));
    }

    private CompletableFuture<Void> claim(Client client, Recorded txn, List<Item> claimed) {
        claimed.clear();
        return txn.start()
                .thenCompose(start -> claimable(txn, dice.pick(ROWS), start, dice.between(1, 3))
                        .thenAccept(found -> {
                            long now = Timestamps.millis(start);
                            for (Item item : found) {
                                QueueColumn holder = held.get(item.column.id());
                                Violation.unless(
                                        !item.column.equals(holder) || item.column.leaseEnd() <= now,
                                        () -> item + " was claimed at " + now + ", while another held it");
                                client.world.count("queue leases ended", item.column.leaseEnd() == 0 ? 0 : 1);
                                claimed.add(
                                        new Item(item.row, item.column.claimedUntil(now + dice.oneOf(1, 100, 3000))));
                                txn.write(item.key(), null)
                                        .write(claimed.getLast().key(), "v" + ++values);
                            }
                        }));
    }

    private static CompletableFuture<List<Item>> claimable(Recorded txn, String row, long start, int limit) {
        RowSpan span = QueueColumn.claimableAt(Timestamps.millis(start))
                .in(Keys.row(Recorded.encode(row)))
                .orElseThrow();
        return txn.page(span, false, limit).thenApply(Queueing::items);
    }

    private static List<Item> items(List<Map.Entry<String, String>> entries) {
        return entries.stream().map(entry -> Item.of(entry.getKey())).toList();
    }

    private CompletableFuture<Void> end(Recorded txn, List<Item> claimed) {
        return txn.get(claimed.stream().map(Item::key).toList()).thenAcceptBoth(txn.start(), (stillHeld, start) -> {
            for (String key : stillHeld.keySet()) {
                Item item = Item.of(key);
                held.remove(item.column.id(), item.column);
                txn.write(key, null);
                if (dice.chance(0.3)) {
                    txn.write(new Item(item.row, item.column.waitingUntil(dueAround(start))).key(), "v" + ++values);
                } else {
                    txn.write(LEDGER + item.column.id(), "finished " + ++values);
                }
            }
        });
    }

    /** Each unfinished item is there once, and can be claimed exactly if it is due or its lease has ended. */
    public CompletableFuture<Void> audit(Recorded txn) {
        List<String> ids = new ArrayList<>();
        CompletableFuture<Void> rows = CompletableFuture.completedFuture(null);
        for (String row : ROWS) {
            rows = rows.thenCompose(done -> txn.list(row, 100)).thenAcceptBoth(txn.start(), (entries, start) -> {
                long now = Timestamps.millis(start);
                RowSpan span = QueueColumn.claimableAt(now)
                        .in(Keys.row(Recorded.encode(row)))
                        .orElseThrow();
                for (Item item : items(entries)) {
                    ids.add(item.column.id());
                    boolean isFree = (item.column.leaseEnd() == 0 ? item.column.due() : item.column.leaseEnd()) <= now;
                    Violation.unless(
                            span.contains(Recorded.encode(item.key())) == isFree,
                            () -> "claims at " + now + " are wrong about " + item);
                }
            });
        }
        return rows.thenCompose(done -> txn.list(LEDGER, 100)).thenAccept(ledger -> {
            List<String> open = ledger.stream()
                    .filter(entry -> entry.getValue().startsWith(OPEN))
                    .map(entry -> entry.getKey().substring(LEDGER.length()))
                    .toList();
            Violation.unless(
                    lossy || ids.stream().sorted().toList().equals(open),
                    () -> "the queue has " + ids + ", not " + open);
        });
    }
}
