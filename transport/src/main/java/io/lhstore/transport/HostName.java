package io.lhstore.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one name, for all connections of this process. The system's lookup blocks, so it has a thread of its
 * own, and connections share it. While name servers are slow or fail, the addresses found last are used. That is safe
 * though they may have passed to another machine, since each connection checks whom it has reached.
 */
final class HostName {
    /** A lookup that takes longer serves only later connections, if the name has been found before. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final Map<String, HostName> ALL = new ConcurrentHashMap<>();
    private static final Executor LOOKUPS = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            Transport.HELPER_IDLE_MILLIS,
            TimeUnit.MILLISECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("lhstore-lookup", true));

    interface Lookup {
        InetAddress[] find() throws UnknownHostException;
    }

    private final Lookup lookup;
    private final long patienceNanos;
    private final Set<Promise<InetAddress>> waiting = ConcurrentHashMap.newKeySet();
    private List<InetAddress> known = List.of();
    private boolean lookingUp;
    private long lookupBegan;
    private int turn;

    HostName(Lookup lookup, long patienceNanos) {
        this.lookup = lookup;
        this.patienceNanos = patienceNanos;
    }

    static HostName of(String host) {
        return ALL.computeIfAbsent(host, same -> new HostName(() -> InetAddress.getAllByName(host), PATIENCE_NANOS));
    }

    /** Has a channel connect to the address whose turn it is, or to one of the other family if only that is open. Once that channel closes, it is the next one's turn. */
    ChannelHandler connector(int port) {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            @SuppressWarnings("FutureReturnValueIgnored") // The promise gets every outcome.
            public void connect(
                    ChannelHandlerContext context, SocketAddress named, SocketAddress local, ChannelPromise connected) {
                int itsTurn = turn();
                Promise<InetAddress> found = resolve(context.executor());
                context.channel().closeFuture().addListener(closed -> {
                    found.cancel(false);
                    passOver(itsTurn);
                });
                found.addListener(lookedUp -> {
                    Promise<InetAddress> chosen =
                            inOpenFamily(found, port, context.channel().eventLoop());
                    chosen.addListener(done -> {
                        if (chosen.isSuccess()) {
                            context.connect(new InetSocketAddress(chosen.getNow(), port), local, connected);
                        } else {
                            connected.tryFailure(chosen.cause());
                        }
                        if (!context.isRemoved()) {
                            context.pipeline().remove(this);
                        }
                    });
                });
            }
        };
    }

    private Promise<InetAddress> inOpenFamily(Promise<InetAddress> found, int port, EventLoop loop) {
        InetAddress other = found.isSuccess() ? ofOtherFamily(found.getNow()) : null;
        return other == null ? found : Probes.firstOpen(loop, found.getNow(), other, port);
    }

    private synchronized @Nullable InetAddress ofOtherFamily(InetAddress address) {
        List<InetAddress> others = known.stream()
                .filter(other -> other.getAddress().length != address.getAddress().length)
                .toList();
        return others.isEmpty() ? null : others.get(Math.floorMod(turn, others.size()));
    }

    private synchronized int turn() {
        return turn;
    }

    /** Connections of one turn count once, or they could go full circle. */
    private synchronized void passOver(int ended) {
        turn = Math.max(turn, ended + 1);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    synchronized Promise<InetAddress> resolve(EventExecutor loop) {
        if (!lookingUp) {
            LOOKUPS.execute(this::lookUp);
            lookingUp = true;
            lookupBegan = System.nanoTime();
        }
        Promise<InetAddress> found = loop.newPromise();
        waiting.add(found);
        found.addListener(done -> waiting.remove(found));
        if (!known.isEmpty()) {
            long left = patienceNanos - (System.nanoTime() - lookupBegan);
            loop.schedule(() -> found.trySuccess(inTurn()), left, TimeUnit.NANOSECONDS);
        }
        return found;
    }

    private void lookUp() {
        try {
            found(List.of(lookup.find()));
        } catch (Throwable failure) {
            failed(failure);
        }
    }

    private synchronized void found(List<InetAddress> addresses) {
        lookingUp = false;
        known = addresses;
        waiting.forEach(promise -> promise.trySuccess(inTurn()));
    }

    private synchronized void failed(Throwable failure) {
        lookingUp = false;
        if (known.isEmpty()) {
            waiting.forEach(promise -> promise.tryFailure(failure));
        } else {
            found(known);
        }
    }

    private synchronized InetAddress inTurn() {
        return known.get(Math.floorMod(turn, known.size()));
    }
}
