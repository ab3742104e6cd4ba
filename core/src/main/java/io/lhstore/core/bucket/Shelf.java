package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.runtime.SharedRows;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ShelfOrder;
import io.lhstore.protocol.wire.ShelfState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The notifications that a bucket keeps as {@linkplain Shelved rows}: those that its memory has no room for, and those
 * that have ended, for as long as an earlier snapshot can be read. Memory has only their counts. A replica never reads
 * the rows: the leader does, and logs what it has found.
 */
public final class Shelf {
    /** As any value, with a first byte that says that it is not compressed. */
    static final ByteString PLAIN_VALUE = ByteString.copyFrom(new byte[1]);

    /** What a row's key has beyond its subject's, with a name of middling length. */
    private static final int KEY_BYTES = 64;

    /** One observer's rows. */
    private static final class Stock {
        long count;

        /** None is older. */
        long oldest = Long.MAX_VALUE;

        /** The same for those that came since the end of the last lap. */
        long oldestRecent = Long.MAX_VALUE;
    }

    private final SharedRows rows;
    private final ObserverHistory history;
    private final Map<String, Stock> stocks = new TreeMap<>();
    private long limit;
    private long serial;
    private boolean estimated;

    /** Shared by the deferred changes of many commits. */
    private List<String> lastObservers = List.of();

    Shelf(ShelfState state, SharedRows rows) {
        this.rows = rows;
        history = new ObserverHistory(state);
        limit = state.getLimit();
        serial = state.getSerial();
        estimated = state.getEstimated();
        for (ShelfState.Stock saved : state.getStocksList()) {
            Stock stock = stock(saved.getObserver());
            stock.count = saved.getCount();
            stock.oldest = saved.getOldest();
            stock.oldestRecent = saved.getOldestRecent();
        }
    }

    /** From the first limit in the bucket's log on, which needs feature level 4. */
    public boolean isInUse() {
        return limit != 0;
    }

    /** The memory that the bucket's notifications may take. */
    public long limit() {
        return limit;
    }

    /** Every later row has this or a higher one. */
    public long serial() {
        return serial;
    }

    public ObserverHistory history() {
        return history;
    }

    /** Whether the counts wait for the leader's survey, as after a split or a restore. */
    public boolean isEstimated() {
        return estimated;
    }

    /** Those that may have rows here. */
    public List<String> observers() {
        return List.copyOf(stocks.keySet());
    }

    public boolean has(String observer) {
        return stocks.containsKey(observer);
    }

    /** Whether every row is deleted. */
    public boolean isEmpty() {
        return stocks.isEmpty() && !history.hasLeftovers();
    }

    public long count(String observer) {
        Stock stock = stocks.get(observer);
        return stock == null ? 0 : stock.count;
    }

    /** No row of the observer is older. */
    public long oldest(String observer) {
        Stock stock = stocks.get(observer);
        return stock == null ? Long.MAX_VALUE : stock.oldest;
    }

    void setLimit(long bytes) {
        limit = bytes;
    }

    /** One change for each of these observers. A commit may have 64, so its rows are made only as they are written. */
    void put(ByteString key, List<String> observers, long commit) {
        observers.forEach(observer -> count(observer, commit));
        long own = serial++;
        List<String> names = observers.equals(lastObservers) ? lastObservers : List.copyOf(observers);
        lastObservers = names;
        rows.changeLater(
                names.size(),
                key.size() + KEY_BYTES,
                () -> names.stream()
                        .map(name -> written(new Shelved(Notices.notice(name, key), commit, commit, own)))
                        .toList());
    }

    void put(Notification notification) {
        count(notification.observer(), notification.since);
        rows.change(written(new Shelved(notification.notice(), notification.since, notification.last, serial++)));
    }

    void park(ByteString notice, long since, long last) {
        put(new Notification(Parked.notice(notice), since, last, last, 0));
    }

    /** All of a restore share their timestamp and serial, so one that comes twice is one row. */
    void restore(ByteString notice, long commit) {
        count(Notices.observer(notice), commit);
        estimated = true;
        rows.change(written(new Shelved(notice, commit, commit, serial)));
    }

    /** A restore begins or ends. A step that an older release may have applied must leave no trace. */
    void stepRestore() {
        if (isInUse()) {
            serial++;
        }
    }

    /** Leaves it in the snapshots up to {@code end}. */
    void remember(Notification notification, long end) {
        Shelved row = Shelved.history(notification.notice(), notification.since, serial++);
        rows.change(written(row));
        rows.change(deleted(row, end));
    }

    /** A commit that is applied after a drop may still belong to the snapshots before that. */
    void rememberLate(ByteString key, List<ShelfState.Change> drops, long commit) {
        long own = serial++;
        history.expectLeftovers();
        rows.changeLater(2 * drops.size(), key.size() + KEY_BYTES, () -> {
            List<RowChange> changes = new ArrayList<>();
            for (ShelfState.Change drop : drops) {
                ByteString notice = Notices.notice(drop.getDefinition().getName(), key);
                if (drop.getTimestamp() == ObserverHistory.UNSTAMPED) {
                    changes.add(written(new Shelved(notice, commit, commit, drop.getSerial() - 1)));
                } else {
                    changes.add(written(Shelved.history(notice, commit, own)));
                    changes.add(deleted(Shelved.history(notice, commit, own), drop.getTimestamp()));
                }
            }
            return changes;
        });
    }

    /** The caller keeps it in memory with its age, so no snapshot needs the row. False if its observer was dropped. */
    boolean take(Shelved row) {
        if (history.droppedAt(row) != 0) {
            return false;
        }
        Stock stock = stocks.get(row.observer());
        if (stock != null && --stock.count == 0) {
            stocks.remove(row.observer());
        }
        rows.change(deleted(row, 0));
        return true;
    }

    /** The leader has taken all that were here at the end of the lap before. */
    void endLap(String observer) {
        Stock stock = stocks.get(observer);
        if (stock != null) {
            stock.oldest = stock.oldestRecent;
            stock.oldestRecent = Long.MAX_VALUE;
        }
    }

    void defined(ObserverDefinition observer) {
        history.add(ShelfState.Change.newBuilder().setDefinition(observer), ++serial);
    }

    /** Its rows stay until the leader's survey discards them, and those of these pages that are its own until the stamp. */
    void dropped(ObserverDefinition observer, long birth, List<ByteString> pages) {
        history.add(
                ShelfState.Change.newBuilder()
                        .setDefinition(observer)
                        .setDropped(true)
                        .setBirth(birth)
                        .addAllPages(pages.stream()
                                .filter(page -> Notices.observer(page).equals(observer.getName()))
                                .toList())
                        .setLeftovers(stocks.remove(observer.getName()) != null),
                ++serial);
    }

    void stamp(long throughSerial, long timestamp) {
        history.stamp(throughSerial, timestamp)
                .forEach(page -> rows.change(new RowChange.Version(page, timestamp - 1, timestamp, null)));
    }

    void discard(Shelved row) {
        rows.change(deleted(row, history.droppedAt(row)));
    }

    void surveyed(ShelfOrder.Survey survey) {
        survey.getCorrectionsMap().forEach((observer, correction) -> stock(observer).count += correction);
        stocks.values().removeIf(stock -> stock.count == 0);
        estimated = false;
        history.swept();
    }

    /** A stock that a survey has made knows no age. */
    boolean hasRowsBefore(long timestamp) {
        return stocks.values().stream().anyMatch(stock -> stock.oldest < timestamp || stock.oldest == Long.MAX_VALUE);
    }

    /** Some rows go by other means. */
    void recount() {
        estimated = !stocks.isEmpty();
    }

    /** The rows have gone by other means. */
    void clear() {
        stocks.clear();
        estimated = false;
    }

    /** The rows need no moving, but nobody knows how many are on each side. */
    ShelfState splitOff() {
        estimated |= !stocks.isEmpty();
        ShelfState.Builder child = save().toBuilder();
        // The ledger is at the first position, which stays here.
        child.getChangesBuilderList().forEach(ShelfState.Change.Builder::clearPages);
        for (ShelfState.Stock.Builder half : child.getStocksBuilderList()) {
            half.setCount(half.getCount() / 2);
            stock(half.getObserver()).count -= half.getCount();
        }
        return child.build();
    }

    ShelfState save() {
        ShelfState.Builder state =
                ShelfState.newBuilder().setLimit(limit).setSerial(serial).setEstimated(estimated);
        stocks.forEach((observer, stock) -> state.addStocksBuilder()
                .setObserver(observer)
                .setCount(stock.count)
                .setOldest(stock.oldest)
                .setOldestRecent(stock.oldestRecent));
        history.save(state);
        return state.build();
    }

    private Stock stock(String observer) {
        return stocks.computeIfAbsent(observer, _ -> new Stock());
    }

    private void count(String observer, long since) {
        Stock stock = stock(observer);
        stock.count++;
        stock.oldest = Math.min(stock.oldest, since);
        stock.oldestRecent = Math.min(stock.oldestRecent, since);
    }

    private static RowChange written(Shelved row) {
        return new RowChange.Version(row.key(), row.since() - 1, row.since(), PLAIN_VALUE);
    }

    /** At that timestamp, or as early as may be. */
    private static RowChange deleted(Shelved row, long end) {
        long commit = Math.max(end, row.since() + 1);
        return new RowChange.Version(row.key(), commit - 1, commit, null);
    }
}
