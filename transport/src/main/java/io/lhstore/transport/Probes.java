package io.lhstore.transport;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds at which of a name's two addresses, one of each family, something listens. A channel can connect only once, and
 * its owner takes a failure for the node's, so these are connections of their own.
 */
final class Probes {
    /** As in RFC 8305. */
    private static final long HEAD_START_MILLIS = 250;

    private final EventLoop loop;
    private final InetAddress second;
    private final int port;
    private final Promise<InetAddress> open;
    private boolean triedSecond;
    private @Nullable Throwable failure;

    private Probes(EventLoop loop, InetAddress second, int port) {
        this.loop = loop;
        this.second = second;
        this.port = port;
        open = loop.newPromise();
    }

    /** From that loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // The promise gets every outcome.
    static Promise<InetAddress> firstOpen(EventLoop loop, InetAddress first, InetAddress second, int port) {
        Probes probes = new Probes(loop, second, port);
        loop.schedule(probes::trySecond, HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
        probes.probe(first);
        return probes.open;
    }

    private void trySecond() {
        if (!triedSecond && !open.isDone()) {
            triedSecond = true;
            probe(second);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void probe(InetAddress address) {
        ChannelFuture attempt = Transport.open(loop, new InetSocketAddress(address, port), null);
        // If not even a socket could be made, the listener runs on another thread.
        attempt.addListener(done -> loop.execute(() -> {
            if (attempt.isSuccess()) {
                attempt.channel().close();
                open.trySuccess(address);
            } else if (failure == null) {
                failure = attempt.cause();
                trySecond();
            } else {
                // A refusal shows that the machine is up, where the other family may only lack a route.
                open.tryFailure(Transport.isRefusal(failure) ? failure : attempt.cause());
            }
        }));
    }
}
