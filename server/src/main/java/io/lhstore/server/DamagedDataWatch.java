package io.lhstore.server;

import io.lhstore.core.node.Refill;
import io.lhstore.storage.DamagedData;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes {@link DamagedData} once the cluster has all that it held.
 * It has a thread of its own, since all the node's others may be waiting for the room that this gives back.
 */
final class DamagedDataWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedDataWatch.class);

    private final DataFolder folder;
    private final Duration keptFor;
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(ThreadPriority.BACKGROUND.threads("lhstore-damaged"));
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private volatile long ageMillis;
    private volatile List<String> warnings = List.of();
    private boolean hasFailed;

    /** An operator can examine the data for three quarters of the time that erasure may take, unless its room is needed. */
    DamagedDataWatch(DataFolder folder, long eraseMillis) {
        this.folder = folder;
        keptFor = Duration.ofMillis(eraseMillis - eraseMillis / 4);
    }

    /** It never waits. Nothing is queued either, since what the node knew a while ago may no longer hold. */
    void review(Refill refill) {
        if (isBusy.compareAndSet(false, true)) {
            thread.execute(() -> {
                try {
                    reviewNow(refill);
                    hasFailed = false;
                } catch (IOException e) {
                    if (!hasFailed) {
                        LOG.warn("cannot look after the damaged data: {}", e.toString());
                    }
                    hasFailed = true;
                } finally {
                    isBusy.set(false);
                }
            });
        }
    }

    void reviewNow(Refill refill) throws IOException {
        List<String> found = new ArrayList<>();
        List<DamagedData> due = new ArrayList<>();
        Duration oldest = Duration.ZERO;
        for (DamagedData data : folder.damagedData()) {
            Duration age = data.since().until(Instant.now());
            oldest = age.compareTo(oldest) > 0 ? age : oldest;
            if (refill.generation() != 0 && !data.belongsTo(refill.generation())) {
                found.add(data.path() + " is from before a recovery or `init`, and may hold keys that the cluster"
                        + " lacks: read them with `lhstore node rescue` if you need them, and then delete it");
            } else if (refill.isSafe() && (refill.needsRoom() || age.compareTo(keptFor) > 0)) {
                due.add(data);
            } else if (refill.needsRoom() && refill.generation() != 0) {
                found.add(data.path() + " takes room that this node needs, but may hold the last copy of a key:"
                        + " move it to another disk, or delete it once `lhstore verify` finds nothing");
            }
        }
        warnings = List.copyOf(found);
        ageMillis = oldest.toMillis();
        for (DamagedData data : due) {
            data.delete();
            LOG.info("deleted {}, since the cluster has all that it held", data.path());
        }
        if (refill.generation() != 0) {
            folder.label(refill.generation());
        }
    }

    /** That of the oldest at the last review, or 0 if there was none. */
    long ageMillis() {
        return ageMillis;
    }

    List<String> warnings() {
        return warnings;
    }

    @Override
    public void close() {
        thread.close();
    }
}
