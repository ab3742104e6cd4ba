package io.lhstore.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.wire.Frame;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * One identity for mutual TLS, and the cluster's authority, as a folder holds them when a connection opens. Host names
 * are not checked: the authority signs for this cluster alone, and only its node certificates may be used by a server.
 */
public final class Tls {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    private static final InternalLogger LOG = InternalLoggerFactory.getInstance(Tls.class);

    private final Path folder;
    private final @Nullable X509Certificate client;
    private final Callers callers = new Callers(InstantSource.system());
    private final Map<Channel, List<Certificate>> open = new ConcurrentHashMap<>();
    private volatile Credentials credentials;
    private Credentials.Texts lastRead;

    private Tls(Path folder, @Nullable X509Certificate client, Credentials.Texts lastRead, Credentials credentials) {
        this.client = client;
        this.folder = folder;
        this.lastRead = lastRead;
        this.credentials = credentials;
    }

    /**
     * Reads the PEM files {@value #AUTHORITY_FILE}, {@value #CERTIFICATE_FILE} and {@value #KEY_FILE}.
     *
     * @throws IllegalArgumentException if one is missing or unusable
     */
    public static Tls load(Path folder) {
        try {
            Credentials.Texts texts = Credentials.Texts.read(folder);
            return new Tls(folder, null, texts, Credentials.parse(texts, folder));
        } finally {
            // Netty's parsers leave thread-locals, and an application's thread would keep this class loader by them.
            FastThreadLocal.removeAll();
        }
    }

    /** The same files, for connections that act for the holder of that certificate. They may be in mid-renewal. */
    public synchronized Tls onBehalfOf(X509Certificate holder) {
        return new Tls(folder, holder, lastRead, credentials);
    }

    /** What a connection must send first, if it acts for another. */
    public Optional<Frame> greeting() {
        return Optional.ofNullable(client)
                .map(holder ->
                        Frame.newBuilder().setOnBehalfOf(describe(holder)).build());
    }

    /** What a node is told of the certificate of a link agent's worker, or of a gateway's caller. */
    public static String describe(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().getName() + "\n"
                + certificate.getSerialNumber().toString(16);
    }

    /** Of the certificates for that role. */
    public static X500Principal subject(String role) {
        return new X500Principal("CN=" + role + ",O=lhstore");
    }

    public X509Certificate certificate() {
        return current().certificate();
    }

    /** Empty unless the certificate, or the one that it acts for, is a named client's. */
    public Optional<Rights> rights() {
        return Subjects.rights((client == null ? certificate() : client)
                .getSubjectX500Principal()
                .getName());
    }

    /** The end of the certificate that ends first, of those with which others have been connected in the last hour. */
    public Optional<Instant> callerExpiry() {
        return callers.firstExpiry();
    }

    public SslHandler connecting(Channel channel) {
        return secure(channel, Credentials::connecting);
    }

    /** The agent needs a certificate with the worker's own subject, or one that may do anything. */
    public SslHandler connectingToAgent(Channel channel) {
        return secure(channel, own -> own.toAgent().get());
    }

    /** For an agent whose worker has asked it to begin the handshake. */
    public SslHandler greetingWorker(Channel channel) {
        return secure(channel, own -> own.toWorker().get());
    }

    public SslHandler accepting(Channel channel) {
        SslHandler handler = secure(channel, Credentials::accepting);
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                Runnable closed = callers.connected(expiry(handler));
                channel.closeFuture().addListener(close -> closed.run());
            }
        });
        return handler;
    }

    /** Reads the files, so that a change takes effect though no connection opens. Whoever accepts any calls it every second. */
    public void review() {
        var unused = current();
    }

    /** The connection ends when the other side's certificate does, or its authority leaves the folder. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    private SslHandler secure(Channel channel, Function<Credentials, SslContext> context) {
        Credentials used = current();
        SslHandler handler = context.apply(used).newHandler(channel.alloc(), HandshakeThreads.of(channel));
        handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                Duration left = Duration.between(Instant.now(), expiry(handler));
                Runnable close = channel::close;
                Future<?> end = channel.eventLoop().schedule(close, left.toMillis(), MILLISECONDS);
                List<Certificate> chain = List.of(handler.engine().getSession().getPeerCertificates());
                open.put(channel, chain);
                channel.closeFuture().addListener(closed -> {
                    end.cancel(false);
                    open.remove(channel);
                });
                if (!used.equals(credentials) && !credentials.accepts(chain)) {
                    close.run();
                }
            }
        });
        return handler;
    }

    private void endDisowned() {
        // Thousands of connections share a few certificates.
        Map<List<Certificate>, Boolean> accepted = new HashMap<>();
        open.forEach((channel, chain) -> {
            if (!accepted.computeIfAbsent(chain, credentials::accepts)) {
                var unused = channel.close();
            }
        });
    }

    /** Of the other side's certificate. A handshake that resumes an earlier session has not looked at it. */
    public static Instant expiry(SslHandler handler) throws SSLPeerUnverifiedException {
        return otherSide(handler).getNotAfter().toInstant();
    }

    public static X509Certificate otherSide(SslHandler handler) throws SSLPeerUnverifiedException {
        return (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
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
                endDisowned();
                LOG.info("using the renewed TLS files in {}", folder);
            } catch (IllegalArgumentException e) {
                LOG.warn("keeping the earlier TLS files: {}", e.getMessage());
            }
        }
        return credentials;
    }
}
