package io.lhstore.client.driver;

import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.Address;
import io.lhstore.transport.Backlog;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.FrameSender;
import io.lhstore.transport.Tls;
import io.lhstore.transport.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An engine's sockets, one for each process, opened on first use. Everything here runs on the engine's event loop. */
final class Connections implements io.lhstore.client.engine.calls.Transport {
    /** Frames gather until a connection is made, which a hung lookup or a full heap may keep from ever ending. */
    private static final long LONGEST_OPENING_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ClientLoop loop;
    private final @Nullable Tls tls;
    /** Queues an event for the engine, which must not be entered while it is sending. */
    private final Consumer<Consumer<Engine>> events;

    private final BooleanSupplier mayStart;
    private final Map<String, Connection> open = new HashMap<>();
    private final Map<String, Connection> aside = new HashMap<>();

    Connections(ClientLoop loop, @Nullable Tls tls, Consumer<Consumer<Engine>> events, BooleanSupplier mayStart) {
        this.mayStart = mayStart;
        this.loop = loop;
        this.tls = tls;
        this.events = events;
    }

    @Override
    public void send(String address, Frame frame) {
        send(open, address, frame);
    }

    @Override
    public void sendAside(String address, Frame frame) {
        send(aside, address, frame);
    }

    private void send(Map<String, Connection> among, String address, Frame frame) {
        String process = Loops.process(address);
        Connection connection = among.get(process);
        if (connection == null) {
            connection = new Connection(process);
            among.put(process, connection);
            connection.loops.add(address);
            connection.connect();
        }
        connection.loops.add(address);
        connection.send(frame);
    }

    @Override
    public long backlogBytes(String address) {
        Connection connection = open.get(Loops.process(address));
        return connection == null ? 0 : connection.backlogBytes();
    }

    @Override
    public void close(String address) {
        for (Map<String, Connection> among : List.of(open, aside)) {
            Connection connection = among.get(Loops.process(address));
            if (connection != null && connection.loops.remove(address) && connection.loops.isEmpty()) {
                among.remove(connection.address);
                connection.close();
            }
        }
    }

    @Override
    public void passOver(String address) {
        Connection connection = open.get(Loops.process(address));
        if (connection != null
                && (connection.isStuck() || !Address.parse(connection.address).isNumeric())) {
            List.copyOf(connection.loops).forEach(this::close);
        }
    }

    @Override
    public boolean mayStart() {
        return mayStart.getAsBoolean();
    }

    private final class Connection extends SimpleChannelInboundHandler<Frame> {
        private final String address;
        /** The addresses of the loops that the engine has sent to, and not closed. */
        private final Set<String> loops = new LinkedHashSet<>();

        private final List<Frame> untilConnected = new ArrayList<>();
        private final long openedAt = System.nanoTime();
        private @Nullable ChannelFuture connecting;
        /** Once it is connected. */
        private FlushPolicy.@Nullable Link link;

        private @Nullable FrameSender sender;
        private @Nullable Backlog backlog;
        private boolean answered;
        private boolean readWholeFrame;

        Connection(String address) {
            super(Frame.class, false);
            this.address = address;
        }

        void connect() {
            connecting = Transport.connect(loop, Address.parse(address), tls, this);
            Channel channel = connecting.channel();
            connecting.addListener(attempt -> {
                if (attempt.isSuccess()) {
                    sender = new FrameSender(channel, (frames, bytes, failure) -> {
                        if (failure != null) {
                            failed(failure);
                        }
                    });
                    link = Transport.link(channel, sender::flush);
                    backlog = new Backlog(channel);
                    if (tls != null) {
                        tls.greeting().ifPresent(this::send);
                    }
                    untilConnected.forEach(this::send);
                    untilConnected.clear();
                } else {
                    // If not even a socket could be made, this listener runs on another thread.
                    loop.execute(() -> broke(Transport.explain(attempt.cause())));
                }
            });
        }

        boolean isStuck() {
            return backlog == null && System.nanoTime() - openedAt > LONGEST_OPENING_NANOS;
        }

        void send(Frame frame) {
            if (link != null && backlog != null && sender != null) {
                if (loops.size() > 1) {
                    link.share();
                }
                backlog.add(frame.getSerializedSize());
                sender.add(frame);
                loop.policy().queued(link, frame);
            } else {
                untilConnected.add(frame);
            }
        }

        long backlogBytes() {
            return backlog != null
                    ? backlog.bytes()
                    : untilConnected.stream()
                            .mapToLong(Frame::getSerializedSize)
                            .sum();
        }

        void close() {
            if (connecting != null && connecting.channel().isRegistered()) {
                if (sender != null) {
                    sender.flush();
                }
                var unused = connecting.channel().close();
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            answered = true;
            readWholeFrame = true;
            events.accept(engine -> engine.receive(Loops.address(address, frame.getFromLoop()), frame));
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            FrameDecoder decoder = context.pipeline().get(FrameDecoder.class);
            if (!readWholeFrame && decoder != null && decoder.heldBytes() > 0) {
                loops.forEach(each -> events.accept(engine -> engine.receiving(each)));
            }
            readWholeFrame = false;
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            broke(
                    answered || tls != null
                            ? "the connection was closed"
                            : "it hung up without answering: does it need TLS?");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            failed(failure);
        }

        private void failed(Throwable failure) {
            if (failure instanceof Error) {
                // Netty's buffers and queues are as little to be trusted after one as the engine is.
                loop.fail(failure);
            } else {
                broke(Transport.explain(failure));
            }
        }

        private void broke(String reason) {
            if (open.remove(address, this)) {
                loops.forEach(each -> events.accept(engine -> engine.disconnected(each, reason)));
                close();
                // The engine forgets the addresses, and would never close the other.
                loops.forEach(Connections.this::close);
            } else if (aside.remove(address, this)) {
                close();
            }
        }
    }
}
