package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.loop.NodeLoop;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A node's network without the node: it keeps what arrives, and answers each request with that request's key. */
@SuppressWarnings("FutureReturnValueIgnored") // The constructor waits for the port.
final class Endpoint implements AutoCloseable {
    static final long BUFFER_BYTES = 16 << 20;

    /** A request with this id is never answered. */
    static final long IGNORED = 1L << 40;

    final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
    final Address address;
    private final NodeLoop loop = new NodeLoop();
    private final NettyNetwork network;

    Endpoint(Tls tls) throws IOException {
        this(freeAddress(), tls, 100);
    }

    Endpoint(Address address, Tls tls, int maxConnections) {
        this.address = address;
        network = new NettyNetwork(
                loop,
                new NetworkConfig(address, address.resolve(), address, tls, maxConnections, BUFFER_BYTES),
                (operation, nanos) -> {});
        loop.submit(() -> {
                    loop.endTurnsWith(network::flush, nanos -> {});
                    return network.listen(this::receive, http -> http.close());
                })
                .syncUninterruptibly()
                .getNow()
                .syncUninterruptibly();
    }

    static Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address("127.0.0.1", socket.getLocalPort());
        }
    }

    private void receive(Frame frame, long connection) {
        received.add(frame);
        for (Request request : frame.getRequestsList()) {
            if (request.getId() == IGNORED) {
                continue;
            }
            Response.Builder echo = Response.newBuilder().setId(request.getId()).setValue(request.getKey());
            network.reply(connection, Frame.newBuilder().addResponses(echo).build());
        }
    }

    void send(Object address, Frame frame) {
        loop.submit(() -> loop.guard(() -> network.send(address.toString(), frame)))
                .syncUninterruptibly();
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
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        loop.stopped().getNow(null);
    }
}
