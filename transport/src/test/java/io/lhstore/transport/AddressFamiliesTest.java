package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A name with an address of each family. */
@NullMarked
@Timeout(60)
class AddressFamiliesTest {
    private final EventLoopGroup loop = Transport.newLoops(1, "test");

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1, ::1", "::1, 127.0.0.1"})
    void everyConnectionFindsTheOpenOne(String closed, String open) throws IOException {
        InetAddress listening = InetAddress.getByName(open);
        assumeTrue(NetworkInterface.getByInetAddress(listening) != null);
        HostName name = name(closed, open);
        try (ServerSocket node = new ServerSocket(0, 50, listening)) {
            for (int turn = 0; turn < 3; turn++) {
                ChannelFuture connected = connect(name, node.getLocalPort()).syncUninterruptibly();
                assertThat(connected.channel().remoteAddress()).isEqualTo(node.getLocalSocketAddress());
                connected.channel().close().syncUninterruptibly();
            }
        }
    }

    @Test
    void ifBothAreClosedItIsRefused() throws IOException {
        int port;
        try (ServerSocket gone = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = gone.getLocalPort();
        }
        assertThat(connect(name("::1", "127.0.0.1"), port)
                        .awaitUninterruptibly()
                        .cause())
                .matches(Transport::isRefusal);
    }

    private static HostName name(String first, String second) {
        return new HostName(() -> new InetAddress[] {InetAddress.getByName(first), InetAddress.getByName(second)}, 0);
    }

    private ChannelFuture connect(HostName name, int port) {
        return new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .disableResolver()
                .handler(name.connector(port))
                .connect(InetSocketAddress.createUnresolved("db.test", port));
    }
}
