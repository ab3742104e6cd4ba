package io.lhstore.transport;

import static io.netty.channel.epoll.EpollChannelOption.TCP_KEEPCNT;
import static io.netty.channel.epoll.EpollChannelOption.TCP_USER_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LivenessTest {
    @Test
    @Timeout(20)
    void theTimeoutForDataDoesNotCutAnIdleConnectionsProbesShort() throws Exception {
        EventLoopGroup loops = Transport.newLoops(1, "test");
        try {
            Channel channel = new EpollSocketChannel();
            Transport.tune(channel);
            channel.pipeline().replace(Liveness.class, "quick", new Liveness(channel, 20));
            loops.register(channel).sync();
            assertThat(channel.config().getOption(TCP_KEEPCNT)).isGreaterThan(1);

            for (int round = 0; round < 2; round++) {
                assertThat(loops.submit(() -> channel.flush().config().getOption(TCP_USER_TIMEOUT))
                                .get())
                        .isEqualTo(Liveness.UNACKNOWLEDGED_MILLIS);
                while (channel.config().getOption(TCP_USER_TIMEOUT) != 0) {
                    Thread.sleep(10);
                }
            }
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
