package io.lhstore.transport.link;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.Address;
import io.lhstore.transport.Identity;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;

/** The agent's end of its trunk to one process. It lasts while some worker has a route there. */
final class NodeEnd extends Trunk {
    private static final int OPENING_TICKS = 6;
    private static final int REDIAL_TICKS = 2;

    /** A node that does not serve links logs each attempt. */
    private static final int REDIAL_OLD_NODE_TICKS = 40;

    /** Beyond this backlog only short frames are taken, so whoever fills the connection is the one to go round it. */
    private static final int CROWDED_BYTES = 1 << 20;

    private static final int SHORT_FRAME_BYTES = 16 << 10;
    private static final int FULL_BYTES = 4 << 20;

    private final Switchboard board;
    private final String process;
    private final IntObjectMap<Route> routes = new IntObjectHashMap<>();
    /** The routes on which the node has answered, and whose workers' certificates it has thus accepted. */
    private final IntObjectMap<Route> accepted = new IntObjectHashMap<>();

    private final TimestampBatches batches;
    private int lastRoute = Gateway.AGENT;
    private int ticks;
    /** The name has led to another node. */
    private boolean misled;

    NodeEnd(Switchboard board, Socket socket, String process) {
        super(socket);
        this.board = board;
        this.process = process;
        batches = new TimestampBatches(board, this);
    }

    boolean isServing() {
        return isGreeted() && !isClosed();
    }

    Route join(WorkerEnd worker, int atWorker, String identity) {
        Route route = new Route(worker, atWorker, this, ++lastRoute);
        routes.put(route.atNode(), route);
        send(Kind.OPEN, route.atNode(), identity);
        if (isGreeted()) {
            worker.opened(atWorker);
        }
        return route;
    }

    /** Tells the node, and not the worker. */
    void leave(Route route) {
        routes.remove(route.atNode());
        accepted.remove(route.atNode());
        send(Kind.CLOSE, route.atNode(), "");
        if (routes.isEmpty() && isGreeted()) {
            close("no worker needs it");
        }
    }

    boolean hasRoomFor(int bytes) {
        return backlog() <= (bytes <= SHORT_FRAME_BYTES ? FULL_BYTES : CROWDED_BYTES) && !board.isOverShare(backlog());
    }

    /** A batch goes under the agent's own certificate, so only workers that the node has accepted join one. */
    void combine(Route route, Frame requests) throws IOException {
        if (accepted.containsKey(route.atNode())) {
            batches.add(route, requests);
            askForWrite(false);
        } else {
            send(Kind.FRAME, route.atNode(), requests);
        }
    }

    @Override
    protected void beforeWrite() {
        batches.send();
    }

    @Override
    protected void greeted() {
        if (!Address.parse(process).isNumeric()) {
            send(Kind.FRAME, Gateway.AGENT, Identity.QUESTION);
        }
        routes.values().forEach(route -> route.worker().opened(route.atWorker()));
        if (routes.isEmpty()) {
            close("no worker needs it");
        }
    }

    @Override
    protected void received(Kind kind, int number) throws IOException {
        Route route = routes.get(number);
        switch (kind) {
            case FRAME, PIECE, LAST_PIECE -> {
                if (route != null) {
                    accepted.put(number, route);
                    board.framesPassed += kind == Kind.PIECE ? 0 : 1;
                    route.worker().take(kind, route);
                } else if (number == Gateway.AGENT && kind == Kind.FRAME) {
                    hear(frame());
                }
            }
            case CLOSE -> {
                if (route != null) {
                    route.worker().end(route, Kind.CLOSE, text());
                    leave(route);
                }
            }
            default -> throw unexpected(kind);
        }
    }

    private void hear(Frame frame) {
        Identity reached = Identity.answeredIn(frame);
        // Workers know their cluster, and check that themselves.
        String mismatch = reached == null ? null : reached.mismatch(new Identity(process, 0));
        if (mismatch == null) {
            batches.share(frame);
        } else {
            misled = true;
            close(mismatch);
        }
    }

    void tick() {
        ticks++;
        batches.tick();
        if (isClosed() && ticks >= (isMismatched() ? REDIAL_OLD_NODE_TICKS : REDIAL_TICKS)) {
            board.nodes.remove(process);
        } else if (!isGreeted() && ticks >= OPENING_TICKS) {
            close("no answer");
        } else if (lastRoute < 0) {
            close("the routes' numbers are used up");
        }
    }

    @Override
    protected void backlogChanged(long bytes) {
        board.backlog += bytes;
    }

    @Override
    protected void ended(String reason) {
        ticks = 0;
        boolean served = isGreeted() && !misled;
        if (served) {
            board.nodes.remove(process);
        }
        routes.values().forEach(route -> route.worker().end(route, served ? Kind.BROKEN : Kind.CLOSE, reason));
        routes.clear();
    }
}
