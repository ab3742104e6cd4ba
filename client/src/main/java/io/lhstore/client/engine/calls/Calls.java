package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls in progress: matches answers, fails over, backs off and enforces deadlines. A call keeps its id when it is
 * resent, so the first final answer to any copy ends it.
 */
public final class Calls {
    private static final int SWEEP_MILLIS = 25;
    /** A sweep that comes this late shows that this process was paused. */
    private static final int PAUSE_MILLIS = 150;
    /** A node that held a request this long has done the backing off. */
    private static final int HELD_MILLIS = 300;
    /** A live node answers within about a second, if only with RETRY. After this, the request was lost on the way. */
    private static final int LOST_MILLIS = 2500;

    /** A scan asks for up to this many pages at once, and each may take a timeout to come down the link. */
    private static final int MOST_TIMEOUTS_PER_PAGE = 16;

    private static final int LONGEST_STALL_MILLIS = 10_000;
    private static final int GOODBYE_MILLIS = 1000;

    public final Voided voided;
    private final Timers timers;
    private final Peers peers;
    private final Router router;
    private final Backoff backoff;
    private final Tally tally;
    private final TableFetcher tables;
    private final Map<Long, Call> pending = new LinkedHashMap<>();
    private final Timers.Chore sweeper;
    /** The generation that the pending calls are for. Another engine of the store may be the first to learn of the next. */
    private long generation;

    private long sweptAt;
    /** When part of a frame last came from any node that owes an answer. */
    private long streamedAt = Long.MIN_VALUE;

    private long nextId = Peers.FIRST_CALL_ID;
    private @Nullable CompletableFuture<Void> closed;

    public Calls(Timers timers, Peers peers, Router router, Backoff backoff, Tally tally) {

        this.timers = timers;
        this.peers = peers;
        this.router = router;
        this.backoff = backoff;
        this.tally = tally;
        this.voided = new Voided(timers);
        this.sweeper = timers.chore(SWEEP_MILLIS, this::sweep);
        this.tables = new TableFetcher(timers, router, this::start);
    }

    public Call start(
            Request.Builder request, long deadline, Consumer<Response> answered, Consumer<StoreException> failed) {
        Call call = new Call(request, deadline, answered, failed);
        start(call);
        return call;
    }

    public void start(Call call) {
        if (closed != null && (closed.isDone() || !call.isFinishing())) {
            call.failed.accept(closedError());
            return;
        }
        if (call.addressee == null && router.lacksTable()) {
            tables.fetchSoon();
        }
        if (pending.isEmpty()) {
            sweptAt = timers.now();
            sweeper.wake();
        }
        call.firstSentAt = timers.now();
        call.request.setId(nextId++);
        pending.put(call.request.getId(), call);
        sendWithRoom(call);
    }

    /** Whatever ends the wait for room, the value is then sent, and so gets an answer of its own. */
    private void sendWithRoom(Call call) {
        int bytes = call.request.getPrewrite().getValue().size();
        if (bytes < Limits.LARGE_VALUE_BYTES) {
            send(call, router.choose(call));
            return;
        }
        Runnable send = () -> {
            call.askingRoom = null;
            if (pending.containsKey(call.request.getId())) {
                send(call, router.choose(call));
            }
        };
        call.bytes = bytes;
        call.askingRoom = start(
                askingRoom(call.request.getKey(), call.request.getTimestamp(), bytes),
                call.deadline,
                answer -> send.run(),
                failure -> send.run());
    }

    public static Request.Builder askingRoom(ByteString key, long start, int bytes) {
        return request(key, start).setAskRoom(Request.AskRoom.newBuilder().setBytes(bytes));
    }

    /** See {@link Lag#allowanceMillis}. */
    public long allowanceMillis() {
        return peers.lag.allowanceMillis();
    }

    /** 0 until a node has answered. */
    public long cluster() {
        return generation;
    }

    public boolean isClosed() {
        return closed != null;
    }

    /** Sends a request once and asks for no answer. */
    public void post(Request.Builder request, boolean urgent) {
        Call call = new Call(request, timers.now() + GOODBYE_MILLIS, response -> {}, failure -> {});
        if (closed != null) {
            start(call);
            return;
        }
        if (voided.covers(request)) {
            return;
        }
        Peer peer = router.choose(call);
        peer.unconfirmed = true;
        if (urgent) {
            peers.send(peer, request.build());
        } else {
            peers.sendSoon(peer, request.build());
        }
    }

    /** Returns false if the call had already ended. What was sent may still take effect. */
    public boolean cancel(Call call) {
        detach(call);
        if (call.askingRoom != null) {
            cancel(call.askingRoom);
        }
        return pending.remove(call.request.getId()) != null;
    }

    private void send(Call call, Peer peer) {
        if (voided.covers(call.request)) {
            timers.after(0, () -> refuseVoided(call));
            return;
        }
        Request request = call.request.build();
        call.peer = peer;
        call.informant = null;
        call.sentAt = timers.now();
        call.bytes = request.getSerializedSize();
        peer.line.waitingBytes += call.bytes;
        peer.line.queuedBytes += call.bytes;
        call.wayStart = peer.line.arrivedBytes;
        call.wayEnd = peer.line.queuedBytes;
        if (peer.waiting++ == peer.parked) {
            peer.quietSince = timers.now();
        }
        peer.parked += call.isParked() ? 1 : 0;
        peers.send(peer, request);
    }

    private static void detach(Call call) {
        if (call.peer != null) {
            call.peer.waiting--;
            call.peer.parked -= call.isParked() ? 1 : 0;
            call.peer.line.waitingBytes -= call.bytes;
            call.peer = null;
        }
    }

    public void receive(Peer peer, Frame frame) {
        boolean accepted = router.cluster.accepts(frame);
        followGeneration();
        if (!accepted || (frame.getCluster() != generation && frame.getCluster() != 0)) {
            refuse(peer, frame);
            return;
        }
        peers.heard(peer);
        router.learn(peer, frame);
        for (Response sent : frame.getResponsesList()) {
            Call call = pending.get(sent.getId());
            if (call != null) {
                Response response = believed(sent, call, frame);
                if (response.getCode() == Response.Code.OK && !call.waitsForOthers()) {
                    peers.lag.answered(response.getId(), call.peer == peer ? call.sentAt : call.firstSentAt);
                }
                router.learn(call, frame.getFrom(), response);
                answer(call, peer, frame.getFrom(), response);
                if (response.getForwards() > 0 || response.getCode() == Response.Code.RETRY) {
                    tables.misrouted();
                }
            }
        }
        tables.heardOf(peer, frame.getTableVersion());
    }

    /** A node below an operation's level may answer OK though it has not understood it. */
    private Response believed(Response response, Call call, Frame frame) {
        int level = Operation.of(call.request).featureLevel();
        if (response.getCode() != Response.Code.OK || frame.getSupportedLevel() >= level) {
            return response;
        }
        // If the cluster has that level, this node is shut out of it, and another will do.
        return Response.newBuilder()
                .setCode(router.recordedLevel() >= level ? Response.Code.RETRY : Response.Code.UNSUPPORTED)
                .setDetail(FeatureLevel.advice(level))
                .build();
    }

    private void refuse(Peer peer, Frame frame) {
        if (!router.cluster.isEarlier(frame.getCluster())) {
            boolean rival = frame.hasLineage()
                    && frame.getLineage().getCluster()
                            == router.cluster.lineage().getCluster();
            peers.heardForeigner(
                    peer, rival ? "it was recovered apart from this store's cluster" : "it belongs to another cluster");
            disconnected(peer, peer.trouble);
            return;
        }
        disconnected(peer, "it is from before a recovery of the cluster");
        // It may be cut off from every node that knows.
        if (!frame.getResponsesList().stream().allMatch(response -> response.getId() == Peers.TELLING_ID)) {
            peers.tell(peer, router.cluster.lineage());
        }
    }

    private void followGeneration() {
        long known = router.cluster.id();
        if (known == generation) {
            return;
        }
        boolean recovered = generation != 0;
        generation = known;
        if (recovered) {
            voided.addAll(pending.values());
            peers.dropUnsent(voided::covers);
            List.copyOf(pending.values()).stream()
                    .filter(call -> voided.covers(call.request))
                    .forEach(this::refuseVoided);
        }
    }

    private void refuseVoided(Call call) {
        if (cancel(call)) {
            call.answered.accept(Voided.ANSWER);
        }
    }

    private void answer(Call call, Peer peer, int node, Response response) {
        switch (response.getCode()) {
            case PREVIEW -> call.answered.accept(response);
            case OK, CONFLICT, ROLLED_BACK, UNDECIDED, TOO_OLD, NOT_PENDING -> {
                cancel(call);
                call.answered.accept(response);
            }
            case INVALID, FORBIDDEN, UNSUPPORTED, UNRECOGNIZED ->
                fail(call, new RefusedException(reason(peer, response)));
            case RETRY, OVERLOADED, DISK_FULL, WRONG_CLUSTER, NOT_INITIALIZED -> {
                // An earlier copy's refusal says nothing about the copy that is under way.
                if (call.peer == peer) {
                    boolean fromLeader = node != 0 && response.getRoute().getLeader() == node;
                    boolean busy = response.getCode() == Response.Code.OVERLOADED
                            || response.getCode() == Response.Code.DISK_FULL;
                    call.rotation += fromLeader || (busy && call.isKeyed()) ? 0 : 1;
                    call.detail = reason(peer, response);
                    call.shortage = response.getReason();
                    boolean held = timers.now() - call.sentAt >= HELD_MILLIS && !busy;
                    if (held) {
                        call.askForLess();
                    }
                    retry(call, held);
                }
            }
        }
    }

    private static String reason(Peer peer, Response response) {
        return response.getDetail().isEmpty() ? peer.address + " answered " + response.getCode() : response.getDetail();
    }

    public void disconnected(Peer peer, String reason) {
        peers.disconnected(peer, reason);
        if (peer.waiting == 0) {
            return;
        }
        boolean replaced = router.isReplaced();
        for (Call call : List.copyOf(pending.values())) {
            if (call.peer == peer && replaced) {
                fail(
                        call,
                        new RefusedException(
                                "this store's cluster has been replaced: its addresses now lead to another. To use that one, open a new store"));
            } else if (call.peer == peer && call.request.hasInspect()) {
                // That the node can't be reached is the answer.
                fail(call, new UnavailableException(peer.address + ": " + reason));
            } else if (call.peer == peer) {
                leaveSuspect(call, peer, false);
            }
        }
    }

    private void leaveSuspect(Call call, Peer peer, boolean atOnce) {
        call.trouble = peer.address + ": " + peer.trouble;
        call.rotation++;
        retry(call, atOnce);
    }

    private void retry(Call call, boolean atOnce) {
        detach(call);
        tally.retries++;
        call.retries++;
        Runnable resend = () -> {
            if (pending.containsKey(call.request.getId())) {
                sendWithRoom(call);
            }
        };
        if (atOnce) {
            resend.run();
        } else {
            timers.after(1 + backoff.millis(call.retries), resend);
        }
    }

    private void fail(Call call, StoreException failure) {
        if (cancel(call)) {
            call.failed.accept(failure);
        }
    }

    private boolean sweep() {
        long now = timers.now();
        long pause = now - sweptAt >= PAUSE_MILLIS ? now - sweptAt : 0;
        sweptAt = now;
        peers.watchSilence(pause);
        List<Call> expired = new ArrayList<>();
        for (Call call : List.copyOf(pending.values())) {
            call.sentAt = Math.min(now, call.sentAt + pause);
            if (call.peer != null) {
                streamedAt = Math.max(streamedAt, call.peer.streamedAt);
            }
            if (call.deadline <= now && !isPageOnItsWay(call, now)) {
                expired.add(call);
            } else if (call.peer != null) {
                checkOn(call, call.peer);
            }
        }
        expired.forEach(router::timedOut);
        expired.forEach(call -> fail(call, timedOut(call)));
        return !pending.isEmpty();
    }

    /**
     * Answers are still arriving, and it was never refused, or its node would have refused this copy by now. Until a node
     * has had the time to refuse it, only the answers on its own connection count.
     */
    private boolean isPageOnItsWay(Call call, long now) {
        return call.isPage()
                && streamedAt > now - LOST_MILLIS
                && (call.firstSentAt <= now - LOST_MILLIS || (call.peer != null && call.peer.isStreaming(now)))
                && (call.detail.isEmpty() || (call.peer != null && call.sentAt <= now - LOST_MILLIS))
                && (now - call.firstSentAt) / MOST_TIMEOUTS_PER_PAGE < call.deadline - call.firstSentAt;
    }

    private void checkOn(Call call, Peer peer) {
        long leftAt = call.leftAt(peer, timers.now());
        long waited = timers.now() - Math.max(leftAt + call.bytes / Peers.SLOWEST_BYTES_PER_MILLI, peer.streamedAt);
        if (call.isPage() && peer.streamedAt > call.sentAt && streamedAt > peer.streamedAt) {
            // On a full link one connection stalls while the others go on, and a copy would only add to their load.
            waited -= Math.min(peer.streamedAt - call.sentAt, LONGEST_STALL_MILLIS);
        }
        if (peer.suspect && waited >= HELD_MILLIS && !router.choose(call).suspect) {
            leaveSuspect(call, peer, true);
        } else if (waited
                >= LOST_MILLIS + peers.lag.allowanceMillis() + peer.line.waitingBytes / Peers.SLOWEST_BYTES_PER_MILLI) {
            call.rotation++;
            retry(call, true);
        }
    }

    public static UnavailableException timedOut(Call call) {
        return new UnavailableException("timed out: " + call.explanation(), call.shortage());
    }

    public static UnavailableException closedError() {
        return new UnavailableException("the store is closed");
    }

    public void flush() {
        followGeneration();
        peers.flush(generation);
        if (closed != null && !closed.isDone() && pending.isEmpty()) {
            peers.closeAll();
            closed.complete(null);
        }
    }

    /** Fails reads and prewrites at once, and completes when commits and rollbacks have reached the nodes. */
    public CompletableFuture<Void> close() {
        if (closed == null) {
            closed = new CompletableFuture<>();
            for (Call call : List.copyOf(pending.values())) {
                if (!call.isFinishing()) {
                    fail(call, closedError());
                }
            }
            for (Peer peer : peers.unconfirmed()) {
                // A connection keeps its order, so the answer to a ping confirms all that went before.
                Call ping = new Call(Request.newBuilder(), timers.now() + GOODBYE_MILLIS, pong -> {}, failure -> {});
                ping.addressee = peer;
                start(ping);
            }
        }
        return closed;
    }

    public static Request.Builder request(ByteString key, long timestamp) {
        return Request.newBuilder().setKey(key).setTimestamp(timestamp);
    }
}
