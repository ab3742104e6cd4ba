package io.lhstore.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * One identity for mutual TLS, and the cluster's authority, as a folder holds them when a connection opens. Host names
 * are not checked: the authority signs for this cluster alone, and only its node certificates may be used by a server.
 */
public final class Tls {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    private static final InternalLogger LOG = InternalLoggerFactory.getInstance(Tls.class);
    private static final Duration CALLER_MEMORY = Duration.ofHours(1);

    /** A handshake takes milliseconds of arithmetic, and thousands of clients may connect at once. */
    private static final Executor HANDSHAKES =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("lhstore-handshake", true));

    private final Path folder;
    private Credentials credentials;
    private Credentials.Texts lastRead;

    /** When a caller last showed a certificate that ends at that time. */
    private final Map<Instant, Instant> callers = new TreeMap<>();

    private Tls(Path folder) {
        this.folder = folder;
        lastRead = Credentials.Texts.read(folder);
        credentials = Credentials.parse(lastRead, folder);
    }

    /**
     * Reads the PEM files {@value #AUTHORITY_FILE}, {@value #CERTIFICATE_FILE} and {@value #KEY_FILE}.
     *
     * @throws IllegalArgumentException if one is missing or unusable
     */
    public static Tls load(Path folder) {
        return new Tls(folder);
    }

    public X509Certificate certificate() {
        return current().certificate();
    }

    /** The end of the certificate that ends first, of those with which others have connected in the last hour. */
    public synchronized Optional<Instant> callerExpiry() {
        forgetOldCallers();
        return callers.keySet().stream().findFirst();
    }

    public SslHandler connecting(ByteBufAllocator allocator) {
        return current().connecting().newHandler(allocator, HANDSHAKES);
    }

    public SslHandler accepting(ByteBufAllocator allocator) {
        SslHandler handler = current().accepting().newHandler(allocator, HANDSHAKES);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                calledWith((X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
            }
        });
        return handler;
    }

    private synchronized void calledWith(X509Certificate certificate) {
        if (callers.put(certificate.getNotAfter().toInstant(), Instant.now()) == null) {
            forgetOldCallers();
        }
    }

    private void forgetOldCallers() {
        Instant longAgo = Instant.now().minus(CALLER_MEMORY);
        callers.values().removeIf(longAgo::isAfter);
    }

    /** Files that are missing, half copied or of another role leave the earlier ones in use. */
    private synchronized Credentials current() {
        Credentials.Texts texts;
        try {
            texts = Credentials.Texts.read(folder);
        } catch (IllegalArgumentException movedAway) {
            return credentials;
        }
        if (!texts.equals(lastRead)) {
            lastRead = texts;
            try {
                credentials = credentials.renewed(texts, folder);
                LOG.info("using the renewed TLS files in {}", folder);
            } catch (IllegalArgumentException e) {
                LOG.warn("keeping the earlier TLS files: {}", e.getMessage());
            }
        }
        return credentials;
    }
}
