package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * One of the four requests that nearly all transactions consist of, with its answer, in one object. Whoever can't serve it
 * at once, and successfully, turns it into the {@link Request} that it stands for. See journal/new-leader.md.
 */
public final class Step {
    public enum Kind {
        GET,
        LOCK,
        /** The primary's commit. */
        DECIDE,
        /** A secondary's commit, which gets no answer. */
        FINISH
    }

    /** Has given it to a leader, which calls one of these once. */
    public interface Door {
        void answered(Step step);

        /** It may have taken effect. */
        void handedBack(Step step);
    }

    /** A part of this node that has sent it, and hears one of these once. Neither may send another step. */
    public interface Sender {
        void answered(Step step);

        void refused(Step step, Response refusal);
    }

    public final Kind kind;
    public final ByteString key;

    /** The snapshot, or the transaction's start. */
    public final long timestamp;

    public final ByteString client;

    public ByteString primary = ByteString.EMPTY;
    public ByteString footprint = Footprints.ANYWHERE;
    public long link;

    /** What a lock writes, or a get has found. */
    public @Nullable ByteString value;

    /** As asked for. The answer to a decision replaces it. */
    public long commit;

    /** In the answer to a lock, and in a decision. */
    public long excusal;

    // The rest of an answer, as in a Response.
    public long readMark;
    public boolean mayLinger;
    public boolean contended;
    public int relays;

    /** That of its request, or 0 if it wants no answer. */
    public long id;

    /** The client's connection, the node that it came from, or the one that it has gone to. */
    public long peer;

    /** If a client has sent it. */
    public @Nullable Request request;

    /** If this node has, with its number there. */
    public @Nullable Sender sender;

    public int index;

    /** When it came or left. */
    public long since;

    /** What it waits for: the number of its leader's batch, or the version of the table by which it has left. */
    public long mark;

    public Step(Kind kind, ByteString key, long timestamp, ByteString client) {
        this.kind = kind;
        this.key = key;
        this.timestamp = timestamp;
        this.client = client;
    }

    /** Null if the request says more than a step can. */
    public static @Nullable Step of(Request request) {
        if (request.getUrgent() || request.getForwards() != 0) {
            return null;
        }
        boolean wantsAnswer = request.getId() != 0;
        Step step = switch (request.getOperationCase()) {
            case GET ->
                wantsAnswer
                                && request.getGet().getRelays() == 0
                                && request.getGet().getReads() == 0
                        ? new Step(Kind.GET, request.getKey(), request.getTimestamp(), request.getClient())
                        : null;
            case PREWRITE ->
                wantsAnswer
                                && request.getPrewrite().getTurn() == 0
                                && request.getPrewrite().getRowsCount() == 0
                        ? lockOf(request)
                        : null;
            case COMMIT ->
                wantsAnswer != request.getCommit().getSecondary()
                                && request.getCommit().getGrant() == 0
                        ? commitOf(request)
                        : null;
            default -> null;
        };
        if (step != null) {
            step.id = request.getId();
            step.request = request;
        }
        return step;
    }

    /** The lock that any prewrite asks for. */
    public static Step lockOf(Request request) {
        Request.Prewrite prewrite = request.getPrewrite();
        Step step = new Step(Kind.LOCK, request.getKey(), request.getTimestamp(), request.getClient());
        step.primary = prewrite.getPrimary();
        step.footprint = prewrite.hasFootprint() ? prewrite.getFootprint() : Footprints.ANYWHERE;
        step.link = prewrite.getLink();
        step.value = prewrite.hasValue() ? prewrite.getValue() : null;
        return step;
    }

    private static Step commitOf(Request request) {
        Kind kind = request.getCommit().getSecondary() ? Kind.FINISH : Kind.DECIDE;
        Step step = new Step(kind, request.getKey(), request.getTimestamp(), request.getClient());
        step.commit = request.getCommit().getCommit();
        step.excusal = request.getCommit().getExcusal();
        return step;
    }

    public Request.Builder toRequest() {
        Request.Builder made = Request.newBuilder()
                .setId(id)
                .setKey(key)
                .setTimestamp(timestamp)
                .setClient(client);
        return switch (kind) {
            case GET -> made.setGet(Request.Get.getDefaultInstance());
            case LOCK -> {
                Request.Prewrite.Builder prewrite = Request.Prewrite.newBuilder()
                        .setPrimary(primary)
                        .setFootprint(footprint)
                        .setLink(link);
                yield made.setPrewrite(value == null ? prewrite : prewrite.setValue(value));
            }
            case DECIDE, FINISH ->
                made.setCommit(Request.Commit.newBuilder()
                        .setCommit(commit)
                        .setExcusal(excusal)
                        .setSecondary(kind == Kind.FINISH));
        };
    }

    public Response.Builder toAnswer() {
        Response.Builder made = Response.newBuilder().setId(id);
        return switch (kind) {
            case GET ->
                (value == null ? made : made.setValue(value)).setRelays(relays).setContended(contended);
            case LOCK -> made.setTimestamp(readMark).setMayLinger(mayLinger).setExcusal(excusal);
            case DECIDE, FINISH -> made.setTimestamp(commit);
        };
    }

    /** Takes an answer that says OK. */
    public void take(Response answer) {
        switch (kind) {
            case GET -> {
                value = answer.hasValue() ? answer.getValue() : null;
                relays = answer.getRelays();
                contended = answer.getContended();
            }
            case LOCK -> {
                readMark = answer.getTimestamp();
                mayLinger = answer.getMayLinger();
                excusal = answer.getExcusal();
            }
            case DECIDE, FINISH -> commit = answer.getTimestamp();
        }
    }

    /** Of its keys and its value. */
    public int bytes() {
        return key.size() + primary.size() + (value == null ? 0 : value.size());
    }
}
