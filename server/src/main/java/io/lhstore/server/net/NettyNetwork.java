package io.lhstore.server.net;

import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.Address;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.FrameEncoder;
import io.lhstore.transport.Identity;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.util.concurrent.PromiseCombiner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's sockets, which its loops share, each through a {@link LoopNetwork}. They belong to one thread, which lends
 * them to {@link SocketThread}s under load. That is the loop itself if there is only one. Else it runs no node, so that
 * no loop's traffic waits for another loop.
 */
public final class NettyNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

    final Resends resends = new Resends();
    final Revocations revocations = new Revocations();
    /** The clients behind link agents, numbered like connections. */
    final Map<Long, Outlet> workers = new ConcurrentHashMap<>();

    private final NodeLoop loop;
    private final NetworkConfig config;
    private final String self;
    private final ObjLongConsumer<Request.OperationCase> requestNanos;
    private final Traffic traffic;
    private final Seats seats;
    private final Handshakes handshakes;
    private final Map<Long, Connection> connections = new ConcurrentHashMap<>();
    private final Set<Channel> agents = ConcurrentHashMap.newKeySet();
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final List<LoopNetwork> loops;
    private final IntPredicate isFit;
    private final Arrivals arrivals;
    private final SocketThreads socketThreads;
    private final AtomicLong lastNumber = new AtomicLong();
    private @Nullable Channel port;
    private @Nullable CompletableFuture<Void> hungUp;

    public NettyNetwork(
            List<NodeLoop> nodes, NetworkConfig config, ObjLongConsumer<Request.OperationCase> requestNanos) {
        this.loop = nodes.size() == 1 ? nodes.getFirst() : NodeLoop.withoutNode();
        this.config = config;
        this.self = config.advertise().toString();
        this.requestNanos = requestNanos;
        this.traffic = new Traffic(config.bufferBytes());
        this.seats = new Seats(config.maxConnections(), Seats.openFileLimit(), traffic);
        this.handshakes = new Handshakes(config.bufferBytes() / 2, traffic);
        List<Inbox> inboxes = nodes.stream()
                .map(node -> new Inbox(node, traffic, nodes.size()))
                .toList();
        arrivals = Arrivals.fromSockets(inboxes);
        socketThreads = new SocketThreads(loop, inboxes, Runtime.getRuntime().availableProcessors());
        loops = IntStream.range(0, nodes.size())
                .mapToObj(index -> new LoopNetwork(this, traffic, inboxes, index))
                .toList();
        isFit = index -> of(index).isFit();
        nodes.forEach(node -> node.countClientsWith(this::clients));
        if (isShared()) {
            loop.countClientsWith(this::clients);
            loop.execute(() -> loop.endTurnsWith(arrivals::flush, nanos -> {}));
        }
    }

    /** The thread that the sockets belong to. It alone may listen, hang up, dial and read the metrics. */
    public NodeLoop loop() {
        return loop;
    }

    public LoopNetwork of(int index) {
        return loops.get(index);
    }

    /** Opens the port. A connection that turns out to be HTTP is handed to {@code http}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The sweep runs until the loop ends, and its failures stop the node.
    public ChannelFuture listen(BiConsumer<ChannelPipeline, Holder> http) {
        loop.scheduleWithFixedDelay(() -> loop.guard(this::sweep), 1, 1, TimeUnit.SECONDS);
        loop.scheduleWithFixedDelay(
                () -> socketThreads.review(clients()), 0, SocketThreads.REVIEW_MILLIS, TimeUnit.MILLISECONDS);
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel, http);
                    }
                })
                .bind(config.socket());
        port = bound.channel();
        return bound;
    }

    /** Closes the port and all connections for good, so that everybody turns to other nodes. */
    public CompletableFuture<Void> hangUp() {
        if (hungUp == null) {
            hungUp = new CompletableFuture<>();
            if (port != null) {
                var _ = port.close();
            }
            var closed = new PromiseCombiner(loop);
            List.copyOf(connections.values()).forEach(connection -> closed.add(connection.closing()));
            List.copyOf(agents).forEach(agent -> closed.add(agent.close()));
            CompletableFuture<Void> all = hungUp;
            closed.finish(loop.<Void>newPromise().addListener(done -> all.complete(null)));
        }
        return hungUp;
    }

    public Map<String, Long> metrics() {
        Map<String, Long> figures = traffic.metrics(
                connections.size() + agents.size(),
                socketThreads.inUse(),
                Math.max(loop.pressure(), socketThreads.pressure()));
        figures.put(
                "crowd_pressure_percent",
                Math.round(100 * Math.min(1, 2 * loop.pacing().pressure())));
        figures.put("link_agents", (long) agents.size());
        figures.put("linked_clients", (long) workers.size());
        return figures;
    }

    private void accept(Channel channel, BiConsumer<ChannelPipeline, Holder> http) {
        seats.arrived(channel);
        channel.closeFuture().addListener(closed -> loop.later(() -> seats.left(channel)));
        Transport.tune(channel);
        if (config.tls() != null) {
            handshakes.begin(channel, config.tls());
        }
        channel.pipeline()
                .addLast(new Reception(
                        traffic,
                        revocations,
                        http,
                        (pipeline, holder) ->
                                pipeline.addLast(new FrameEncoder(), new FrameDecoder(), newConnection(holder)),
                        this::serveAgent));
    }

    /** An agent takes one client's seat. Without one its workers come themselves, and are told why there is none. */
    private void serveAgent(ChannelPipeline pipeline, Holder holder) {
        Channel channel = pipeline.channel();
        if (seats.admitClient(channel)) {
            agents.add(channel);
            channel.closeFuture().addListener(closed -> agents.remove(channel));
            pipeline.addLast(new AgentConnection(this, traffic, channel, holder, requestNanos));
        } else {
            traffic.refused(channel.remoteAddress(), whyFull());
            var _ = channel.close();
        }
    }

    /** It takes no file, but as much memory as a connection. */
    boolean hasRoomForWorker() {
        return workers.size() < config.maxConnections();
    }

    long nextNumber() {
        return lastNumber.incrementAndGet();
    }

    FlushPolicy.Link newLink(Channel channel, Runnable write) {
        return config.spacesWrites() ? Transport.link(channel, write) : new FlushPolicy.Link(write, 0);
    }

    /** The callback gets null if the node cannot be reached, and whether the call was refused. */
    void dial(Peer peer, BiConsumer<@Nullable Connection, Boolean> ended) {
        String address = peer.address;
        Address target;
        try {
            target = Address.parse(address);
        } catch (IllegalArgumentException e) {
            // Addresses arrive in frames, so a bad one is the sender's fault and must not stop this node.
            traffic.refused(address, String.valueOf(e.getMessage()));
            ended.accept(null, false);
            return;
        }
        // TLS accepts only a node's certificate from the listening side.
        Connection connection = newConnection(Holder.NODE);
        Transport.connect(loop, target, config.tls(), connection)
                // If not even a socket could be made, the listener runs on another thread.
                .addListener(dial -> loop.execute(() -> loop.guard(() -> {
                    if (dial.isSuccess()) {
                        connection.call(peer);
                        ended.accept(connection, false);
                    } else {
                        LOG.debug("cannot reach {}", address, dial.cause());
                        ended.accept(null, Transport.isRefusal(dial.cause()));
                    }
                })));
    }

    Identity identity() {
        return new Identity(self, of(0).cluster());
    }

    void calledBy(String address, Connection connection) {
        loop.guard(() -> peer(address).accept(connection));
    }

    void identified(Channel peer) {
        seats.identified(peer);
    }

    boolean admitClient(Channel channel) {
        return seats.admitClient(channel);
    }

    String whyFull() {
        return config.advertise() + " " + seats.whyFull();
    }

    boolean isShared() {
        return loops.size() > 1;
    }

    boolean hasSiblingsAt(String process) {
        return isShared() && process.equals(self);
    }

    @Nullable
    Outlet connection(long number) {
        Outlet direct = connections.get(number);
        return direct == null ? workers.get(number) : direct;
    }

    @Nullable
    Connection connectionTo(String process) {
        Peer peer = peers.get(process);
        return peer == null ? null : peer.best();
    }

    void sendOnceConnected(String process, Frame frame) {
        if (!loop.inEventLoop()) {
            loop.later(() -> loop.guard(() -> sendOnceConnected(process, frame)));
        } else if (hungUp == null) {
            peer(process).send(frame);
        }
    }

    long queuedFor(String process) {
        Peer peer = peers.get(process);
        return peer == null ? 0 : peer.queuedBytes();
    }

    long socketQueueMillis() {
        return TimeUnit.NANOSECONDS.toMillis(socketThreads.queueNanos(System.nanoTime()));
    }

    int linkAgents() {
        return agents.size();
    }

    int clients() {
        return seats.clients() + workers.size();
    }

    /** See {@link Loops#addressee}. */
    int addressee(Frame frame, long connection) {
        return Loops.addressee(frame, connection, loops.size(), isFit);
    }

    void drained() {
        loops.forEach(LoopNetwork::wake);
    }

    /** From the sockets' own thread. */
    void arrived(int addressee, long connection, Frame frame, int bytes) {
        loop.beginTurn();
        arrivals.add(addressee, connection, frame, bytes);
    }

    void flushArrivals() {
        arrivals.flush();
    }

    SocketThreads socketThreads() {
        return socketThreads;
    }

    /** In a later task, since a connection may close while the node is sending on it. */
    void checkOn(Peer peer, String address, boolean refused) {
        loop.later(() -> loop.guard(() -> {
            if (!peer.isConnected()) {
                loops.forEach(each -> each.lost(address, refused));
            }
        }));
    }

    void opened(Connection connection) {
        connections.put(connection.number, connection);
    }

    void closed(Connection connection) {
        loop.later(() -> connections.remove(connection.number));
    }

    private Connection newConnection(Holder holder) {
        return new Connection(nextNumber(), this, traffic, holder, requestNanos);
    }

    private Peer peer(String address) {
        Peer peer = peers.get(address);
        if (peer == null) {
            peer = new Peer(self, address, this, traffic);
            peers.put(address, peer);
        }
        return peer;
    }

    private void sweep() {
        if (config.tls() != null) {
            config.tls().review();
        }
        traffic.sweep();
        List.copyOf(connections.values()).forEach(Connection::sweep);
        peers.values().removeIf(Peer::isIdle);
    }
}
