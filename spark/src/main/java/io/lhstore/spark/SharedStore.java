package io.lhstore.spark;

import io.lhstore.client.Store;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** One store for all tasks of a process. To connect costs a task more than to read a small bucket. */
final class SharedStore implements AutoCloseable {
    /** A user counts for so long after it has gone, so that the next task finds the store open. */
    private static final Executor LATER = CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS);

    private static final Map<Access, SharedStore> OPEN = new HashMap<>();

    private final Access access;
    private final Store store;
    private int users;

    private SharedStore(Access access) {
        this.access = access;
        store = access.connect();
    }

    /** The caller closes it once. */
    static SharedStore use(Access access) {
        synchronized (OPEN) {
            SharedStore shared = OPEN.computeIfAbsent(access, SharedStore::new);
            shared.users++;
            return shared;
        }
    }

    Store store() {
        return store;
    }

    @Override
    public void close() {
        LATER.execute(() -> {
            if (wasLastUser()) {
                store.close();
            }
        });
    }

    private boolean wasLastUser() {
        synchronized (OPEN) {
            return --users == 0 && OPEN.remove(access, this);
        }
    }
}
