package io.lhstore.core.routing;

import io.lhstore.core.admission.Claim;
import io.lhstore.core.replica.Replica;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call, with where it came from and where it has got to. */
final class RoutedCall extends Claim {
    enum Source {
        CLIENT,
        PEER,
        /** This node's coordinator, for a client. */
        COORDINATOR,
        SELF;

        boolean actsForClient() {
            return this == CLIENT || this == COORDINATOR;
        }
    }

    final Source source;
    final long arrivedAt;
    private final Router router;
    final Consumer<Response.Builder> answer;
    private boolean answered;

    int group;

    /** The local replica whose state decided the route, and its epoch then. */
    @Nullable
    Replica via;

    int viaEpoch;

    /** The node that it was passed on to, or 0, with the id, time and table version of that. */
    int forwardedTo;

    long forwardId;
    long forwardedAt;
    long view;

    /** A sibling passed it to this loop. */
    boolean fromSibling;

    /** It was passed on to a sibling, and that counted as no forward. */
    boolean passed;

    /** It has used up its forwards, and come back unserved. */
    boolean takenBack;

    RoutedCall(Request request, Source source, long now, Router router, Consumer<Response.Builder> answer) {
        super(request);
        this.source = source;
        this.arrivedAt = now;
        this.router = router;
        this.answer = answer;
    }

    @Override
    public boolean isAnswered() {
        return answered;
    }

    @Override
    public void reply(Response.Builder response) {
        if (answered) {
            return;
        }
        if (response.getCode() == Response.Code.PREVIEW) {
            answer.accept(response.setId(request().getId()));
        } else {
            answered = true;
            router.finish(this, response);
        }
    }
}
