package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.WaitingRoom;
import io.lhstore.core.admission.WaitingRoom.Cause;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Coordinator.Wait;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives thin clients' steps a place in a {@link WaitingRoom} while they wait in a coordinator, and ends those that nobody
 * waits for any more. A commit is never cut short: it only keeps new work away from the bucket that holds it up.
 */
final class WaitingSteps {
    /** Reads get half of a coordinator's room, and all three causes together leave them a quarter of that. */
    private static final int PARTS = 8;

    private static final int REVIEW_MILLIS = 50;
    private static final int LEAST_DELAY_MILLIS = 20;
    private static final int MOST_DELAY_MILLIS = 1000;

    private record Ticket(long connection, long number) {}

    private final Context context;
    private final Directory directory;
    private final WaitingRoom room;

    /** Those that may be cut short. */
    private final Set<Step> waiting = new LinkedHashSet<>();

    private final Map<Ticket, Step> queued = new HashMap<>();
    private long nextReviewAt;

    WaitingSteps(Context context, Directory directory) {
        this.context = context;
        this.directory = directory;
        room = new WaitingRoom(context.settings, PARTS);
    }

    /** Null unless the step would only join a line that is full. */
    Response.@Nullable Builder refusal(Coordinate order) {
        if (!room.isCrowded(Cause.BUCKET) && !room.isCrowded(Cause.KEY)) {
            return null;
        }
        for (Coordinate.Write write : order.getCommit().getWritesList()) {
            int bucket = bucketOf(Coordinator.keyOf(write.getKey()));
            if (room.isFull(Cause.BUCKET, bucket) || isLostAndFull(bucket)) {
                return refuse(Cause.BUCKET, bucket, order.getWaitedMillis());
            }
        }
        // Others wait for a read that has turns, and the key may be free by the time that those have come.
        for (KeyName name : order.getTicket() == 0 ? order.getRead().getKeysList() : List.<KeyName>of()) {
            ByteString key = Coordinator.keyOf(name);
            int bucket = bucketOf(key);
            if (room.isFull(Cause.KEY, key)) {
                return refuse(Cause.KEY, bucket, order.getWaitedMillis());
            } else if (isLostAndFull(bucket)) {
                return refuse(Cause.BUCKET, bucket, order.getWaitedMillis());
            }
        }
        return null;
    }

    private boolean isLostAndFull(int bucket) {
        return room.isFullWithFirst(Cause.BUCKET, bucket) && directory.lacksMajority(bucket);
    }

    private int bucketOf(ByteString key) {
        return directory.ownerOf(Keys.position(key));
    }

    /** No other node would do better for a key. For a bucket one may, since this one may be cut off from it. */
    private Response.Builder refuse(Cause cause, int bucket, int waitedMillis) {
        String detail = cause == Cause.BUCKET
                ? "too many requests wait for this bucket: "
                        + Waits.explain(context.layout, bucket, directory.replica(bucket))
                : "too many requests wait for " + (cause == Cause.TURN ? "a turn on one key" : "one key") + " of "
                        + Groups.name(bucket);
        Response.Builder refusal = context.refuse(new Refusal(Reason.WAITING, detail));
        if (cause != Cause.BUCKET) {
            refusal.getCoordinatedBuilder()
                    .setStartDelayMillis(Math.clamp(waitedMillis, LEAST_DELAY_MILLIS, MOST_DELAY_MILLIS));
        }
        return refusal;
    }

    /** A client that gives up its turns no longer waits for them either. */
    void release(long connection, long ticket) {
        Step step = queued.get(new Ticket(connection, ticket));
        if (step != null) {
            step.end(unwanted());
        }
    }

    void tick() {
        if (waiting.isEmpty() || context.now() < nextReviewAt) {
            return;
        }
        nextReviewAt = context.now() + REVIEW_MILLIS;
        waiting.stream()
                .filter(step -> !context.outbox.isOpen(step.connection))
                .toList()
                .forEach(step -> step.end(unwanted()));
    }

    private static Response.Builder unwanted() {
        return Response.newBuilder().setCode(Code.RETRY).setDetail("its client no longer waits for it");
    }

    /** One request of a thin client. Only its first answer counts. */
    abstract class Step implements Coordinator.Asker {
        final long connection;
        private final long ticket;
        private final int waitedMillis;
        private WaitingRoom.@Nullable Place place;
        private @Nullable Runnable abandon;
        private @Nullable Runnable whenAnswered;
        private boolean isInQueue;
        private boolean answered;

        Step(long connection, Request request) {
            this.connection = connection;
            ticket = request.getCoordinate().getTicket();
            waitedMillis = request.getCoordinate().getWaitedMillis();
        }

        abstract void send(Response.Builder response);

        @Override
        public final void answer(Response.Builder response) {
            if (!answered) {
                answered = true;
                if (whenAnswered != null) {
                    whenAnswered.run();
                }
                if (isInQueue && response.getReason().equals(Reason.WAITING.label())) {
                    // Its second in the queue is over. A pause, or another node, would only cost it turns.
                    response.getCoordinatedBuilder().setStartDelayMillis(1);
                }
                send(response);
            }
        }

        @Override
        public final void whenAnswered(Runnable action) {
            whenAnswered = action;
        }

        @Override
        public final void waits(Wait wait) {
            int bucket = bucketOf(wait.key());
            Cause cause = wait.abandon() == null || directory.lacksMajority(bucket)
                    ? Cause.BUCKET
                    : wait.isForTurn() ? Cause.TURN : Cause.KEY;
            Object awaited = cause == Cause.BUCKET ? bucket : wait.key();
            if (place != null && place.isFor(awaited)) {
                return;
            }
            proceeds();
            isInQueue = cause == Cause.TURN;
            abandon = wait.abandon();
            Runnable turnAway = null;
            if (abandon != null) {
                waiting.add(this);
                turnAway = () -> end(refuse(cause, bucket, waitedMillis));
            }
            if (wait.isForTurn()) {
                queued.put(new Ticket(connection, ticket), this);
            }
            // Others wait for one that has its turns.
            long rank = ticket == 0 ? Long.MAX_VALUE : ticket;
            place = room.enter(cause, awaited, rank, wait.keys(), wait.bytes(), turnAway);
        }

        @Override
        public final void proceeds() {
            isInQueue = false;
            if (place != null) {
                place.leave();
                place = null;
            }
            if (abandon != null) {
                abandon = null;
                waiting.remove(this);
                queued.remove(new Ticket(connection, ticket), this);
            }
        }

        private void end(Response.Builder why) {
            Runnable stop = abandon;
            if (stop != null) {
                proceeds();
                answer(why);
                stop.run();
            }
        }
    }
}
