package io.lhstore.server.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.FreePorts;
import io.lhstore.transport.Address;
import io.lhstore.transport.PacedLoop;
import io.lhstore.transport.Transport;
import io.lhstore.transport.link.Gateway;
import io.lhstore.transport.link.Kind;
import io.lhstore.transport.link.Trunk;
import io.lhstore.transport.link.TrunkChannel;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An agent on real sockets that changes its number of threads at each tick, before a node that sends every frame back. */
class AgentThreadsTest {
    private static final int THREADS = 3;
    private static final int IN_FLIGHT = 8;

    @AutoClose
    private final FreePorts ports = FreePorts.claim(2);

    private final Address agentAddress = new Address("127.0.0.1", ports.first());
    private final Address nodeAddress = new Address("127.0.0.1", ports.first() + 1);
    private final AtomicInteger changes = new AtomicInteger();
    private final PacedLoop loop = new PacedLoop(new DefaultThreadFactory("ends", true)) {
        @Override
        protected int clients() {
            return 0;
        }

        @Override
        protected void endTurn() {}
    };

    @AfterEach
    void stop() {
        var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void connectionsLoseNothingAndKeepTheirOrderAsTheyMove() throws Exception {
        listenAsNode();
        AgentThreads threads = new AgentThreads(THREADS, (_, _) -> 1 + changes.incrementAndGet() % THREADS);
        try (LinkAgent agent = LinkAgent.start(agentAddress, agentAddress.resolve(), null, threads)) {
            List<Worker> workers = Stream.generate(this::newWorker).limit(6).toList();
            for (Worker worker : workers) {
                assertThat(worker.done.get(2, TimeUnit.MINUTES)).isGreaterThan(IN_FLIGHT);
            }
            assertThat(agent.metrics()).containsEntry("detours_total", 0L);
        }
    }

    private Worker newWorker() {
        TrunkChannel channel = new TrunkChannel(loop, this);
        Worker worker = channel.carry(socket -> new Worker(socket));
        loop.execute(() -> worker.send(Kind.OPEN, 1, nodeAddress.toString()));
        channel.dialAgent(agentAddress, null);
        return worker;
    }

    private final class Worker extends Trunk {
        final CompletableFuture<Integer> done = new CompletableFuture<>();
        private int sent;
        private int received;
        private int lastChange;

        Worker(Socket socket) {
            super(socket);
        }

        @Override
        protected void received(Kind kind, int route) throws IOException {
            if (kind == Kind.OPENED) {
                lastChange = changes.get() + THREADS + 1;
            } else if (kind != Kind.FRAME || !frame().equals(numbered(++received))) {
                throw new IOException(kind + " came in place of frame " + received);
            }
            while (sent < received + IN_FLIGHT && (sent <= IN_FLIGHT || changes.get() < lastChange)) {
                send(Kind.FRAME, 1, numbered(++sent));
            }
            if (received == sent) {
                done.complete(received);
            }
        }

        @Override
        protected void ended(String reason) {
            done.completeExceptionally(new AssertionError(reason));
        }
    }

    private static Frame numbered(int number) {
        return Frame.newBuilder()
                .setCluster(77)
                .addRequests(Request.newBuilder().setId(number).setKey(ByteString.copyFrom(new byte[number % 16_000])))
                .build();
    }

    private void listenAsNode() {
        ChannelInboundHandlerAdapter acceptor = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel channel = (Channel) accepted;
                TrunkChannel trunk = new TrunkChannel(loop, AgentThreadsTest.this);
                var _ = trunk.carry(Echo::new);
                loop.register(channel).addListener(_ -> channel.pipeline().addLast(trunk));
            }
        };
        var _ = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .handler(acceptor)
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(nodeAddress.resolve())
                .syncUninterruptibly();
    }

    private static final class Echo extends Gateway {
        Echo(Socket socket) {
            super(socket);
        }

        @Override
        protected Client admit(Way way, String address, String subject) {
            return new Client() {
                @Override
                public void arrived(Frame frame, int bytes) {
                    way.send(frame);
                }

                @Override
                public void left(int bytes) {}

                @Override
                public void closed() {}
            };
        }
    }
}
