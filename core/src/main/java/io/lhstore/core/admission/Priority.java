package io.lhstore.core.admission;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Operation;

/**
 * How long a node goes on taking a request as it fills up. It sheds the work that starts transactions first, so that the
 * work which ends them gets through.
 */
enum Priority {
    /** Reads and turns wait for locks, so they must leave room for the prewrites that the locks' owners still need. */
    READ(100, 100),
    LOCK(150, 100),
    OTHER(200, 100),
    FINISH(200, 200),
    /** Calls that wait for a lost group can fill any limit, and only a recovery ends that. */
    RECOVERY(Integer.MAX_VALUE, Integer.MAX_VALUE);

    /** Of the limit on requests, which all priorities fill together. */
    final int requestPercent;

    /** Of the limit on bytes, which each has to itself, so that no kind of work takes the room of another. */
    final int bytePercent;

    Priority(int requestPercent, int bytePercent) {
        this.requestPercent = requestPercent;
        this.bytePercent = bytePercent;
    }

    static Priority of(Operation operation) {
        return switch (operation.stage()) {
            // The sender of a recheck holds locks.
            case READ -> operation == Operation.RECHECK ? LOCK : READ;
            case LOCK -> LOCK;
            case FINISH -> FINISH;
            // The requests that fill the node may be waiting for the bucket that these would bring back.
            case OTHER ->
                operation == Operation.REGISTER || operation == Operation.CLAIM
                        ? RECOVERY
                        : (operation == Operation.RECOVER || operation == Operation.RECOVERY_REPORT)
                                        && !Plants.isOn("recovery-is-shed")
                                ? RECOVERY
                                : OTHER;
        };
    }
}
