package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.waiting.Backoff;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client's calls: each copy goes in a frame to the node that the router picks, and only this generation is believed. */
public final class RemoteCalls extends Calls {
    private final Peers peers;
    private final Router router;
    private final TableFetcher tables;
    private final LateCalls late;
    private final ByteString client;
    /** The generation that the pending calls are for. Another engine of the store may be the first to learn of the next. */
    private long generation;

    public RemoteCalls(Timers timers, Peers peers, Router router, Backoff backoff, Tally tally, ByteString client) {
        super(timers, peers.lag, backoff, tally);
        this.client = client;
        this.peers = peers;
        this.router = router;
        this.tables = new TableFetcher(timers, router, this::start);
        this.late = new LateCalls(this, peers, router);
    }

    @Override
    public long cluster() {
        return generation;
    }

    @Override
    public void start(Call call) {
        if (call.addressee == null && router.lacksTable() && !isClosed()) {
            tables.fetchSoon();
        }
        if (call.operation.target() == Operation.Target.BUCKET || call.request.hasCoordinate()) {
            call.request.setClient(client);
        }
        super.start(call);
    }

    @Override
    void send(Call call) {
        Peer peer = router.choose(call);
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

    @Override
    void sendUnanswered(Request.Builder request, boolean urgent) {
        if (voided.covers(request)) {
            return;
        }
        Peer peer = router.choose(new Call(request, timers.now(), Call.NOBODY));
        peer.unconfirmed = true;
        if (urgent) {
            peers.send(peer, request.build());
        } else {
            peers.sendSoon(peer, request.build());
        }
    }

    @Override
    void detach(Call call) {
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
        Peer impostor = router.impostor(peer, frame);
        if (impostor != null) {
            String reason = "it leads to the node " + impostor.address;
            peers.heardAnother(peer, reason);
            List.copyOf(peer.line.peers).forEach(loop -> disconnected(loop, reason));
            return;
        }
        peers.heard(peer);
        router.learn(peer, frame);
        for (int i = 0; i < frame.getResponsesCount(); i++) {
            Response sent = frame.getResponses(i);
            Call call = pending.get(sent.getId());
            if (call != null) {
                answer(call, peer, frame.getFrom(), believed(sent, call, frame));
            }
        }
        tables.heardOf(peer, frame.getTableVersion());
        if (frame.getCluster() == 0 && peer.listed && isOfNoCluster(frame)) {
            peers.heardNodeInNoCluster(peer);
        }
    }

    /** What a node's sockets answer by themselves names no cluster either. */
    private static boolean isOfNoCluster(Frame frame) {
        return frame.getResponsesList().stream().anyMatch(answer -> answer.getCode() == Response.Code.NOT_INITIALIZED);
    }

    private void answer(Call call, Peer peer, int node, Response response) {
        router.learn(call, node, response);
        router.cluster.learn(generation, call.request, response);
        boolean latest = call.peer == peer;
        if (latest && call.retries == 0 && peer.line.waitingBytes == call.bytes) {
            // Nothing else is on its way there, and no sweep may come to find that out.
            peer.line.arrivedBytes = peer.line.queuedBytes;
        }
        // An earlier copy's refusal says nothing about the copy that is under way.
        if (!deliver(call, response, latest ? call.sentAt : call.firstSentAt, peer.address) && latest) {
            boolean fromLeader = node != 0 && response.getRoute().getLeader() == node;
            call.rotation += fromLeader || (isBusy(response) && call.isKeyed()) ? 0 : 1;
            retryAfter(response, call, peer.address);
        }
        if (response.getForwards() > 0 || response.getCode() == Response.Code.RETRY) {
            tables.misrouted();
        }
    }

    /** A node below an operation's level may answer OK though it has not understood it. */
    private Response believed(Response response, Call call, Frame frame) {
        int level = call.operation.featureLevel();
        boolean judged = response.getCode() == Response.Code.OK || response.getCode() == Response.Code.UNSUPPORTED;
        if (!judged || frame.getSupportedLevel() >= level) {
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
            voided.addAll(pending.toList());
            peers.dropUnsent(voided::covers);
            pending.toList().stream()
                    .filter(call -> voided.covers(call.request))
                    .forEach(this::refuseVoided);
        }
    }

    private void refuseVoided(Call call) {
        if (cancel(call)) {
            call.caller.answered(call, Voided.ANSWER);
        }
    }

    public void disconnected(Peer peer, String reason) {
        peers.disconnected(peer, reason);
        if (peer.waiting == 0) {
            return;
        }
        boolean replaced = router.isReplaced();
        for (Call call : pending.toList()) {
            if (call.peer == peer && replaced) {
                fail(
                        call,
                        new RefusedException(
                                "this store's cluster has been replaced: its addresses now lead to another. To use that one, open a new store",
                                RefusedException.REPLACED));
            } else if (call.peer == peer && call.request.hasInspect()) {
                // That the node can't be reached is the answer.
                fail(call, new UnavailableException(peer.address + ": " + reason));
            } else if (call.peer == peer) {
                leaveSuspect(call, peer, false);
            }
        }
    }

    public void rerouted(Peer peer) {
        peer.suspect &= peer.foreign;
        peer.quietSince = timers.now();
        if (peer.waiting > 0) {
            pending.toList().stream().filter(call -> call.peer == peer).toList().forEach(call -> {
                // It has tried one node after another while the agent hung.
                call.rotation = peers.isDeferred(peer) ? 0 : call.rotation;
                retry(call, true);
            });
        }
        if (peers.isDeferred(peer)) {
            // Or each would cost a handshake when it has lingered long enough.
            peers.withdrawUnanswered(peer).forEach(request -> sendUnanswered(request.toBuilder(), true));
        }
    }

    void leaveSuspect(Call call, Peer peer, boolean atOnce) {
        call.trouble = peer.address + ": " + peer.trouble;
        call.rotation++;
        retry(call, atOnce);
    }

    @Override
    List<Call> watch(List<Call> all, long pause) {
        return late.watch(all, pause);
    }

    @Override
    void sendGathered() {
        followGeneration();
        peers.flush(generation);
    }

    @Override
    public CompletableFuture<Void> close() {
        boolean wasOpen = !isClosed();
        CompletableFuture<Void> delivered = super.close();
        if (wasOpen) {
            for (Peer peer : peers.unconfirmed()) {
                // A connection keeps its order, so the answer to a ping confirms all that went before.
                Call ping = new Call(Request.newBuilder(), timers.now() + GOODBYE_MILLIS, Call.NOBODY);
                ping.addressee = peer;
                start(ping);
            }
        }
        return delivered;
    }

    @Override
    void hangUp() {
        peers.closeAll();
    }
}
