package io.lhstore.storage.values;

import io.lhstore.storage.os.Disk;
import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes what was written to value files durable. After one failure it never succeeds: the kernel may have dropped data. */
final class ValueSyncs implements AutoCloseable {
    /** Syncing in steps keeps the disk's queue short for the shared log, whose syncs the commits wait for. */
    private static final int STEP_BYTES = 1 << 20;

    /** They stay open, and a drain has to wait for them all. */
    private static final int MOST_UNSYNCED = OpenFiles.MOST / 2;

    /** Syncs that run together share the file system's commits and the disk's flushes. See journal/large-nodes.md. */
    private static final int MOST_HELPERS = 15;

    private static final int FILES_PER_HELPER = 32;

    private final Path folder;
    private final Disk disk;

    /** Each with a token of its last write. A file stays until that is durable. */
    private final Map<ValueFile, Object> unsynced = new ConcurrentHashMap<>();

    private final ExecutorService ahead =
            Executors.newSingleThreadExecutor(ThreadPriority.ORDINARY.threads("rows-sync"));
    private final ExecutorService helpers = Executors.newCachedThreadPool(ThreadPriority.ORDINARY.threads("rows-sync"));
    private final AtomicBoolean hasNewNames = new AtomicBoolean();
    private volatile @Nullable IOException failure;

    ValueSyncs(Path folder, Disk disk) {
        this.folder = folder;
        this.disk = disk;
    }

    void created() {
        hasNewNames.set(true);
    }

    /** The file has grown from this length. */
    void written(ValueFile file, int from) {
        boolean isOneTooMany = unsynced.put(file, new Object()) == null && unsynced.size() > MOST_UNSYNCED;
        if (isOneTooMany || from / STEP_BYTES != file.length / STEP_BYTES) {
            ahead.execute(() -> sync(file));
        }
    }

    void syncWrittenOver(ValueFile file) throws IOException {
        unsynced.put(file, new Object());
        sync(file);
        checkNoneFailed();
    }

    void syncAll() throws IOException {
        Queue<ValueFile> left = new ConcurrentLinkedQueue<>(unsynced.keySet());
        Runnable work = () -> {
            for (ValueFile file; (file = left.poll()) != null; ) {
                sync(file);
            }
        };
        List<CompletableFuture<Void>> help = Stream.generate(() -> CompletableFuture.runAsync(work, helpers))
                .limit(Math.min(MOST_HELPERS, left.size() / FILES_PER_HELPER))
                .toList();
        work.run();
        help.forEach(CompletableFuture::join);
        checkNoneFailed();
        if (hasNewNames.getAndSet(false)) {
            disk.syncNames(folder);
        }
    }

    private void checkNoneFailed() throws IOException {
        IOException failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    /** One at a time for a file, since only one of two syncs would hear of a failure. */
    private void sync(ValueFile file) {
        synchronized (file.syncing) {
            Object lastWrite = unsynced.get(file);
            if (lastWrite != null) {
                try {
                    file.handle.sync(disk);
                } catch (IOException e) {
                    failure = e;
                }
                unsynced.remove(file, lastWrite);
            }
        }
    }

    @Override
    public void close() {
        ahead.close();
        helpers.close();
    }
}
