package io.lhstore.server.http;

import io.lhstore.client.UnavailableException;
import io.lhstore.transport.Address;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** Keeps a port without TLS to the programs of this machine. */
public final class LocalCallers {
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(localhost|127[.0-9]+|\\[::1])(:[0-9]+)?");

    private LocalCallers() {}

    /** Throws {@link IllegalArgumentException} if other machines could call it with no certificate. */
    public static InetSocketAddress resolve(Address listen, boolean hasTls) {
        InetSocketAddress socket = listen.resolve();
        if (socket.isUnresolved()) {
            throw new UnavailableException("cannot listen on " + listen + ": unknown host");
        }
        if (!hasTls && !socket.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "refusing to listen on " + listen + " without TLS: use a loopback address, or give --tls DIR");
        }
        return socket;
    }

    /** A web page could otherwise reach a loopback port, by pointing its own host name at 127.0.0.1. */
    public static boolean isMeantFor(InetSocketAddress listen, HttpRequest request) {
        String host = request.headers().get(HttpHeaderNames.HOST, "localhost");
        return !listen.getAddress().isLoopbackAddress()
                || LOOPBACK_HOST.matcher(host).matches()
                || host.equals(listen.getHostString() + ":" + listen.getPort());
    }
}
