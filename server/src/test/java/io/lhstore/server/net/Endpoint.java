package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.Address;
import io.lhstore.transport.Identity;
import io.lhstore.transport.Tls;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A node's network without the node: it keeps what arrives, and answers each request with that request's key. */
@SuppressWarnings("FutureReturnValueIgnored") // The constructor waits for the port.
final class Endpoint implements AutoCloseable {
    static final long BUFFER_BYTES = 16 << 20;

    static final long CLUSTER = 7;

    /** A request with this id is never answered. */
    static final long IGNORED = 1L << 40;

    final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
    final Address address;
    private volatile long cluster = CLUSTER;
    private final List<NodeLoop> loops;
    private final NodeLoop loop;
    private final NettyNetwork network;

    /** The indexes of the loops that got the frames. */
    final BlockingQueue<Integer> receivers = new LinkedBlockingQueue<>();

    final BlockingQueue<String> lost = new LinkedBlockingQueue<>();

    /** For each of those, whether a call was turned away. */
    final BlockingQueue<Boolean> refusals = new LinkedBlockingQueue<>();

    Endpoint(Tls tls) throws IOException {
        this(freeAddress(), tls, 100);
    }

    Endpoint(Address address, Tls tls, int maxConnections) {
        this(address, tls, maxConnections, 1);
    }

    Endpoint(Address address, Tls tls, int maxConnections, int count) {
        this.address = address;
        loops = Stream.generate(NodeLoop::new).limit(count).toList();
        network = new NettyNetwork(
                loops,
                new NetworkConfig(address, address.resolve(), address, tls, maxConnections, BUFFER_BYTES, true),
                (operation, nanos) -> {});
        loop = network.loop();
        IntStream.range(0, count)
                .forEach(index -> on(index, own -> {
                            loops.get(index).endTurnsWith(own::flush, nanos -> {});
                            own.setCluster(CLUSTER);
                            own.receiveWith((frame, connection) -> receive(index, frame, connection), this::lose);
                        })
                        .syncUninterruptibly());
        loop.submit(() -> network.listen((http, _) -> http.close()))
                .syncUninterruptibly()
                .getNow()
                .syncUninterruptibly();
    }

    Future<?> on(int index, Consumer<LoopNetwork> task) {
        return loops.get(index).submit(() -> loops.get(index).guard(() -> task.accept(network.of(index))));
    }

    static Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address("127.0.0.1", socket.getLocalPort());
        }
    }

    private void lose(String process, boolean refused) {
        lost.add(process);
        refusals.add(refused);
    }

    private void receive(int index, Frame frame, long connection) {
        if (frame.equals(Identity.QUESTION)) {
            Response.Builder answer =
                    Response.newBuilder().setId(frame.getRequests(0).getId());
            answer.getInfoBuilder().setCluster(cluster).getMemberBuilder().setAddress(address.toString());
            network.of(index)
                    .reply(connection, Frame.newBuilder().addResponses(answer).build());
            return;
        }
        receivers.add(index);
        received.add(frame);
        for (Request request : frame.getRequestsList()) {
            if (request.getId() == IGNORED) {
                continue;
            }
            Response.Builder echo = Response.newBuilder().setId(request.getId()).setValue(request.getKey());
            network.of(index)
                    .reply(
                            connection,
                            Frame.newBuilder()
                                    .setFromLoop(index)
                                    .addResponses(echo)
                                    .build());
        }
    }

    void send(Object address, Frame frame) {
        on(0, own -> own.send(address.toString(), frame)).syncUninterruptibly();
    }

    void enter(long other) {
        cluster = other;
        on(0, own -> own.setCluster(other)).syncUninterruptibly();
    }

    void useSocketThreads(int count) {
        loop.submit(() -> network.socketThreads().use(count)).syncUninterruptibly();
    }

    void hangUp() {
        loop.submit(network::hangUp).syncUninterruptibly().getNow().join();
    }

    long metric(String name) {
        return loop.submit(() -> network.metrics().get(name))
                .syncUninterruptibly()
                .getNow();
    }

    @Override
    public void close() {
        Stream.concat(Stream.of(loop), loops.stream()).forEach(each -> {
            each.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
            each.stopped().getNow(null);
        });
    }
}
