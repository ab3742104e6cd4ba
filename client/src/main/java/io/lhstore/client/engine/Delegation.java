package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Operation;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Leaves a small transaction's first reads and its commit to a node, where that saves frames. It is only a short cut:
 * if no clear answer comes soon, the client takes the steps itself.
 */
final class Delegation {
    private static final int MOST_KEYS = 64;
    private static final int MOST_BYTES = 256 << 10;

    /** With more transactions in progress, a client's own requests share their frames. */
    private static final int MOST_IN_PROGRESS = 16;

    private static final int PATIENCE_MILLIS = 1000;

    /** At its deadline the client gives up first, since it can say better why. */
    private static final int OUTLAST_MILLIS = 100;

    private final Engine engine;
    private boolean invited;

    Delegation(Engine engine) {
        this.engine = engine;
    }

    /** Every frame says whether its sender would rather coordinate. */
    void heard(boolean invitation) {
        invited = invitation;
    }

    boolean takesFirstRead(List<ByteString> keys) {
        return isAllowed()
                && (isForced() || (invited && engine.admission.inProgress() <= MOST_IN_PROGRESS))
                && !keys.isEmpty()
                && keys.size() <= MOST_KEYS;
    }

    /** @param smoothly whether a node took its first read, and found nobody queueing for those keys */
    boolean takesCommit(Writes writes, boolean smoothly) {
        return (smoothly || (isAllowed() && isForced()))
                && writes.view().size() <= MOST_KEYS
                && writes.bytes() <= MOST_BYTES
                && writes.view().keySet().stream().noneMatch(Notices::isInternal);
    }

    private boolean isAllowed() {
        return engine.options.path() != Options.Path.DIRECT
                && engine.featureLevel() >= Operation.COORDINATE.featureLevel();
    }

    private boolean isForced() {
        return engine.options.path() == Options.Path.COORDINATED;
    }

    /** The transaction has waited for these keys' nodes already. */
    CompletableFuture<Response> firstRead(List<ByteString> keys, long deadline) {
        Coordinate.Read.Builder read = Coordinate.Read.newBuilder();
        keys.forEach(key -> read.addKeys(name(key)));
        return ask(
                keys.get(0),
                0,
                Coordinate.newBuilder().setRead(read).setWaited(true).setTimeoutMillis(PATIENCE_MILLIS),
                deadline);
    }

    CompletableFuture<Response> commit(
            long start, List<Map.Entry<ByteString, Optional<ByteString>>> writes, Turns turns, long deadline) {
        Coordinate.Builder order = Coordinate.newBuilder();
        Coordinate.Commit.Builder commit = Coordinate.Commit.newBuilder();
        for (Map.Entry<ByteString, Optional<ByteString>> entry : writes) {
            Coordinate.Write.Builder write = Coordinate.Write.newBuilder().setKey(name(entry.getKey()));
            entry.getValue().ifPresent(write::setValue);
            long ticket = turns.ticketFor(entry.getKey());
            if (ticket != 0) {
                write.setTurn(true);
                order.setTicket(ticket);
            }
            commit.addWrites(write);
        }
        long left = Math.max(0, deadline - engine.timers.now());
        order.setCommit(commit).setTimeoutMillis((int) Math.min(Integer.MAX_VALUE, left + OUTLAST_MILLIS));
        return ask(writes.get(0).getKey(), start, order, deadline);
    }

    /** Goes to the key's leader, which saves that key's hops. Any failure is answered as RETRY. */
    private CompletableFuture<Response> ask(ByteString key, long start, Coordinate.Builder order, long deadline) {
        long now = engine.timers.now();
        return engine.call(
                        Engine.request(key, start).setCoordinate(order),
                        now + Math.min(PATIENCE_MILLIS, (deadline - now) / 2))
                .exceptionally(failure ->
                        Response.newBuilder().setCode(Response.Code.RETRY).build());
    }

    private static KeyName name(ByteString key) {
        return KeyName.newBuilder().setEncoded(key).build();
    }
}
