package io.lhstore.client.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.Keys;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Work that falls due, such as a crawl frontier, for any number of workers. An item stays until a transaction that finishes
 * it commits. One claim holds it at a time, and it can be claimed again once that one's lease has ended. Times are those of
 * the cluster's clock. Thread-safe.
 *
 * <p>Items are spread over rows, and a claim takes the earliest of one. So a typical item is out of due order by about the
 * number of rows or of workers, times the items in a claim. Finished items cost later claims nothing.
 *
 * <pre>{@code
 * for (DueQueue.Claim claim : frontier.claim(10, Duration.ofMinutes(1))) {
 *     byte[] page = fetch(claim.item());
 *     store.transact(tx -> {
 *         frontier.finish(tx, claim);
 *         tx.put(Key.of(claim.item()), page);
 *         return null;
 *     });
 * }
 * }</pre>
 */
public final class DueQueue {
    /** A claim moves its items, and so many of this size fit a transaction. */
    private static final int ITEM_BYTES = 32 << 10;

    private static final int MOST_CLAIMED = 1000;
    private static final AtomicLong ADDITIONS = new AtomicLong();

    /** An item, and the right to finish it or put it back. */
    public static final class Claim {
        private final byte[] row;
        private final QueueColumn column;
        private final byte[] item;

        private Claim(byte[] row, QueueColumn column, byte[] item) {
            this.row = row;
            this.column = column;
            this.item = item;
        }

        public byte[] item() {
            return item.clone();
        }

        public Instant due() {
            return Instant.ofEpochMilli(column.due());
        }

        /** How often the item has been claimed since it was added, this time included. */
        public long claims() {
            return column.claims();
        }

        /** From then on another may claim the item. Until one does, this claim still holds. */
        public Instant leaseEnd() {
            return Instant.ofEpochMilli(column.leaseEnd());
        }

        private Key key() {
            return keyOf(row, column);
        }
    }

    private final Store store;
    private final RowCount count;
    private final List<byte[]> rows;
    private final ClaimSpread spread;

    /**
     * Opens the queue, and creates it with 16 rows if it is new. Its rows begin with the name and {@code #queue}.
     *
     * @throws IllegalArgumentException if it has items, but its number of rows is gone
     */
    public DueQueue(Store store, String name) {
        this(store, name, OptionalInt.empty());
    }

    /** The same with 1 to 1,024 rows, which an existing queue must have. A row never splits, and an idle claim reads all. */
    public DueQueue(Store store, String name, int rows) {
        this(store, name, OptionalInt.of(rows));
    }

    private DueQueue(Store store, String name, OptionalInt wanted) {
        this.store = store;
        Spread stored = Spread.ofQueue(name);
        count = RowCount.agree(store, stored, wanted);
        rows = IntStream.range(0, count.rows)
                .mapToObj(i -> Keys.utf8(stored.stem() + i))
                .toList();
        spread = new ClaimSpread(rows.size());
    }

    /** Adds in a transaction of its own. */
    public void add(byte[] item, Instant due) {
        store.transact(tx -> {
            add(tx, item, due);
            return item;
        });
    }

    /** Adds up to 32 KiB, if and when the transaction commits. Equal items stay apart. The due time may be past. */
    public void add(Transaction transaction, byte[] item, Instant due) {
        LimitExceededException.check("an item", item.length, ITEM_BYTES, "bytes");
        // No two transactions share a start, and no two additions in one transaction share a number.
        long start = transaction.timestamp();
        long number = ADDITIONS.incrementAndGet();
        byte[] row = rows.get(Math.floorMod(new SplittableRandom(start).nextInt() + number, rows.size()));
        String id = Long.toHexString(start) + "." + Long.toHexString(number);
        count.write(transaction, () -> transaction.put(keyOf(row, new QueueColumn(id, millis(due), 0, 0)), item));
    }

    /**
     * Claims from 1 to 1,000 items in a transaction of its own. It does not wait for any to fall due, and gives fewer only
     * if there are no more. If it throws, what it may have claimed returns after the lease.
     */
    public List<Claim> claim(int most, Duration lease) {
        if (most < 1 || most > MOST_CLAIMED) {
            throw new IllegalArgumentException("a claim is for 1 to " + MOST_CLAIMED + " items");
        }
        long leaseMillis = millis(lease);
        return Leases.fresh(leaseMillis, List.of(), held -> take(held, most, leaseMillis));
    }

    /** Renews those that still hold, and adds new claims up to that number. */
    private List<Claim> take(List<Claim> held, int most, long leaseMillis) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return store.transact(tx -> {
            long now = now();
            count.confirm(tx);
            Map<Key, byte[]> kept = tx.getAll(held.stream().map(Claim::key).toList());
            List<Claim> claims = new ArrayList<>();
            for (Claim claim : held) {
                if (kept.containsKey(claim.key())) {
                    tx.delete(claim.key());
                    claims.add(putUntil(tx, claim, leaseEnd(now, leaseMillis)));
                }
            }
            int needed = most - claims.size();
            List<Entry> found =
                    needed == 0 ? List.of() : claimable(tx, now, needed, spread.window(needed, hasRun.getAndSet(true)));
            for (Entry entry : ClaimSpread.share(found, needed)) {
                QueueColumn column = QueueColumn.parse(columnOf(entry)).claimedUntil(leaseEnd(now, leaseMillis));
                Claim claim = new Claim(entry.key().row(), column, entry.value());
                count.write(tx, () -> {
                    tx.delete(entry.key());
                    tx.put(claim.key(), claim.item);
                });
                claims.add(claim);
            }
            return claims;
        });
    }

    /** The first of one row, or of all if that has too few. */
    private List<Entry> claimable(Transaction tx, long now, int needed, int window) {
        Columns range = QueueColumn.claimableAt(now).limit(window);
        int first = spread.nextRow();
        List<Entry> found = tx.list(rows.get(first), range).toList();
        if (found.size() >= needed) {
            spread.saw(first, QueueColumn.parse(columnOf(found.get(needed - 1))).due());
            return found;
        }
        return MergedRows.of(
                        rows.size(), range, (i, share) -> i == first ? found.stream() : tx.list(rows.get(i), share))
                .toList();
    }

    /**
     * Removes the item if and when the transaction commits.
     *
     * @throws LeaseLostException if the claim no longer holds. Let that end the transaction: the work is another's now.
     */
    public void finish(Transaction transaction, Claim claim) {
        finish(transaction, List.of(claim));
    }

    /** The same for several claims, in one round trip. If it throws, it has finished none. */
    public void finish(Transaction transaction, Collection<Claim> claims) {
        List<Key> keys = claims.stream().map(Claim::key).toList();
        Map<Key, byte[]> held = transaction.getAll(keys);
        for (Key key : keys) {
            if (!held.containsKey(key) && !isNewer(key, transaction)) {
                throw new LeaseLostException(key);
            }
        }
        transaction.allOrNone(() -> keys.forEach(transaction::delete));
    }

    /** Whether the claim holds, and was made or extended after the transaction's start. Its commit then conflicts. */
    private boolean isNewer(Key claim, Transaction transaction) {
        try (Snapshot then = store.snapshotAt(transaction.timestamp());
                Snapshot now = store.snapshot()) {
            return then.get(claim).isEmpty() && now.get(claim).isPresent();
        }
    }

    /** As {@link #finish(Transaction, Claim)}, but the item falls due again. */
    public void putBack(Transaction transaction, Claim claim, Instant due) {
        count.write(transaction, () -> {
            finish(transaction, claim);
            transaction.put(keyOf(claim.row, claim.column.waitingUntil(millis(due))), claim.item);
        });
    }

    /**
     * Gives the claim a new lease from now, in a transaction of its own. The result takes its place.
     *
     * @throws LeaseLostException if the claim no longer holds
     */
    public Claim extend(Claim claim, Duration lease) {
        long leaseMillis = millis(lease);
        return Leases.fresh(
                leaseMillis,
                claim,
                held -> store.transact(tx -> {
                    finish(tx, held);
                    return putUntil(tx, held, leaseEnd(now(), leaseMillis));
                }));
    }

    private Claim putUntil(Transaction tx, Claim claim, long leaseEnd) {
        QueueColumn old = claim.column;
        Claim longer = new Claim(claim.row, new QueueColumn(old.id(), old.due(), old.claims(), leaseEnd), claim.item);
        count.write(tx, () -> tx.put(longer.key(), claim.item));
        return longer;
    }

    /** Whether every item has been finished. */
    public boolean isEmpty(Snapshot snapshot) {
        count.confirm(snapshot);
        return MergedRows.of(rows.size(), Columns.all().limit(1), (i, share) -> snapshot.list(rows.get(i), share))
                .findAny()
                .isEmpty();
    }

    private static Key keyOf(byte[] row, QueueColumn column) {
        return Key.of(row, Keys.utf8(column.text()));
    }

    private static String columnOf(Entry entry) {
        return new String(entry.key().column(), UTF_8);
    }

    private long now() {
        return store.admin().times().now().toEpochMilli();
    }

    private static long leaseEnd(long now, long leaseMillis) {
        return Math.min(now + leaseMillis, QueueColumn.LAST_MILLI);
    }

    private static long millis(Duration lease) {
        long millis = TimeUnit.MILLISECONDS.convert(lease);
        if (millis < 1) {
            throw new IllegalArgumentException("a lease must be at least a millisecond");
        }
        return Math.min(millis, QueueColumn.LAST_MILLI);
    }

    private static long millis(Instant time) {
        long millis = TimeUnit.MILLISECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
        return Math.max(0, Math.min(millis, QueueColumn.LAST_MILLI));
    }
}
