package io.lhstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A handshake takes milliseconds of arithmetic, and thousands of clients may connect at once. */
final class HandshakeThreads {
    private static final ThreadPoolExecutor THREADS = new ThreadPoolExecutor(
            2,
            2,
            Transport.HELPER_IDLE_MILLIS,
            TimeUnit.MILLISECONDS,
            new NewestFirst(),
            new DefaultThreadFactory("lhstore-handshake", true));

    static {
        THREADS.allowCoreThreadTimeOut(true);
    }

    private HandshakeThreads() {}

    /** A step that still waits when its connection closes is dropped, with the memory that it holds. */
    static Executor of(Channel channel) {
        return step -> {
            var waiting = new WaitingStep(channel, step);
            channel.closeFuture().addListener(waiting);
            THREADS.execute(waiting);
        };
    }

    private record WaitingStep(Channel channel, Runnable step) implements Runnable, ChannelFutureListener {
        @Override
        public void run() {
            channel.closeFuture().removeListener(this);
            step.run();
        }

        @Override
        public void operationComplete(ChannelFuture closed) {
            THREADS.remove(this);
        }
    }

    /** In their order of arrival, the steps of a crowd would all come too late, and a peer's with them. */
    @SuppressWarnings("serial")
    private static final class NewestFirst extends LinkedBlockingDeque<Runnable> {
        @Override
        public boolean offer(Runnable step) {
            return offerFirst(step);
        }
    }
}
