package io.lhstore.client.engine;

import io.lhstore.client.StoreException;
import io.lhstore.protocol.Operation;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that is sent, and sent again, until it has a final answer or its deadline passes. */
final class Call {
    private static final int SMALLEST_PAGE = 64;

    final Request.Builder request;
    final long deadline;
    final Consumer<Response> answered;
    final Consumer<StoreException> failed;
    /** The only node that will do. Otherwise the request's key or operation picks one. */
    @Nullable
    Peer addressee;
    /** The addressee's id, if this is a request for work, which another node can pass on. Otherwise 0. */
    int addresseeId;
    /** A node that is known to have the answer. The next copy goes there, even if the table calls it down. */
    @Nullable
    Peer informant;
    /** Where it was last sent; null while it backs off. */
    @Nullable
    Peer peer;

    /** What a large prewrite is waiting for. */
    @Nullable
    Call askingRoom;

    long firstSentAt;
    long sentAt;
    int bytes;
    int retries;
    /** How many nodes have been no help, which picks the next one to try. */
    int rotation;
    /** It goes by its rotation alone, and not to the remembered leader. */
    boolean doubtsLeader;
    /** What a node last gave as its reason. */
    String detail = "";
    /** The last failure to reach a node. */
    String trouble = "";

    Call(Request.Builder request, long deadline, Consumer<Response> answered, Consumer<StoreException> failed) {
        this.request = request;
        this.deadline = deadline;
        this.answered = answered;
        this.failed = failed;
    }

    boolean isKeyed() {
        return addressee == null && Operation.of(request).target() == Operation.Target.BUCKET;
    }

    boolean isParked() {
        return request.getTakeWork().getLimit() > 0;
    }

    /** Whether a node with time to spare may yet take long over it. */
    boolean waitsForOthers() {
        return isParked() || request.hasTurn() || request.hasAskRoom();
    }

    /** Whether it ends a transaction, or confirms that one has ended. A store that closes waits for these. */
    boolean isFinishing() {
        return Operation.of(request).stage() == Operation.Stage.FINISH;
    }

    /** A page that a node could not read in time would take as long again, for ever. Any page is a valid answer. */
    void askForLess() {
        int limit = ScanFilters.scanOf(request).getLimit();
        if (limit > SMALLEST_PAGE) {
            (request.hasChanges() ? request.getChangesBuilder() : request.getScanBuilder())
                    .setLimit(Math.max(SMALLEST_PAGE, limit / 4));
        }
    }

    /** Why there has been no answer. A node's own explanation says more than a broken connection does. */
    String explanation() {
        if (askingRoom != null) {
            return "it waited for room for a large value: " + askingRoom.explanation();
        }
        if (!detail.isEmpty()) {
            return detail;
        }
        if (!trouble.isEmpty()) {
            return trouble;
        }
        return peer == null ? "no node answered" : peer.address + ": no answer";
    }
}
