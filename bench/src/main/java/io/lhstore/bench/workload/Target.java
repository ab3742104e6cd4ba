package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import java.util.Collection;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A store that can run {@code crawl}, {@code hot} and {@code read}: lhstore, or a peer. */
public interface Target {
    /**
     * Commits the visit under snapshot isolation, rerunning it after conflicts.
     *
     * @param client any number; it picks among the target's clients
     * @throws UnknownOutcome if it may have committed; any other exception says that it did not
     */
    void commit(long client, Visit visit);

    /** The keys that exist, at one snapshot. */
    Map<Key, byte[]> readAll(long client, Collection<Key> keys);

    /** A page's in-links, at one snapshot. */
    Map<Key, byte[]> listLinks(long client, Key page);

    /** Writes starting data, all or nothing. */
    void writeAll(long client, Map<Key, byte[]> rows);

    /** The reply to a commit was lost. */
    final class UnknownOutcome extends RuntimeException {
        private static final long serialVersionUID = 1;
        private final transient BooleanSupplier committed;

        UnknownOutcome(RuntimeException cause, BooleanSupplier committed) {
            super(cause.getMessage(), cause);
            this.committed = committed;
        }

        /** Asks the store. */
        boolean committed() {
            return committed.getAsBoolean();
        }
    }
}
