package io.lhstore.lab.fleet;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Status;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.lab.score.KeyGroup;
import io.lhstore.lab.score.Owners;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Makes the file split, and has hundreds of keys locked in buckets while they do. */
final class Splits {
    private static final int LOCKS = 300;
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int POLLS_OF_A_HOLD = 40;
    private static final int POLLS_OF_A_STANDSTILL = 6;

    private final Store store;
    private final Owners owners;
    private int holds;
    private int underLocks;

    Splits(Store store, Owners owners) {
        this.store = store;
        this.owners = owners;
    }

    int buckets() {
        return store.admin().table().getBuckets();
    }

    /** The buckets that were seen to split between the taking of their locks and the commit. */
    int underLocks() {
        return underLocks;
    }

    /** Lowers the bucket size until the file has this many buckets. From then on it splits as the crawl adds pages. */
    void growTo(int wanted) throws InterruptedException {
        Status status = store.admin().status();
        double bytes = status.nodes().stream().mapToDouble(Status.Node::bytes).sum() / status.replicas();
        double size = bytes / wanted * 100 / Settings.DEFAULTS.get(Setting.LOAD_FACTOR_PERCENT);
        for (int seen = buckets(), still = 0; seen < wanted; ) {
            if (still++ % POLLS_OF_A_STANDSTILL == 0) {
                store.admin().configure(null, (long) size);
                size *= 0.98;
            }
            Thread.sleep(POLL);
            int now = buckets();
            still = now > seen ? 1 : still;
            seen = now;
        }
    }

    /** Locks keys of the bucket that splits next, and commits them once it has, or after 20 s. */
    void lockNext() throws InterruptedException {
        int image = buckets();
        String name = "held/" + holds++ + "/";
        var group = new KeyGroup(IntStream.iterate(0, row -> row + 1)
                .mapToObj(row -> Key.of(name + row))
                .filter(key -> Lh.address(Keys.hash(key.encoded()), image) == Lh.splitPointer(image))
                .limit(LOCKS)
                .toList());
        var release = new CompletableFuture<Void>();
        CompletableFuture<Void> ended = owners.hold(store, group, release);
        boolean inTime = buckets() == image;
        for (int polls = 0; polls < POLLS_OF_A_HOLD && buckets() == image; polls++) {
            Thread.sleep(POLL);
        }
        underLocks += inTime && buckets() > image ? 1 : 0;
        release.complete(null);
        ended.join();
    }
}
