package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Admission;
import io.lhstore.core.admission.WaitingRoom;
import io.lhstore.core.admission.WaitingRoom.Cause;
import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.routing.Whereabouts.Away;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.request.Operation.Stage;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;

/** Finds what each of the router's calls waits for, gives it a place in the {@link WaitingRoom}, and ends its wait. */
final class WaitingCalls {
    /** All three causes together leave a quarter of the limit to reads, and more to what ends a transaction. */
    private static final int PARTS = 4;

    private final Context context;
    private final Directory directory;
    private final Admission admission;
    private final Patience patience;
    private final WaitingRoom room;

    WaitingCalls(Context context, Directory directory, Admission admission, Patience patience) {
        this.context = context;
        this.directory = directory;
        this.admission = admission;
        this.patience = patience;
        room = new WaitingRoom(context.settings, PARTS);
    }

    /** For the key's turn if that is what it asks for, and else for its lock. */
    void forKey(RoutedCall call, ByteString key) {
        charge(call, call.request().hasTurn() ? Cause.TURN : Cause.KEY, key, true);
    }

    void forLeader(RoutedCall call) {
        if (Groups.isBucket(call.group)) {
            charge(call, Cause.BUCKET, call.group, true);
        }
    }

    /** Whether so many of the bucket's writes are stuck that it gets no more. Steps and calls both ask this. */
    boolean keepsLocksOut(int bucket) {
        return admission.isCrowded() && room.isFull(Cause.BUCKET, bucket);
    }

    /** If true, the call has been answered. */
    boolean refusesLock(RoutedCall call) {
        if (call.place != null || !call.request().hasPrewrite() || !keepsLocksOut(call.group)) {
            return false;
        }
        turnAway(call, Cause.BUCKET, Code.OVERLOADED);
        return true;
    }

    /** Charges a call that has become slow, since nobody says what that waits for. A disk's queue is no wait. */
    void review(RoutedCall call) {
        Request request = call.request();
        if (call.place != null
                || call.isAnswered()
                || context.now() - call.arrivedAt < Coordinator.STALLED_MILLIS
                || !Groups.isBucket(call.group)) {
            return;
        } else if (!(call.where instanceof Away)) {
            if (stageOf(call) != Stage.READ && !request.hasCheck()) {
                charge(call, Cause.BUCKET, call.group, false);
            }
        } else if (directory.lacksMajority(call.group)) {
            forLeader(call);
        } else if (call.source != Source.COORDINATOR && (request.hasGet() || request.hasTurn())) {
            // A coordinator charges the whole step to its key.
            forKey(call, request.getKey());
        }
    }

    /** Whether its sender still waits for the answer, as far as this node can tell. */
    boolean isWanted(RoutedCall call) {
        return !patience.hasRunOut(call) && (call.source != Source.CLIENT || context.outbox.isOpen(call.sender));
    }

    /** The oldest transaction keeps its place. So do those that have come further, since others may wait for them. */
    private void charge(RoutedCall call, Cause cause, Object awaited, boolean mayBeTurnedAway) {
        if (call.isAnswered() || (call.place != null && call.place.isFor(awaited))) {
            return;
        }
        call.leavePlace();
        Stage stage = stageOf(call);
        boolean reads = stage == Stage.READ && !call.request().hasRecheck();
        long rank = reads ? call.request().getTimestamp() : stage == Stage.LOCK ? 0 : -1;
        // Only a read that is served here has surely had no effect, and would do no better at another node.
        Code code = reads && cause != Cause.BUCKET && !(call.where instanceof Away) ? Code.OVERLOADED : Code.RETRY;
        // A leader bounds the bytes that it has proposed by itself.
        call.place = mayBeTurnedAway
                ? room.enter(cause, awaited, rank, 1, call.bytes, () -> turnAway(call, cause, code))
                : room.enter(cause, awaited, rank, 1, 0, null);
    }

    private static Stage stageOf(RoutedCall call) {
        return Operation.of(call.request()).stage();
    }

    private void turnAway(RoutedCall call, Cause cause, Code code) {
        String crowd = "too many requests wait for " + (cause == Cause.BUCKET ? "this bucket" : "this key");
        call.reply(context.refuse(new Refusal(Reason.WAITING, code, crowd + ": " + explain(call))));
    }

    /** It has waited for long enough. One that is in a queue of turns hears so, since it is at the right node. */
    void sendBack(RoutedCall call) {
        boolean isQueued = call.holdup != null && call.request().hasTurn();
        call.reply(Response.newBuilder()
                .setCode(Code.RETRY)
                .setDetail(explain(call))
                .setReason(isQueued ? Reason.WAITING.label() : ""));
    }

    private String explain(RoutedCall call) {
        String holder = call.holdup == null ? null : call.holdup.get();
        return holder != null ? holder : Waits.explain(context.layout, call.group, directory.replica(call.group));
    }
}
