package io.lhstore.transport.link;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Address;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The agent's end of a worker's trunk. */
final class WorkerEnd extends Trunk {
    private static final int MOST_ROUTES = 4096;
    private static final int LONGEST_ADDRESS = 300;

    /** Nodes keep their long answers while the worker has this much to read. */
    private static final int HOLD_BYTES = 1 << 20;

    /** Then nodes stop keeping them, as they would for a client of their own. */
    private static final int STUCK_TICKS = 10;

    private final Switchboard board;
    private final String identity;
    private final IntObjectMap<Route> routes = new IntObjectHashMap<>();
    private final Set<Route> held = new LinkedHashSet<>();
    private final AnswerSets answers = new AnswerSets();
    private int stuckTicks;

    /** The board will call {@link #release}. */
    private boolean awaitsRelease;

    WorkerEnd(Switchboard board, Socket socket, String identity) {
        super(socket);
        this.board = board;
        this.identity = identity;
    }

    @Override
    protected void received(Kind kind, int number) throws IOException {
        // A route may have ended while its records were on their way.
        Route route = routes.get(number);
        switch (kind) {
            case FRAME, TIMESTAMPS -> {
                if (route != null) {
                    pass(kind, route);
                }
            }
            case OPEN -> open(number, text());
            case CLOSE -> {
                if (route != null) {
                    forget(route);
                    route.node().leave(route);
                }
            }
            case TOGETHER -> answers.expect(body(), length());
            case PING -> send(Kind.PING, 0, "");
            default -> throw unexpected(kind);
        }
        checkShare();
    }

    private void pass(Kind kind, Route route) throws IOException {
        if (!namesCluster()) {
            // Any cluster would serve it, and the address may mean another one to the worker.
            turnAway(route, "a worker must find its cluster directly");
        } else if (!route.node().hasRoomFor(length())) {
            turnAway(route, "the agent's connection to that node is full");
        } else if (kind == Kind.FRAME) {
            board.framesPassed++;
            passTo(route.node(), route.atNode(), false);
        } else {
            route.node().combine(route, frame());
        }
    }

    private void turnAway(Route route, String reason) {
        end(route, Kind.CLOSE, reason);
        route.node().leave(route);
    }

    private void open(int number, String process) throws IOException {
        if (routes.containsKey(number) || process.length() > LONGEST_ADDRESS) {
            throw new IOException("a route is opened twice, or to no address");
        }
        try {
            var unused = Address.parse(process);
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        NodeEnd node = routes.size() < MOST_ROUTES ? board.reach(process) : null;
        if (node == null) {
            board.detours++;
            send(Kind.CLOSE, number, "the agent has no connection to that node");
        } else {
            routes.put(number, node.join(this, number, identity));
        }
    }

    void opened(int route) {
        send(Kind.OPENED, route, AnswerSets.OFFER);
    }

    /** Takes the frame or piece that the route's node end is reading. */
    void take(Kind kind, Route route) {
        NodeEnd node = route.node();
        boolean waits =
                kind == Kind.FRAME && !answers.isEmpty() && answers.canWait(node.uncheckedBody(), node.length());
        node.passTo(this, route.atWorker(), waits);
        took(waits);
        if (kind != Kind.FRAME) {
            // The ids in a long frame are not seen.
            answers.forget();
            holdIfBehind(route);
        }
    }

    /** Takes a frame with one answer, that the agent has made. */
    void take(Frame frame, Route route) {
        Response answer = frame.getResponses(0);
        boolean waits = answers.canWait(answer.getId(), answer.getCode() == Response.Code.OK);
        send(Kind.FRAME, route.atWorker(), frame, waits);
        took(waits);
    }

    private void took(boolean waits) {
        if (waits) {
            board.answersHeld++;
            if (!awaitsRelease) {
                awaitsRelease = true;
                board.releaseSoon(this);
            }
        }
        checkShare();
    }

    /** The rest of a set may be lost, or wait for a lock. */
    void release() {
        awaitsRelease = false;
        if (holdsRecords()) {
            askForWrite(false);
        }
    }

    /** After each record for the worker. One that reads nothing loses its trunk before it takes others' memory. */
    private void checkShare() {
        if (!isClosed() && board.isOverShare(backlog())) {
            board.detours += routes.size();
            close("it does not read its answers");
        }
    }

    /** After each piece for the worker. */
    private void holdIfBehind(Route route) {
        if (backlog() > HOLD_BYTES && held.add(route)) {
            route.node().send(Kind.HOLD, route.atNode(), "");
            route.node().askForWrite(true);
        }
    }

    @Override
    protected void advanced(int bytes) {
        stuckTicks = 0;
        if (!held.isEmpty() && backlog() <= HOLD_BYTES / 2) {
            held.forEach(route -> route.node().send(Kind.RESUME, route.atNode(), ""));
            held.clear();
        }
    }

    void tick() {
        answers.forget();
        if (backlog() > 0 && ++stuckTicks >= STUCK_TICKS) {
            close("it does not read its answers");
        }
    }

    /** Tells the worker, and not the node. */
    void end(Route route, Kind how, String reason) {
        forget(route);
        board.detours++;
        send(how, route.atWorker(), reason);
    }

    private void forget(Route route) {
        routes.remove(route.atWorker());
        held.remove(route);
        answers.forget();
    }

    @Override
    protected void backlogChanged(long bytes) {
        board.backlog += bytes;
    }

    @Override
    protected void ended(String reason) {
        board.workers.remove(this);
        List.copyOf(routes.values()).forEach(route -> route.node().leave(route));
        routes.clear();
    }
}
