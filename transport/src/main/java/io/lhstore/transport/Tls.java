package io.lhstore.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;

/**
 * One identity for mutual TLS, and the cluster's authority. Host names are not checked: the authority signs for this
 * cluster alone, and only its node certificates may be used by a server.
 */
public final class Tls {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    /** A handshake takes milliseconds of arithmetic, and thousands of clients may connect at once. */
    private static final Executor HANDSHAKES =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("lhstore-handshake", true));

    private final X509Certificate certificate;
    private final SslContext connecting;
    private final SslContext accepting;

    private Tls(X509Certificate certificate, SslContext connecting, SslContext accepting) {
        this.certificate = certificate;
        this.connecting = connecting;
        this.accepting = accepting;
    }

    /**
     * Reads the PEM files {@value #AUTHORITY_FILE}, {@value #CERTIFICATE_FILE} and {@value #KEY_FILE}.
     *
     * @throws IllegalArgumentException if one is missing or unusable
     */
    public static Tls load(Path folder) {
        File authority = existing(folder, AUTHORITY_FILE);
        File certificate = existing(folder, CERTIFICATE_FILE);
        File key = existing(folder, KEY_FILE);
        try (InputStream pem = new FileInputStream(certificate)) {
            X509Certificate own =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            return new Tls(
                    own,
                    build(SslContextBuilder.forClient().keyManager(certificate, key), authority),
                    build(SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE), authority));
        } catch (IOException | CertificateException e) {
            throw new IllegalArgumentException("the TLS files in " + folder + " are unusable: " + e.getMessage(), e);
        }
    }

    public X509Certificate certificate() {
        return certificate;
    }

    public SslHandler connecting(ByteBufAllocator allocator) {
        return connecting.newHandler(allocator, HANDSHAKES);
    }

    public SslHandler accepting(ByteBufAllocator allocator) {
        return accepting.newHandler(allocator, HANDSHAKES);
    }

    private static SslContext build(SslContextBuilder builder, File authority) throws SSLException {
        return builder.sslProvider(SslProvider.JDK)
                .protocols("TLSv1.3")
                .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    private static File existing(Path folder, String name) {
        Path file = folder.resolve(name);
        if (!Files.isReadable(file)) {
            throw new IllegalArgumentException(
                    "cannot read " + file + ": name the node, admin or client folder that `lhstore certs` made");
        }
        return file.toFile();
    }
}
