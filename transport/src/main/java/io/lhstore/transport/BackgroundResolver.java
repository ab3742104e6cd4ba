package io.lhstore.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** The system's name lookup blocks, so it is kept off the event loop: a slow name server must not stall a node. */
final class BackgroundResolver extends InetNameResolver {
    static final AddressResolverGroup<InetSocketAddress> GROUP = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
            return new BackgroundResolver(loop).asAddressResolver();
        }
    };

    private static final Executor LOOKUPS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("lhstore-lookup", true));

    private static final Map<String, Integer> TURNS = new ConcurrentHashMap<>();
    private static final Map<String, Integer> CHOICES = new ConcurrentHashMap<>();

    private BackgroundResolver(EventExecutor loop) {
        super(loop);
    }

    @Override
    protected void doResolve(String host, Promise<InetAddress> promise) {
        lookUp(host, promise, found -> inTurn(host, found));
    }

    static int turn(String host) {
        return TURNS.getOrDefault(host, 0);
    }

    static boolean hasSeveral(String host) {
        return CHOICES.getOrDefault(host, 0) > 1;
    }

    /** The next lookup of the name gives its next address. Connections of one turn count once, or they could go full circle. */
    static void passOver(String host, int turn) {
        if (!isLiteral(host)) {
            TURNS.merge(host, turn + 1, Math::max);
        }
    }

    /** Only addresses of the preferred family take turns: the others are the same machines, and often closed. */
    private static InetAddress inTurn(String host, InetAddress[] found) {
        List<InetAddress> choices = Arrays.stream(found)
                .filter(address -> address.getAddress().length == found[0].getAddress().length)
                .toList();
        if (!isLiteral(host)) {
            CHOICES.put(host, choices.size());
        }
        return choices.get(Math.floorMod(turn(host), choices.size()));
    }

    private static boolean isLiteral(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    @Override
    protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        lookUp(host, promise, List::of);
    }

    private static <T> void lookUp(String host, Promise<T> promise, Function<InetAddress[], T> pick) {
        Executor where = isLiteral(host) ? Runnable::run : LOOKUPS;
        where.execute(() -> {
            try {
                promise.trySuccess(pick.apply(InetAddress.getAllByName(host)));
            } catch (UnknownHostException e) {
                promise.tryFailure(e);
            }
        });
    }
}
