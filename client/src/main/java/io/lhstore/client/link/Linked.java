package io.lhstore.client.link;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Transport;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Address;
import io.lhstore.transport.link.AnswerSets;
import io.lhstore.transport.link.Kind;
import io.lhstore.transport.link.Switchboard;
import io.lhstore.transport.link.Trunk;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends an engine's frames through the link agent, and directly whenever that does not serve. Every request may be sent
 * again, so a change of way costs only time. Everything here runs on the engine's thread.
 *
 * <p>An address may lead the agent elsewhere than this process. So only frames that name their cluster go through it,
 * which other clusters refuse, and the engine learns of a cluster or a generation only directly.
 */
public final class Linked implements Transport {
    /** In ticks, so that a pause of this process is not blamed on the agent. */
    private static final int TICK_MILLIS = 100;

    private static final int PING_TICKS = 2;
    private static final int SILENT_TICKS = 5;

    private static final int RETRY_MILLIS = 1000;
    private static final int FOLLOW_MILLIS = 1000;

    /** By then the agent's other workers have left that connection too, and its next one looks the name up again. */
    private static final int AVOID_MILLIS = 10_000;

    private static final int KEEP_DIRECT_MILLIS = 30_000;

    /** All workers of a machine lose their agent at once, and a TLS handshake with each node would take them seconds. */
    private static final int BETWEEN_CONNECTS_MILLIS = 1000;

    private static final int ALL_CONNECTS_MILLIS = 20_000;

    /** The engine's thread and clock, and its way to the agent. */
    public interface Surroundings {
        long millis();

        void after(int millis, Runnable task);

        /** Queues an event for the engine, which must not be entered while it is sending. */
        void tell(Consumer<Engine> event);

        default void deliver(String address, Frame frame) {
            tell(engine -> engine.receive(address, frame));
        }

        /** The certificate that a new trunk would show the agent, or null without TLS. */
        default @Nullable X509Certificate certificate() {
            return null;
        }

        /** Gives the trunk a socket, greets, and connects later. */
        <T extends Trunk> T dial(Function<Trunk.Socket, T> trunk);
    }

    private final Transport direct;
    private final Surroundings around;
    private final Map<String, Way> byProcess = new HashMap<>();
    private final Map<String, Way> byAddress = new HashMap<>();
    private @Nullable Agent agent;

    /** The last trunk failed, so frames don't wait for the next. */
    private boolean doubted;

    /** As the last frame named it. */
    private long cluster;

    private long dialAt = Long.MIN_VALUE;
    private long lastConnectAt = Long.MIN_VALUE;
    private long reportAt = Long.MIN_VALUE;

    public Linked(Transport direct, Surroundings around) {
        this.direct = direct;
        this.around = around;
    }

    @Override
    public void send(String address, Frame frame) {
        long now = around.millis();
        Way way = wayTo(address);
        way.usedAt = now;
        cluster = frame.getCluster();
        if (cluster == 0) {
            sendDirectly(way, frame);
            return;
        }
        if (frame.getSerializedSize() > Trunk.RECORD_BYTES) {
            way.directUntil = now + FOLLOW_MILLIS;
        }
        if (agent == null && now >= dialAt) {
            agent = around.dial(Agent::new);
        }
        if (agent != null && way.route == 0 && now >= way.askAt) {
            agent.open(way);
        }
        if (agent == null || way.route == 0 || now < way.directUntil || (!way.open && (doubted || way.doubted))) {
            sendDirectly(way, frame);
        } else if (way.open) {
            agent.pass(way, frame, now);
        } else {
            way.held.add(frame);
            agent.expectAnswer();
        }
    }

    private Way wayTo(String address) {
        Way way = byAddress.get(address);
        if (way == null) {
            way = byProcess.computeIfAbsent(Loops.process(address), Way::new);
            way.loops.add(address);
            byAddress.put(address, way);
        }
        return way;
    }

    @Override
    public boolean defers(String address) {
        // Every call asks, so the usual answer reads no clock.
        if (lastConnectAt == Long.MIN_VALUE) {
            return false;
        }
        long now = around.millis();
        lastConnectAt = now < lastConnectAt ? lastConnectAt : Long.MIN_VALUE;
        Way way = byProcess.get(Loops.process(address));
        // A node that has not been needed yet comes last.
        return way == null ? doubted && now < lastConnectAt : now < way.connectAt;
    }

    private void sendDirectly(Way way, Frame frame) {
        way.connectAt = Long.MIN_VALUE;
        way.closeDirectAt = around.millis() + KEEP_DIRECT_MILLIS;
        direct.send(way.address(frame.getToLoop()), frame);
    }

    @Override
    public void sendAside(String address, Frame frame) {
        wayTo(address).closeDirectAt = around.millis() + KEEP_DIRECT_MILLIS;
        direct.sendAside(address, frame);
    }

    @Override
    public long backlogBytes(String address) {
        return direct.backlogBytes(address);
    }

    /** A connection of its own may lead to another of the name's addresses. */
    @Override
    public void passOver(String address) {
        Way way = wayTo(address);
        direct.passOver(address);
        if (agent != null && way.route != 0 && !Address.parse(way.process).isNumeric()) {
            agent.avoid(way);
        }
    }

    /** The engine closes a way that it has just used only if that leads to another cluster. */
    @Override
    public void close(String address) {
        Way way = byAddress.remove(address);
        if (way != null && way.loops.remove(address) && way.loops.isEmpty()) {
            way.held.clear();
            if (agent != null && way.route != 0) {
                agent.leave(way);
            }
            way.askAt = way.usedAt + AVOID_MILLIS;
            if (way.askAt <= around.millis()) {
                byProcess.remove(way.process);
            }
        }
        direct.close(address);
    }

    @Override
    public boolean isShared() {
        return true;
    }

    @Override
    public void hangUp() {
        dialAt = Long.MAX_VALUE;
        List.copyOf(byAddress.keySet()).forEach(this::close);
        if (agent != null) {
            agent.close("the store is closed");
        }
    }

    @Override
    public boolean mayStart() {
        return direct.mayStart();
    }

    /** This end of the trunk to the agent. */
    private final class Agent extends Trunk {
        private final IntObjectMap<Way> routes = new IntObjectHashMap<>();
        private final @Nullable X509Certificate shown = around.certificate();
        private final AwaitedSets sets = new AwaitedSets();
        private boolean holdsAnswers;
        private int lastRoute;
        private boolean expecting;
        private boolean ticking;
        private int silentTicks;

        Agent(Socket socket) {
            super(socket);
        }

        void open(Way way) {
            way.route = ++lastRoute;
            routes.put(way.route, way);
            send(Kind.OPEN, way.route, way.process);
            expectAnswer();
        }

        void leave(Way way) {
            send(Kind.CLOSE, way.route, "");
            goRound(way);
        }

        void avoid(Way way) {
            leave(way);
            way.askAt = around.millis() + AVOID_MILLIS;
        }

        void pass(Way way, Frame frame, long now) {
            expectAnswer();
            if (now >= way.closeDirectAt && direct.backlogBytes(way.process) == 0) {
                way.closeDirectAt = Long.MAX_VALUE;
                way.loops.forEach(direct::close);
            }
            sets.sent(frame);
            int at = 0;
            while (at < frame.getRequestsCount() && !isForCombining(frame.getRequests(at), now)) {
                at++;
            }
            if (at == frame.getRequestsCount()) {
                send(Kind.FRAME, way.route, frame);
            } else if (frame.getRequestsCount() == 1) {
                send(Kind.TIMESTAMPS, way.route, frame);
            } else {
                Frame.Builder part = frame.toBuilder();
                send(Kind.FRAME, way.route, part.removeRequests(at).build());
                part.clearRequests().addRequests(frame.getRequests(at));
                send(Kind.TIMESTAMPS, way.route, part.build());
            }
        }

        /** Once a second an open snapshot is reported apart, so that nodes can say whose it is. */
        private boolean isForCombining(Request request, long now) {
            if (request.getTimestamps().getOldestOpen() != 0 && now >= reportAt) {
                reportAt = now + RETRY_MILLIS;
                return false;
            }
            return Switchboard.canCombine(request);
        }

        void expectAnswer() {
            expecting = true;
            if (!ticking) {
                ticking = true;
                around.after(TICK_MILLIS, this::tick);
            }
        }

        private void tick() {
            ticking = false;
            if (!expecting || isClosed()) {
                return;
            }
            if (++silentTicks == PING_TICKS) {
                send(Kind.PING, 0, "");
            }
            if (silentTicks < SILENT_TICKS || (Plants.isOn("link-hang-unnoticed") && isGreeted())) {
                expectAnswer();
            } else {
                close("no answer");
            }
        }

        @Override
        protected void beforeWrite() {
            sets.name(this, holdsAnswers);
        }

        @Override
        protected void greeted() {
            doubted = false;
            byProcess.values().stream()
                    .filter(way -> way.route == 0 && around.millis() < way.connectAt)
                    .forEach(this::open);
        }

        @Override
        protected void received(Kind kind, int route) throws IOException {
            // An answer may be one of several, so only that to a ping ends the watch. The engine's own pings renew it.
            expecting &= kind != Kind.PING;
            silentTicks = 0;
            Way way = routes.get(route);
            if (way == null) {
                return;
            }
            switch (kind) {
                case FRAME -> deliver(way, frame());
                case PIECE, LAST_PIECE -> addPiece(way, kind == Kind.LAST_PIECE);
                case OPENED -> {
                    holdsAnswers = text().contains(AnswerSets.OFFER);
                    way.open = true;
                    way.connectAt = Long.MIN_VALUE;
                    way.doubted = false;
                    way.held.forEach(frame -> pass(way, frame, around.millis()));
                    way.held.clear();
                }
                case CLOSE -> turnedAway(way);
                case BROKEN -> broken(way, text());
                default -> throw unexpected(kind);
            }
        }

        /** Nodes judge every route by the certificate of the trunk's handshake, which may have been revoked since. */
        private void turnedAway(Way way) {
            goRound(way);
            if (!Objects.equals(shown, around.certificate())) {
                close("the certificate has been renewed");
            }
        }

        /** A new route may have joined an idle connection from before the node's machine last started. */
        private void broken(Way way, String reason) {
            if (way.answered) {
                end(way);
                way.loops.forEach(address -> around.tell(engine -> engine.disconnected(address, reason)));
            } else {
                goRound(way);
            }
        }

        private void addPiece(Way way, boolean last) throws IOException {
            ByteString pieces = way.pieces.concat(ByteString.copyFrom(body(), 0, length()));
            if (pieces.size() > Limits.FRAME_BYTES) {
                throw new IOException("a frame is too long");
            }
            way.pieces = last ? ByteString.EMPTY : pieces;
            if (last) {
                deliver(way, Frame.parseFrom(pieces));
            } else {
                way.loops.forEach(address -> around.tell(engine -> engine.receiving(address)));
            }
        }

        private void deliver(Way way, Frame frame) {
            if (isForeign(frame)) {
                avoid(way);
            } else {
                way.answered = true;
                sets.received(frame);
                around.deliver(way.address(frame.getFromLoop()), frame);
            }
        }

        /** What a node's sockets answer by themselves names no cluster either. */
        private boolean isForeign(Frame frame) {
            return frame.getCluster() == 0
                    ? frame.getResponsesList().stream()
                            .anyMatch(answer -> answer.getCode() == Response.Code.NOT_INITIALIZED)
                    : frame.getCluster() != cluster;
        }

        /** The node is not to blame. */
        private void goRound(Way way) {
            if (way.open || around.millis() < way.connectAt) {
                way.held.clear();
                way.loops.forEach(address -> around.tell(engine -> engine.rerouted(address)));
            }
            end(way);
        }

        private void end(Way way) {
            routes.remove(way.route);
            way.route = 0;
            way.open = false;
            way.answered = false;
            way.doubted = true;
            way.askAt = around.millis() + RETRY_MILLIS;
            way.pieces = ByteString.EMPTY;
            way.held.forEach(frame -> sendDirectly(way, frame));
            way.held.clear();
        }

        @Override
        protected void ended(String reason) {
            agent = null;
            doubted = true;
            dialAt = Math.max(dialAt, around.millis() + RETRY_MILLIS);
            connectInTurn();
            // Those that have a connection come first, so that the forwarder is no longer suspect when it is needed.
            routes.values().stream()
                    .sorted(Comparator.comparingLong(way -> way.connectAt))
                    .toList()
                    .forEach(this::goRound);
        }

        private void connectInTurn() {
            List<Way> unconnected = routes.values().stream()
                    .filter(way -> isGreeted() && way.closeDirectAt == Long.MAX_VALUE)
                    .toList();
            long turn = around.millis();
            for (Way way : unconnected) {
                turn += Math.min(BETWEEN_CONNECTS_MILLIS, ALL_CONNECTS_MILLIS / unconnected.size());
                way.connectAt = turn;
                lastConnectAt = Math.max(lastConnectAt, turn);
            }
        }
    }
}
