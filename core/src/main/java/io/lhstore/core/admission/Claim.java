package io.lhstore.core.admission;

import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/** A call, with what it takes of a node's budgets until it is answered. A call extends it to save an object. */
public abstract class Claim implements Call {
    /** The limit on requests allows for this much of each. */
    static final int SHORT_REQUEST_BYTES = 512;

    /** So many bytes cost about as much as a small request. */
    static final int BYTES_PER_WORK = 2048;

    private final Request request;
    final Priority priority;
    public final int bytes;

    /** Whether it is part of a transaction or snapshot, if it is work at all. */
    final boolean followsPermit;

    /** Null until a leader on this node takes it. */
    @Nullable
    Account account;

    /** It waits in the {@link BatchLine}. */
    boolean held;

    protected Claim(Request request) {
        Operation operation = Operation.of(request);
        this.request = request;
        priority = Priority.of(operation);
        followsPermit = operation != Operation.ASK_BACKLOG;
        if (priority == Priority.LOCK) {
            bytes = request.getKey().size()
                    + request.getPrewrite().getPrimary().size()
                    + request.getPrewrite().getValue().size()
                    + request.getLoad().getPage().size();
        } else if (priority == Priority.READ || operation.target() == Operation.Target.BUCKET) {
            bytes = Math.max(0, request.getSerializedSize() - SHORT_REQUEST_BYTES);
        } else {
            bytes = 0;
        }
    }

    /** Its wait is over. */
    protected abstract void resume();

    /** Whether a client could have put it off. */
    final boolean isWork() {
        return priority == Priority.READ || priority == Priority.LOCK;
    }

    final int work() {
        return 1 + bytes / BYTES_PER_WORK;
    }

    @Override
    public final Request request() {
        return request;
    }
}
