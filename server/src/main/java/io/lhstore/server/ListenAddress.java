package io.lhstore.server;

import io.lhstore.transport.Address;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns {@code --listen} into a socket's address, once and before the loop exists, since a lookup may block. */
final class ListenAddress {
    private static final Logger LOG = LoggerFactory.getLogger(ListenAddress.class);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private ListenAddress() {}

    /**
     * Many installers give a machine's own name a loopback address in its hosts file, while all others know it by its real
     * one. That can't be learned here, so the node listens on all addresses, but only if callers need a certificate.
     */
    static InetSocketAddress reachable(Address listen, InetSocketAddress socket, boolean hasTls) {
        if (!socket.getAddress().isLoopbackAddress() || meansLoopback(listen.host())) {
            return socket;
        }
        LOG.warn(
                "{} is the loopback address {} on this machine, so {}",
                listen.host(),
                socket.getAddress().getHostAddress(),
                hasTls
                        ? "the node listens on all addresses. To choose one, give it to --listen, and the name to --advertise"
                        : "no other machine can reach the node. Give a real address to --listen, and the name to --advertise");
        return hasTls ? new InetSocketAddress(listen.port()) : socket;
    }

    private static boolean meansLoopback(String host) {
        return host.matches("(?i)(.*[.-])?localhost[46]?(\\.localdomain[46]?)?\\.?|ip6-loopback|[0-9.]+")
                || NetUtil.isValidIpV6Address(host);
    }

    /**
     * A machine may boot before its name server, or before its own name is entered there.
     *
     * @param isNew whether the node has never run, so that the name may be mistyped. Any other waits as long as it takes.
     */
    static InetSocketAddress lookUp(Address listen, boolean isNew) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        InetSocketAddress socket = listen.resolve();
        if (socket.isUnresolved()) {
            LOG.warn(
                    "the name {} is unknown: trying again {}",
                    listen.host(),
                    isNew ? "for " + PATIENCE.toSeconds() + " s" : "until it is known");
        }
        while (socket.isUnresolved()) {
            if (isNew && System.nanoTime() - deadline > 0) {
                throw new CannotStartYetException("cannot listen on " + listen + ": unknown host", null);
            }
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            socket = listen.resolve();
        }
        return socket;
    }
}
