package io.lhstore.storage.values;

import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Makes what was written to value files durable. After one failure it never succeeds: the kernel may have dropped data. */
final class ValueSyncs implements AutoCloseable {
    /** Syncing in steps keeps the disk's queue short for the shared log, whose syncs the commits wait for. */
    private static final int STEP_BYTES = 1 << 20;

    private final Path folder;
    private final Disk disk;
    private final Set<ValueFile> unsynced = ConcurrentHashMap.newKeySet();
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(ThreadPriority.ORDINARY.threads("rows-sync"));
    private final AtomicBoolean hasNewNames = new AtomicBoolean();
    private @Nullable IOException failure;

    ValueSyncs(Path folder, Disk disk) {
        this.folder = folder;
        this.disk = disk;
    }

    void created() {
        hasNewNames.set(true);
    }

    /** The file has grown from this length. */
    void written(ValueFile file, int from) {
        unsynced.add(file);
        if (from / STEP_BYTES != file.length / STEP_BYTES) {
            thread.execute(() -> sync(file));
        }
    }

    void writtenOver(ValueFile file) {
        unsynced.add(file);
    }

    void syncAll() throws IOException {
        List.copyOf(unsynced).forEach(this::sync);
        synchronized (this) {
            if (failure != null) {
                throw failure;
            }
        }
        if (hasNewNames.getAndSet(false)) {
            disk.syncNames(folder);
        }
    }

    /** The lock makes {@link #syncAll} wait for a file that has left the set and is not durable yet. */
    private synchronized void sync(ValueFile file) {
        try {
            if (unsynced.remove(file)) {
                disk.syncData(file.channel);
            }
        } catch (IOException e) {
            failure = e;
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
