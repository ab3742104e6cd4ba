package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Claim;
import io.lhstore.core.admission.WaitingRoom;
import io.lhstore.core.replica.Replica;
import io.lhstore.protocol.request.Coordinator.Answer;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call, with where it came from and where it has got to. */
final class RoutedCall extends Claim implements Runnable {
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

    /** The client's connection or the peer's id. */
    final long sender;

    /** For this node's own question. */
    private final @Nullable Consumer<Response.Builder> listener;

    @Nullable
    Consumer<Answer> coordinator;

    private volatile boolean answered;
    private @Nullable Runnable whenAnswered;

    @Nullable
    Supplier<@Nullable String> holdup;

    /** What that said when the call had waited for a while. */
    @Nullable
    String heldBy;

    /** Null unless it has had to wait. */
    WaitingRoom.@Nullable Place place;

    boolean needsReplicas;

    int group;

    /** The local replica whose state decided the route, and its epoch then. */
    @Nullable
    Replica via;

    int viaEpoch;

    Whereabouts where = Whereabouts.Here.ARRIVED;

    int announcements;

    /** A sibling passed it to this loop. */
    boolean fromSibling;

    RoutedCall(
            Request request,
            Source source,
            long sender,
            @Nullable Consumer<Response.Builder> listener,
            long now,
            Router router) {
        super(request);
        this.source = source;
        this.arrivedAt = now;
        this.router = router;
        this.sender = sender;
        this.listener = listener;
    }

    /** The one whose answer it waits for, or 0. */
    int awaitedNode() {
        return where instanceof Whereabouts.Away away ? away.trip().node() : 0;
    }

    /** Whether it is no request, but another node's announcement of one. */
    boolean isAnnouncement() {
        return source == Source.PEER && request().getAnnounces();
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
            send(response);
        } else {
            answered = true;
            if (whenAnswered != null) {
                whenAnswered.run();
            }
            router.finish(this, response);
        }
    }

    /** Most secondary commits end here, with no answer made. */
    @Override
    public void reply(Response.Code code) {
        if (request().getId() != 0 || source == Source.CLIENT || source == Source.SELF) {
            super.reply(code);
        } else if (!answered) {
            answered = true;
            router.forget(this);
        }
    }

    /** Replies with the answer to its forward. A coordinator needs no route, and so no copy of it. */
    void passBack(Response response) {
        if (coordinator == null
                || answered
                || response.getCode() != Response.Code.OK
                || router.slowCalls().isSlow(arrivedAt)) {
            reply(response.toBuilder());
        } else {
            answered = true;
            router.forget(this);
            coordinator.accept(new Answer(request().getId(), response));
        }
    }

    void send(Response.Builder response) {
        Request request = request();
        if (request.getId() == 0 && source != Source.SELF) {
            return;
        }
        response.setId(request.getId());
        if (router.slowCalls().isSlow(arrivedAt) && source != Source.SELF) {
            router.slowCalls().ended(request, arrivedAt, heldBy, source.actsForClient(), response);
        }
        if (listener != null) {
            listener.accept(response);
        } else if (coordinator != null) {
            coordinator.accept(new Answer(request.getId(), response.build()));
        } else if (source == Source.CLIENT) {
            router.outbox().reply(sender, response.build(), request, this);
        } else {
            router.outbox().send((int) sender, response.build(), request, this);
        }
    }

    @Override
    public void whenAnswered(Runnable action) {
        whenAnswered = action;
    }

    @Override
    public void heldUpBy(Supplier<@Nullable String> cause) {
        holdup = cause;
    }

    @Override
    public void waitsFor(ByteString key) {
        router.waiting.forKey(this, key);
    }

    @Override
    public void waitsForReplicas(boolean waits) {
        needsReplicas = waits;
        if (waits) {
            router.waiting.forReplicas(this);
        }
    }

    @Override
    public boolean isWanted() {
        return router.waiting.isWanted(this);
    }

    void leavePlace() {
        if (place != null) {
            place.leave();
            place = null;
        }
    }

    /** Its bucket may have found another leader meanwhile. */
    @Override
    protected void resume() {
        if (where instanceof Whereabouts.Here) {
            router.route(this);
        }
    }

    /** Serves the request anew, after its answer found no room on the way back. */
    @Override
    public void run() {
        router.serveAgain(this);
    }
}
