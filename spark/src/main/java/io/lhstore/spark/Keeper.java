package io.lhstore.spark;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.Table;
import io.lhstore.client.admin.Holds;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.UUID;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an application's snapshots of one cluster readable. Spark may compute any part again for as long as its frame
 * exists, so a snapshot is let go once its frame has been garbage collected, or the application ends.
 *
 * <p>A cluster has few holds, and one keeps all later snapshots too. So there is one, at the oldest.
 */
final class Keeper extends SparkListener {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

    /** How long a dead driver's hold stays. */
    private static final Duration LEASE = Duration.ofMinutes(15);

    private static final long REVIEW_MILLIS = 10_000;
    private static final Map<List<?>, Keeper> ALL = new HashMap<>();

    /** The open snapshot is all that keeps it if the certificate may take no hold. */
    private record Kept(WeakReference<Pinned> user, Snapshot snapshot) {}

    private final List<?> key;
    private final Store store;
    private final List<Kept> kept = new ArrayList<>();
    private final Timer timer = new Timer("lhstore-holds", true);
    private Holds.@Nullable Hold hold;
    private boolean wasRefused;

    private Keeper(List<?> key, Store store) {
        this.key = key;
        this.store = store;
    }

    static Pinned pin(Options options) {
        SparkContext spark = SparkContext.getOrCreate();
        Keeper keeper;
        synchronized (ALL) {
            List<?> key = List.of(spark, options.access());
            keeper = ALL.computeIfAbsent(
                    key, same -> new Keeper(key, options.access().connect()).start(spark));
        }
        return keeper.add(options);
    }

    private Keeper start(SparkContext spark) {
        spark.addSparkListener(this);
        TimerTask review = new TimerTask() {
            @Override
            public void run() {
                try {
                    review();
                } catch (RuntimeException e) {
                    LOG.warn("could not renew or release the hold, and will try again: {}", e.getMessage());
                }
            }
        };
        timer.schedule(review, REVIEW_MILLIS, REVIEW_MILLIS);
        return this;
    }

    private synchronized Pinned add(Options options) {
        Table table = options.tableIn(store);
        int buckets = store.admin().table().getBuckets();
        Snapshot snapshot = options.hold() == null ? store.snapshot() : store.snapshotAt(timestampOf(options.hold()));
        Pinned pinned =
                new Pinned(table, snapshot.timestamp(), snapshot.cursor().generation(), buckets);
        kept.add(new Kept(new WeakReference<>(pinned), snapshot));
        if (hold == null || snapshot.timestamp() < hold.timestamp()) {
            review();
        }
        return pinned;
    }

    private long timestampOf(String name) {
        return store.admin().holds().list().stream()
                .filter(each -> each.name().equals(name) && !each.deletionsOnly())
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("there is no hold '" + name + "' of a snapshot"))
                .timestamp();
    }

    private synchronized void review() {
        List<Kept> unused =
                kept.stream().filter(each -> each.user.get() == null).toList();
        kept.removeAll(unused);
        unused.forEach(each -> each.snapshot.close());
        Holds.Hold earlier = hold;
        hold = kept.stream()
                .map(Kept::snapshot)
                .min(Comparator.comparingLong(Snapshot::timestamp))
                .map(this::holdAt)
                .orElse(null);
        if (earlier != null && (hold == null || !hold.name().equals(earlier.name()))) {
            store.admin().holds().release(earlier.name());
        }
    }

    private Holds.@Nullable Hold holdAt(Snapshot oldest) {
        String name =
                hold != null && hold.timestamp() == oldest.timestamp() ? hold.name() : "spark-" + UUID.randomUUID();
        try {
            return store.admin().holds().create(name, oldest, LEASE);
        } catch (RefusedException e) {
            if (!wasRefused) {
                LOG.warn("reading with no hold, which lasts six hours if the driver never stalls: {}", e.getMessage());
            }
            wasRefused = true;
            return null;
        }
    }

    @Override
    public void onApplicationEnd(SparkListenerApplicationEnd end) {
        synchronized (ALL) {
            ALL.remove(key);
        }
        timer.cancel();
        synchronized (this) {
            try (store) {
                kept.forEach(each -> each.user.clear());
                review();
            } catch (StoreException e) {
                LOG.warn("could not release the hold, which ends by itself: {}", e.getMessage());
            }
        }
    }
}
