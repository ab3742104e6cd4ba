package io.lhstore.client.admin;

import io.lhstore.client.Key;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.List;

/**
 * A transaction that had locks left, and whose outcome was recorded only on lost disks, if at all.
 *
 * @param commit its commit timestamp, or 0 if it was rolled back
 * @param locked a few of the keys that it still had locked
 */
public record Casualty(Fate fate, long start, long commit, Key primary, List<Key> locked) {
    static Casualty of(StrandedTransaction settled) {
        Fate committed = settled.getHoldsPrimary() ? Fate.COMPLETED : Fate.TORN;
        return new Casualty(
                settled.getCommit() == 0 ? Fate.ROLLED_BACK : committed,
                settled.getStart(),
                settled.getCommit(),
                Key.decode(settled.getPrimary()),
                settled.getLockedList().stream().map(Key::decode).toList());
    }

    /** What became of it. */
    public enum Fate {
        /** Another key showed that it had committed, and its locks were committed too, the primary among them. */
        COMPLETED,
        /** As {@link #COMPLETED}, but its write of the primary key is lost. */
        TORN,
        /** No key shows that it committed, so none of it is visible. It may have been acknowledged all the same. */
        ROLLED_BACK
    }
}
