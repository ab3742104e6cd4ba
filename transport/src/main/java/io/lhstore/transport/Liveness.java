package io.lhstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.concurrent.TimeUnit;

/**
 * Has Linux drop a connection whose other end is gone: soon while data is sent, and after many probes while it is idle.
 * The two can't be set once and for all, since the timeout for data also ends an idle connection at its first lost probe.
 */
final class Liveness extends ChannelOutboundHandlerAdapter {
    /** Data stays unacknowledged this long if the connection was cut, or its peer is paused. */
    static final int UNACKNOWLEDGED_MILLIS = 4000;

    /** By then all that was sent has been acknowledged or has timed out, and no probe is due yet. */
    static final int QUIET_MILLIS = 20_000;

    private static final int IDLE_SECONDS = 60;
    private static final int PROBE_SECONDS = 5;
    private static final int PROBES = 6;

    private final Channel channel;
    private final long quietMillis;
    private boolean sending;
    private boolean sentLately;

    Liveness(Channel channel, long quietMillis) {
        this.channel = channel;
        this.quietMillis = quietMillis;
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, PROBES);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        aboutToSend();
        context.flush();
    }

    void aboutToSend() {
        sentLately = true;
        if (!sending) {
            review();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last review finds the channel closed.
    private void review() {
        if (!channel.eventLoop().inEventLoop()) {
            // The connection has moved to another thread.
            channel.eventLoop().execute(this::review);
        } else if (channel.isOpen()) {
            if (sending != sentLately) {
                sending = sentLately;
                channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, sending ? UNACKNOWLEDGED_MILLIS : 0);
            }
            sentLately = false;
            if (sending) {
                channel.eventLoop().schedule(this::review, quietMillis, TimeUnit.MILLISECONDS);
            }
        }
    }
}
