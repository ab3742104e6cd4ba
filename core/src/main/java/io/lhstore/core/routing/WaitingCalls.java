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
        charge(
                call,
                call.request().hasTurn() ? Cause.TURN : Cause.KEY,
                key,
                call.where instanceof Away ? Code.RETRY : Code.OVERLOADED);
    }

    void forBucket(RoutedCall call) {
        if (Groups.isBucket(call.group)) {
            charge(call, Cause.BUCKET, call.group, Code.RETRY);
        }
    }

    /**
     * A prewrite waits for its bucket's replicas. On a crowded node it is charged before it is served, since a burst would
     * fill the room before any had become slow. No step takes the short way there. If true, the call has been answered.
     */
    boolean refusesLock(RoutedCall call) {
        if (call.request().hasPrewrite() && admission.isCrowded()) {
            charge(call, Cause.BUCKET, call.group, Code.OVERLOADED);
        }
        return call.isAnswered();
    }

    /** The same for a read that no lease covers. */
    void forReplicas(RoutedCall call) {
        if (admission.isCrowded()) {
            charge(call, Cause.BUCKET, call.group, Code.OVERLOADED);
        }
    }

    /** Charges a call that has become slow, and that nobody has said to wait. A read in a disk's queue is at work. */
    void review(RoutedCall call) {
        if (call.place != null
                || context.now() - call.arrivedAt < Coordinator.STALLED_MILLIS
                || !Groups.isBucket(call.group)) {
            return;
        }
        Request request = call.request();
        boolean isAway = call.where instanceof Away;
        // Large commits keep many writes in progress for long. That harms nobody while there is room.
        boolean isStuckWrite = stageOf(call) != Stage.READ && admission.isCrowded();
        if (isStuckWrite || (isAway ? directory.lacksMajority(call.group) : call.needsReplicas)) {
            forBucket(call);
        } else if (call.source == Source.COORDINATOR) {
            // Its coordinator has charged the whole step to the key.
            return;
        } else if ((request.hasGet() || request.hasTurn()) && (isAway || call.via == null)) {
            // The leader may never see it: a relay sends one read of a hot key for all.
            forKey(call, request.getKey());
        }
    }

    /** Whether its sender still waits for the answer, as far as this node can tell. */
    boolean isWanted(RoutedCall call) {
        return !patience.hasRunOut(call) && (call.source != Source.CLIENT || context.outbox.isOpen(call.sender));
    }

    /**
     * The oldest transaction keeps its place. So do those that have come further, since others may wait for them.
     *
     * @param code if there is no place for it now. OVERLOADED says that it had no effect, and that this is the right node.
     */
    private void charge(RoutedCall call, Cause cause, Object awaited, Code code) {
        if (call.isAnswered() || (call.place != null && call.place.isFor(awaited))) {
            return;
        }
        call.leavePlace();
        Stage stage = stageOf(call);
        boolean reads = stage == Stage.READ && !call.request().hasRecheck();
        // The holder of a turn has the newest snapshot, and marks its reads as urgent.
        boolean isAwaited =
                !reads || (call.request().getUrgent() && !call.request().hasTurn());
        long rank = !isAwaited ? call.request().getTimestamp() : stage == Stage.FINISH ? -1 : 0;
        // A write that loses its place later stays in the log, and its next copy finds it there.
        Runnable turnAway = () -> turnAway(call, cause, reads || call.place == null ? code : Code.RETRY);
        call.place = room.enter(cause, awaited, rank, 1, call.bytes, turnAway);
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
