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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.UUID;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an application's snapshots of one cluster readable. Spark may compute any part again for as long as its frame
 * exists, so a snapshot is let go once its frame has been garbage collected, or the application ends.
 *
 * <p>A cluster has few holds, and one keeps all later snapshots too. So there is one, at the oldest that can
 * still be held. A standby keeps only the very snapshot that is held, so each of its snapshots has a hold of its own.
 */
final class Keeper extends SparkListener {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

    /** How long a dead driver's hold stays. */
    private static final Duration LEASE = Duration.ofMinutes(15);

    /** Half of the holds that a cluster can have. */
    private static final int MOST_OF_STANDBY = 50;

    private static final long REVIEW_MILLIS = 10_000;
    private static final Map<List<?>, Keeper> ALL = new HashMap<>();

    /** The open snapshot is all that keeps it if the certificate may take no hold. */
    private record Kept(WeakReference<Pinned> user, Snapshot snapshot, boolean ofStandby) {
        long timestamp() {
            return snapshot.timestamp();
        }
    }

    private final List<?> key;
    private final Store store;
    private final List<Kept> kept = new ArrayList<>();
    private final Timer timer = new Timer("lhstore-holds", true);

    /** The holds' names, by their timestamps. Some may have ended. */
    private final Map<Long, String> names = new HashMap<>();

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
        // Asked first, so that a promotion in between costs at most a needless hold.
        boolean isStandby = store.admin()
                .standby()
                .status()
                .filter(status -> !status.state().matches("promoted|abandoned"))
                .isPresent();
        if (isStandby && options.hold() == null) {
            requireRoomOnStandby();
        }
        Snapshot snapshot = options.hold() == null ? store.snapshot() : store.snapshotAt(timestampOf(options.hold()));
        Pinned pinned =
                new Pinned(table, snapshot.timestamp(), snapshot.cursor().generation(), buckets);
        Kept added = new Kept(new WeakReference<>(pinned), snapshot, isStandby);
        kept.add(added);
        if (!isHeld(added)) {
            review();
        }
        return pinned;
    }

    private void requireRoomOnStandby() {
        if (names.size() >= MOST_OF_STANDBY) {
            // Only a collection shows which frames are gone.
            System.gc();
            review();
        }
        if (names.size() >= MOST_OF_STANDBY) {
            throw new IllegalArgumentException(
                    "this application reads " + MOST_OF_STANDBY + " snapshots of a standby"
                            + " already, and each takes a hold: drop some DataFrames, or let them share one with the option 'hold'");
        }
    }

    /** Asks the cluster, since a hold may have ended while the driver slept. */
    private boolean isHeld(Kept added) {
        return store.admin().holds().list().stream()
                .filter(hold -> names.containsValue(hold.name()))
                .anyMatch(hold -> kept.stream()
                        .anyMatch(each -> each.timestamp() == hold.timestamp()
                                && (each.timestamp() == added.timestamp()
                                        || (!each.ofStandby
                                                && !added.ofStandby
                                                && each.timestamp() < added.timestamp()))));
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
        kept.sort(Comparator.comparingLong(Kept::timestamp));
        Set<Long> needless = new HashSet<>(names.keySet());
        boolean areLaterHeld = false;
        for (Kept each : kept) {
            if (areLaterHeld && !each.ofStandby) {
                continue;
            }
            needless.remove(each.timestamp());
            try {
                hold(each.snapshot);
                areLaterHeld |= !each.ofStandby;
            } catch (RefusedException e) {
                if (!String.valueOf(e.getMessage()).contains("too old")) {
                    if (!wasRefused) {
                        LOG.warn(
                                "a snapshot with no hold lasts six hours if the driver never stalls: {}",
                                e.getMessage());
                    }
                    wasRefused = true;
                    // The others would be refused too, and the holds that there are may be all that keeps them.
                    names.values().forEach(this::renew);
                    return;
                }
            }
        }
        for (long timestamp : needless) {
            store.admin().holds().release(Objects.requireNonNull(names.get(timestamp)));
            names.remove(timestamp);
        }
    }

    private void hold(Snapshot snapshot) {
        String name = names.get(snapshot.timestamp());
        if (name == null || !renew(name)) {
            Holds.Hold hold =
                    store.admin().holds().create(name == null ? "spark-" + UUID.randomUUID() : name, snapshot, LEASE);
            names.put(hold.timestamp(), hold.name());
        }
    }

    /** Unlike a creation, this works for a snapshot from before a promotion. */
    private boolean renew(String name) {
        try {
            store.admin().holds().renew(name, LEASE);
            return true;
        } catch (RefusedException e) {
            return false;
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
