package io.lhstore.core.recovery;

import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one step of a recovery has brought so far, on one node or on all. Hearing a thing twice changes nothing. */
final class Findings {
    /** The table lists the transactions, and one may have a million locks. */
    private static final int KEYS_LISTED = 16;

    final Coverage done = new Coverage();

    private final Map<Long, StrandedTransaction> byStart = new TreeMap<>();

    void add(StrandedTransaction transaction) {
        byStart.merge(transaction.getStart(), transaction, Findings::merge);
    }

    Collection<StrandedTransaction> transactions() {
        return byStart.values();
    }

    private static StrandedTransaction merge(StrandedTransaction one, StrandedTransaction other) {
        // A field that the other leaves at its default stays as it is.
        return one.toBuilder()
                .mergeFrom(other)
                .clearLocked()
                .addAllLocked(Stream.concat(one.getLockedList().stream(), other.getLockedList().stream())
                        .distinct()
                        .limit(KEYS_LISTED)
                        .toList())
                .build();
    }
}
