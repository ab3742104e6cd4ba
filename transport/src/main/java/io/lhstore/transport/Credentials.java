package io.lhstore.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** What a TLS folder held at one moment. Every failure is an {@link IllegalArgumentException} for the user. */
record Credentials(
        X509Certificate certificate,
        AgentTrust authorities,
        SslContext connecting,
        SslContext accepting,
        Supplier<SslContext> toAgent,
        Supplier<SslContext> toWorker) {
    private static final String BEGIN = "-----BEGIN";

    record Texts(String authority, String certificate, String key) {
        static Texts read(Path folder) {
            return new Texts(
                    text(folder.resolve(Tls.AUTHORITY_FILE)),
                    text(folder.resolve(Tls.CERTIFICATE_FILE)),
                    text(folder.resolve(Tls.KEY_FILE)));
        }

        private static String text(Path file) {
            try {
                return Files.readString(file, ISO_8859_1);
            } catch (IOException e) {
                throw new IllegalArgumentException(
                        "cannot read " + file + ": name the node, admin or client folder that `lhstore certs` made", e);
            }
        }
    }

    static Credentials parse(Texts texts, Path folder) {
        if (isCutOff(texts.authority) || isCutOff(texts.certificate)) {
            throw unusable(folder, "a certificate is cut off");
        }
        try {
            var certificate = (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(pem(texts.certificate));
            // An agent sees all that passes, and could answer in a node's place.
            Predicate<X500Principal> agents = agent -> Subjects.includes(agent, certificate.getSubjectX500Principal());
            return new Credentials(
                    certificate,
                    new AgentTrust(PemReader.certificates(texts.authority), anybody -> true),
                    build(SslContextBuilder.forClient().keyManager(pem(texts.certificate), pem(texts.key)), texts),
                    build(
                            SslContextBuilder.forServer(pem(texts.certificate), pem(texts.key))
                                    .clientAuth(ClientAuth.REQUIRE),
                            texts),
                    new Linking(texts, agents),
                    new Linking(texts, worker -> true));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unusable(folder, String.valueOf(e.getMessage()));
        }
    }

    /** Made when it is first needed, since most programs have no agent. */
    private static final class Linking implements Supplier<SslContext> {
        private final Texts texts;
        private final Predicate<X500Principal> trusted;
        private @Nullable SslContext context;

        Linking(Texts texts, Predicate<X500Principal> trusted) {
            this.texts = texts;
            this.trusted = trusted;
        }

        @Override
        public synchronized SslContext get() {
            try {
                if (context == null) {
                    context = restricted(SslContextBuilder.forClient())
                            .keyManager(pem(texts.certificate), pem(texts.key))
                            .trustManager(new AgentTrust(PemReader.certificates(texts.authority), trusted))
                            .build();
                }
                return context;
            } catch (IOException | GeneralSecurityException e) {
                throw new IllegalStateException("files that served for nodes don't for an agent", e);
            }
        }
    }

    /** Netty would take the whole certificates before the cut, and pass over the rest. */
    private static boolean isCutOff(String pem) {
        String lastLine = pem.substring(pem.lastIndexOf('\n') + 1);
        int last = pem.lastIndexOf(BEGIN);
        return (!lastLine.isEmpty() && BEGIN.startsWith(lastLine))
                || (last >= 0 && !pem.substring(last).matches("(?s).*-----END [^-]*-----.*"));
    }

    /** Whether one of its authorities vouches for the chain. */
    boolean accepts(List<Certificate> chain) {
        try {
            authorities.checkClientTrusted(
                    chain.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new),
                    chain.get(0).getPublicKey().getAlgorithm());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    Credentials renewed(Texts texts, Path folder) {
        Credentials renewed = parse(texts, folder);
        if (!Subjects.holder(renewed.certificate.getSubjectX500Principal())
                .equals(Subjects.holder(certificate.getSubjectX500Principal()))) {
            throw unusable(folder, "they are for another role");
        }
        if (!renewed.fits(texts.key)) {
            throw unusable(folder, "the key is not the certificate's");
        }
        return renewed;
    }

    private boolean fits(String key) {
        String algorithm = certificate.getPublicKey().getAlgorithm();
        try {
            Signature signature = Signature.getInstance(
                    switch (algorithm) {
                        case "EC" -> "SHA256withECDSA";
                        case "RSA" -> "SHA256withRSA";
                        default -> algorithm;
                    });
            // The JDK does not sign with a key object of Bouncy Castle, which Netty reads with if it is there.
            var encoded = new PKCS8EncodedKeySpec(PemReader.key(key).getEncoded());
            signature.initSign(KeyFactory.getInstance(algorithm).generatePrivate(encoded));
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException | IOException e) {
            return false;
        }
    }

    /** Netty's own, so that every use takes the forms of file that a start does. It is open only to subclasses. */
    private abstract static class PemReader extends SslContext {
        static List<X509Certificate> certificates(String text) throws GeneralSecurityException {
            return List.of(toX509Certificates(pem(text)));
        }

        static PrivateKey key(String key) throws GeneralSecurityException, IOException {
            return toPrivateKey(pem(key), null);
        }
    }

    private static SslContext build(SslContextBuilder builder, Texts texts) throws SSLException {
        return restricted(builder).trustManager(pem(texts.authority)).build();
    }

    private static SslContextBuilder restricted(SslContextBuilder builder) {
        return builder.sslProvider(SslProvider.JDK)
                .protocols("TLSv1.3")
                .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
                .endpointIdentificationAlgorithm(null);
    }

    private static InputStream pem(String text) {
        return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
    }

    private static IllegalArgumentException unusable(Path folder, String reason) {
        return new IllegalArgumentException("the TLS files in " + folder + " are unusable: " + reason);
    }
}
