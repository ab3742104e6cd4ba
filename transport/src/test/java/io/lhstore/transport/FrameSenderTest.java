package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One thread has both ends of two connections. So nothing is read during a burst, and all use the same buffers. */
@Timeout(60)
class FrameSenderTest {
    private final EventLoopGroup loop = Transport.newLoops(1, "test");
    private final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final Random random = new Random(1);

    @AfterEach
    void stop() throws Exception {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }

    @Test
    void framesArriveWholeAndInOrderThoughTheSocketsFillUp() throws Exception {
        Address address = listen();
        List<FrameSender> senders = List.of(connect(address), connect(address));
        for (int round = 0; round < 5; round++) {
            List<Frame> sent = new ArrayList<>();
            assertThat(loop.submit(() -> burst(senders, sent)).get()).isPositive();
            List<Frame> arrived = new ArrayList<>();
            while (arrived.size() < sent.size()) {
                arrived.add(received.take());
            }

            for (int sender = 0; sender < senders.size(); sender++) {
                assertThat(from(sender, arrived).equals(from(sender, sent))).isTrue();
            }
            assertThat(loop.submit(unsentBytes::get).get()).isZero();
        }
    }

    /** Returns the bytes that the sockets have not taken. */
    private long burst(List<FrameSender> senders, List<Frame> sent) {
        for (int i = 0; i < 200; i++) {
            byte[] key = new byte[random.nextInt(i % 50 == 49 ? 400_000 : 20_000)];
            random.nextBytes(key);
            Frame frame = Frame.newBuilder()
                    .setFrom(random.nextInt(senders.size()))
                    .addRequests(Request.newBuilder().setKey(ByteString.copyFrom(key)))
                    .build();
            sent.add(frame);
            unsentBytes.addAndGet(frame.getSerializedSize());
            senders.get(frame.getFrom()).add(frame);
            if (random.nextBoolean()) {
                senders.forEach(FrameSender::flush);
            }
        }
        senders.forEach(FrameSender::flush);
        return unsentBytes.get();
    }

    private static List<Frame> from(int sender, List<Frame> frames) {
        return frames.stream().filter(frame -> frame.getFrom() == sender).toList();
    }

    private FrameSender connect(Address address) throws InterruptedException {
        Channel channel = Transport.connect(loop, address, null, new ChannelInboundHandlerAdapter())
                .sync()
                .channel();
        channel.config().setOption(ChannelOption.SO_SNDBUF, 100_000);
        return new FrameSender(channel, (frames, bytes, failure) -> unsentBytes.addAndGet(-bytes));
    }

    private Address listen() throws InterruptedException {
        Channel port = new ServerBootstrap()
                .group(loop)
                .channel(Transport.serverChannel())
                .childOption(ChannelOption.SO_RCVBUF, 100_000)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new FrameDecoder(), new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelRead(ChannelHandlerContext context, Object frame) {
                                received.add((Frame) frame);
                            }
                        });
                    }
                })
                .bind("127.0.0.1", 0)
                .sync()
                .channel();
        return Address.parse("127.0.0.1:" + ((InetSocketAddress) port.localAddress()).getPort());
    }
}
