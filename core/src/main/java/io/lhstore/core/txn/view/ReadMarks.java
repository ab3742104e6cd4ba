package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;

/**
 * The highest snapshot at which each key of a bucket may have been read. A client asks for its commit timestamp while
 * it locks its keys, and may use it only if it is above the marks of them all: a read that came before a lock must not
 * turn out to have missed a commit. Reads are marked when they arrive, since that is when they look for locks.
 */
public final class ReadMarks {
    private final KeyBounds reads;
    private final Lease lease;
    private long scanned;

    /** It counts only for the keys of ordered tables. Such a scan reaches every bucket, and must cost other tables nothing. */
    private long scannedInOrder;

    public ReadMarks(KeyBounds reads, Lease lease) {
        this.reads = reads;
        this.lease = lease;
    }

    public void get(ByteString key, long snapshot) {
        reads.record(key, snapshot);
    }

    public void scan(ByteString prefix, long snapshot) {
        if (prefix.size() >= Keys.POSITION_BYTES) {
            reads.recordRow(prefix, Plants.isOn("read-mark-misses-listing") ? 0 : snapshot);
        } else {
            scanned = Math.max(scanned, Plants.isOn("read-mark-misses-scan") ? 0 : snapshot);
        }
    }

    public void scanInOrder(long snapshot) {
        scannedInOrder = Math.max(scannedInOrder, Plants.isOn("ordered-without-mark") ? 0 : snapshot);
    }

    /** Ask once the key's lock is applied, from when on reads wait for it. 0 if earlier tenures' reads are unknown. */
    public long highest(ByteString key) {
        if (lease.floor() == 0) {
            return 0;
        }
        long own = Math.max(scanned, Math.max(reads.bound(key), reads.rowBound(key)));
        own = scannedInOrder > own && Keys.isInOrderedTable(key) ? scannedInOrder : own;
        return Math.max(own, Plants.isOn("read-mark-without-floor") ? 1 : lease.floor());
    }
}
