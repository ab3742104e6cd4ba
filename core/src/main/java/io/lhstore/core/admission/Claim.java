package io.lhstore.core.admission;

import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;

/** A call, with what it takes of a node's budgets until it is answered. A call extends it to save an object. */
public abstract class Claim implements Call {
    /** The limit on requests allows for this much of each. */
    static final int SHORT_REQUEST_BYTES = 512;

    private final Request request;
    final Priority priority;
    final int bytes;

    protected Claim(Request request) {
        Operation operation = Operation.of(request);
        this.request = request;
        priority = Priority.of(operation);
        if (priority == Priority.LOCK) {
            bytes = request.getKey().size()
                    + request.getPrewrite().getPrimary().size()
                    + request.getPrewrite().getValue().size()
                    + request.getLoad().getPage().size()
                    + request.getPutPage().getPage().size();
        } else if (priority == Priority.READ || operation.target() == Operation.Target.BUCKET) {
            bytes = Math.max(0, request.getSerializedSize() - SHORT_REQUEST_BYTES);
        } else {
            bytes = 0;
        }
    }

    @Override
    public final Request request() {
        return request;
    }
}
