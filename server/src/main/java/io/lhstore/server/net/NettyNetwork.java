package io.lhstore.server.net;

import io.lhstore.core.io.Network;
import io.lhstore.core.io.Surroundings.Segments;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.Address;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.FrameEncoder;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.netty.util.concurrent.PromiseCombiner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's sockets, from the node's own thread. */
public final class NettyNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

    final Resends resends = new Resends();
    private final NodeLoop loop;
    private final NetworkConfig config;
    private final ObjLongConsumer<Request.OperationCase> requestNanos;
    private final Traffic traffic;
    private final Seats seats;
    private final Handshakes handshakes;
    private final LongObjectMap<Connection> connections = new LongObjectHashMap<>();
    private final Map<String, Peer> peers = new HashMap<>();
    private final SocketThreads socketThreads;
    private Consumer<String> peerLost = address -> {};
    private ObjLongConsumer<Frame> receiver = (frame, connection) -> {};
    private long lastNumber;
    private @Nullable Channel port;
    private @Nullable CompletableFuture<Void> hungUp;

    public NettyNetwork(NodeLoop loop, NetworkConfig config, ObjLongConsumer<Request.OperationCase> requestNanos) {
        this.loop = loop;
        this.config = config;
        this.requestNanos = requestNanos;
        this.traffic = new Traffic(config.bufferBytes());
        this.seats = new Seats(config.maxConnections(), Seats.openFileLimit(), traffic);
        this.handshakes = new Handshakes(config.bufferBytes() / 2, traffic);
        loop.countClientsWith(seats::clients);
        socketThreads = new SocketThreads(
                loop,
                (frame, connection) -> deliver(connection, frame),
                Runtime.getRuntime().availableProcessors());
    }

    /** The listener is told the address of a peer whose last connection has closed, or that could not be reached. */
    public void whenPeerLost(Consumer<String> listener) {
        peerLost = listener;
    }

    /** Opens the port. A connection that turns out to be HTTP is handed to {@code http}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The sweep runs until the loop ends, and its failures stop the node.
    public ChannelFuture listen(ObjLongConsumer<Frame> receiver, Consumer<ChannelPipeline> http) {
        this.receiver = receiver;
        loop.scheduleWithFixedDelay(() -> loop.guard(this::sweep), 1, 1, TimeUnit.SECONDS);
        loop.scheduleWithFixedDelay(
                () -> socketThreads.review(seats.clients()), 0, SocketThreads.REVIEW_MILLIS, TimeUnit.MILLISECONDS);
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
            var _ = Objects.requireNonNull(port).close();
            var closed = new PromiseCombiner(loop);
            List.copyOf(connections.values()).forEach(connection -> closed.add(connection.closing()));
            CompletableFuture<Void> all = hungUp;
            closed.finish(loop.<Void>newPromise().addListener(done -> all.complete(null)));
        }
        return hungUp;
    }

    @Override
    public void send(String address, Frame frame) {
        if (hungUp == null) {
            peer(address).send(frame);
        }
    }

    @Override
    public void reply(long connection, Frame frame) {
        Connection open = connections.get(connection);
        if (open != null) {
            open.write(frame);
        }
    }

    @Override
    public long queuedFor(String address) {
        Peer peer = peers.get(address);
        return peer == null ? 0 : peer.queuedBytes();
    }

    @Override
    public long queuedFor(long connection) {
        Connection open = connections.get(connection);
        return open == null ? 0 : open.queuedBytes();
    }

    /** The other half is for small answers. */
    @Override
    public long room() {
        return traffic.limitBytes / 2 - traffic.queuedForClients.sum();
    }

    @Override
    public void admitCommits(long bytes) {
        traffic.coordinatorRoom.set(bytes);
    }

    /** Ends a turn: hands the socket threads their frames. */
    public void flush() {
        socketThreads.sendReplies();
    }

    /** The address of the client on that connection. */
    public String caller(long connection) {
        Connection open = connections.get(connection);
        return open == null ? "a client that has gone" : open.remoteAddress();
    }

    public long socketQueueMillis() {
        return TimeUnit.NANOSECONDS.toMillis(socketThreads.queueNanos(System.nanoTime()));
    }

    public int clients() {
        return seats.clients();
    }

    /** Of this node's sockets, since the last call. */
    public Segments segments() {
        return resends.take();
    }

    public Map<String, Long> metrics() {
        return traffic.metrics(
                connections.size(), socketThreads.inUse(), loop.policy().pressure());
    }

    private void accept(Channel channel, Consumer<ChannelPipeline> http) {
        seats.arrived(channel);
        channel.closeFuture().addListener(closed -> later(() -> seats.left(channel)));
        Transport.tune(channel);
        if (config.tls() != null) {
            handshakes.begin(channel, config.tls());
        }
        channel.pipeline()
                .addLast(new Reception(
                        traffic,
                        http,
                        (pipeline, role) ->
                                pipeline.addLast(new FrameEncoder(), new FrameDecoder(), newConnection(role))));
    }

    /** The callback gets null if the node cannot be reached. */
    void dial(String address, Consumer<@Nullable Connection> ended) {
        Address target;
        try {
            target = Address.parse(address);
        } catch (IllegalArgumentException e) {
            // Addresses arrive in frames, so a bad one is the sender's fault and must not stop this node.
            traffic.refused(address, String.valueOf(e.getMessage()));
            ended.accept(null);
            return;
        }
        // TLS accepts only a node's certificate from the listening side.
        Connection connection = newConnection(Role.NODE);
        Transport.connect(loop, target, config.tls(), connection)
                // If not even a socket could be made, the listener runs on another thread.
                .addListener(dial -> loop.execute(() -> loop.guard(() -> {
                    if (dial.isSuccess()) {
                        connection.joinPeer();
                        connection.write(Frame.newBuilder()
                                .setCaller(config.advertise().toString())
                                .build());
                        ended.accept(connection);
                    } else {
                        LOG.debug("cannot reach {}", address, dial.cause());
                        ended.accept(null);
                    }
                })));
    }

    void calledBy(String address, Connection connection) {
        connection.joinPeer();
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

    /** Any call through the guard makes a turn. */
    void drained() {
        later(() -> loop.guard(() -> {}));
    }

    void deliver(long connection, Frame frame) {
        loop.guard(() -> receiver.accept(frame, connection));
    }

    NodeLoop loop() {
        return loop;
    }

    SocketThreads socketThreads() {
        return socketThreads;
    }

    /** In a later task, since a connection may close while the node is sending on it. */
    void checkOn(Peer peer, String address) {
        later(() -> loop.guard(() -> {
            if (!peer.isConnected()) {
                peerLost.accept(address);
            }
        }));
    }

    void opened(Connection connection) {
        connections.put(connection.number, connection);
    }

    void closed(Connection connection) {
        later(() -> connections.remove(connection.number));
    }

    /** From any thread. Socket threads outlive the node's loop by a moment. */
    private void later(Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.execute(task);
        }
    }

    private Connection newConnection(Role role) {
        return new Connection(++lastNumber, this, traffic, role, requestNanos);
    }

    private Peer peer(String address) {
        Peer peer = peers.get(address);
        if (peer == null) {
            peer = new Peer(config.advertise().toString(), address, this, traffic);
            peers.put(address, peer);
        }
        return peer;
    }

    private void sweep() {
        traffic.sweep();
        List.copyOf(connections.values()).forEach(Connection::sweep);
        peers.values().removeIf(Peer::isIdle);
    }
}
