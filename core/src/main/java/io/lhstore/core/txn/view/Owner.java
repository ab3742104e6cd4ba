package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.protocol.wire.Request;

/** Names a transaction. A start alone would not do: any client may name any start, but only a primary that it may write. */
public record Owner(long start, ByteString primary) {
    public static Owner of(HeldLock lock) {
        return new Owner(lock.start(), lock.primary());
    }

    /** Of a request to the primary. */
    public static Owner of(Request request) {
        return new Owner(request.getTimestamp(), request.getKey());
    }

    public boolean holds(Cell cell) {
        return cell.lock != null
                && cell.lock.start() == start
                && cell.lock.primary().equals(primary);
    }
}
