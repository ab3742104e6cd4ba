package io.lhstore.server;

import io.lhstore.protocol.rights.Rights;
import io.lhstore.server.net.Role;
import io.lhstore.transport.Subjects;
import io.lhstore.transport.Tls;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes a cluster's TLS files: the folders {@code authority}, {@code node}, {@code admin}, {@code client} and {@code monitor}. */
public final class Certificates {
    /** The client's identity in the form that browsers import. Its password is empty. */
    static final String BROWSER_FILE = "browser.p12";

    /** For Prometheus and health checks. It reaches no row. */
    private static final Rights MONITOR = new Rights("monitor", List.of(), List.of());

    private static final String AUTHORITY_KEY_FILE = "ca.key";
    /** The authority's copy of the nodes' latest certificate, from which a renewal takes the host names. */
    private static final String NODE_COPY_FILE = "node.crt";

    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(30 * 365);
    /** Another machine's clock may be behind. */
    private static final Duration BACKDATING = Duration.ofDays(1);

    private final X509Certificate authority;
    private final PrivateKey authorityKey;

    private Certificates(X509Certificate authority, PrivateKey authorityKey) {
        this.authority = authority;
        this.authorityKey = authorityKey;
    }

    /**
     * Issues the folders that are missing, and never replaces one. To renew a certificate, move its folder away.
     *
     * @param hosts names and addresses of the nodes, which only browsers and other HTTP clients check. With none, a
     *     renewal keeps the earlier ones, if the authority has a record of them
     * @return the folders that were made
     * @throws IllegalArgumentException if there is nothing to make, or the earlier authority is gone
     */
    public static List<Path> create(Path folder, List<String> hosts, Duration validity) {
        Path authorityFolder = folder.resolve("authority");
        List<Role> missing = Stream.of(Role.values())
                .filter(role -> !Files.exists(folder.resolve(role.toString())))
                .toList();
        Path monitor = folder.resolve(MONITOR.name());
        if (missing.isEmpty() && Files.exists(monitor)) {
            throw new IllegalArgumentException(
                    folder + " has its certificates already: to renew one, move its folder away first");
        }
        boolean fresh = !Files.exists(authorityFolder);
        if (fresh && (missing.size() < Role.values().length || Files.exists(monitor))) {
            throw new IllegalArgumentException(
                    "put " + authorityFolder + " back: the cluster would refuse a new authority's certificates");
        }
        return issuing(() -> {
            Files.createDirectories(folder);
            Stream.Builder<Path> made = Stream.builder();
            if (fresh) {
                made.add(createAuthority(authorityFolder));
            }
            Certificates issuer = issuer(authorityFolder);
            for (Role role : missing) {
                Path own = folder.resolve(role.toString());
                made.add(
                        role == Role.NODE
                                ? issuer.issueForNodes(own, authorityFolder.resolve(NODE_COPY_FILE), hosts, validity)
                                : issuer.issue(own, role, role.subject(), List.of(), validity));
            }
            if (!Files.exists(monitor)) {
                made.add(issuer.issue(monitor, Role.CLIENT, Subjects.of(MONITOR), List.of(), validity));
            }
            return made.build().toList();
        });
    }

    /**
     * Issues the folder {@code client-NAME}. The authority keeps the certificate too, so that it can always be revoked.
     *
     * @throws IllegalArgumentException if that folder exists, or there is no authority
     */
    public static Path createClient(Path folder, Rights rights, Duration validity) {
        Path authorityFolder = folder.resolve("authority");
        Path own = folder.resolve("client-" + rights.name());
        if (!Files.exists(authorityFolder)) {
            throw new IllegalArgumentException(
                    authorityFolder + " is missing: give --dir the folder of the cluster's certificates");
        } else if (Files.exists(own)) {
            throw new IllegalArgumentException(own + " exists already: to issue another, move it away first");
        }
        return issuing(() -> {
            issuer(authorityFolder).issue(own, Role.CLIENT, Subjects.of(rights), List.of(), validity);
            Files.copy(
                    own.resolve(Tls.CERTIFICATE_FILE),
                    authorityFolder.resolve("%s-%x.crt".formatted(own.getFileName(), serialNumber(own))));
            return own;
        });
    }

    /**
     * Of the certificate in that file or folder, with which to revoke it.
     *
     * @throws IllegalArgumentException unless it is a client's or an administrator's
     */
    public static BigInteger serialNumber(Path path) {
        X509CertificateHolder certificate = issuing(() -> read(fileOf(path), X509CertificateHolder.class));
        ExtendedKeyUsage purposes = ExtendedKeyUsage.fromExtensions(certificate.getExtensions());
        if (purposes == null || purposes.hasKeyPurposeId(KeyPurposeId.id_kp_serverAuth)) {
            throw new IllegalArgumentException(
                    path
                            + " is not a client's or an administrator's certificate. If a node's has leaked, make a new authority");
        }
        return certificate.getSerialNumber();
    }

    /** The names and addresses that the certificate in that file or folder is valid for. Only a node's has any. */
    public static List<String> hosts(Path path) {
        Collection<List<?>> names = issuing(() -> certificate(fileOf(path)).getSubjectAlternativeNames());
        return names == null
                ? List.of()
                : names.stream().map(name -> String.valueOf(name.get(1))).toList();
    }

    private static Path fileOf(Path path) {
        return Files.isDirectory(path) ? path.resolve(Tls.CERTIFICATE_FILE) : path;
    }

    private static X509Certificate certificate(Path file) throws GeneralSecurityException, IOException {
        return new JcaX509CertificateConverter().getCertificate(read(file, X509CertificateHolder.class));
    }

    private static Certificates issuer(Path folder) throws GeneralSecurityException, IOException {
        return new Certificates(
                certificate(folder.resolve(Tls.AUTHORITY_FILE)),
                new JcaPEMKeyConverter().getPrivateKey(read(folder.resolve(AUTHORITY_KEY_FILE), PrivateKeyInfo.class)));
    }

    private interface Work<T> {
        T run() throws GeneralSecurityException, IOException, OperatorCreationException;
    }

    private static <T> T issuing(Work<T> work) {
        try {
            return work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot make certificates: " + e.getMessage(), e);
        }
    }

    private static Path createAuthority(Path folder)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        KeyPair keys = newKeys();
        X500Principal name = new X500Principal("CN=authority " + UUID.randomUUID() + ",O=lhstore");
        X509v3CertificateBuilder certificate = unsigned(name, name, keys, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        createPrivate(folder);
        write(folder.resolve(AUTHORITY_KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
        write(folder.resolve(Tls.AUTHORITY_FILE), sign(certificate, keys.getPrivate()));
        return folder;
    }

    private Path issueForNodes(Path folder, Path copy, List<String> hosts, Duration validity)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        issue(
                folder,
                Role.NODE,
                Role.NODE.subject(),
                hosts.isEmpty() && Files.exists(copy) ? hosts(copy) : hosts,
                validity);
        // An authority that is kept offline may be on a read-only medium.
        if (Files.isWritable(copy.resolveSibling("."))) {
            Files.copy(folder.resolve(Tls.CERTIFICATE_FILE), copy, StandardCopyOption.REPLACE_EXISTING);
        }
        return folder;
    }

    private Path issue(Path folder, Role role, X500Principal subject, List<String> hosts, Duration validity)
            throws GeneralSecurityException, IOException, OperatorCreationException {
        KeyPair keys = newKeys();
        X509v3CertificateBuilder unsigned = unsigned(authority.getSubjectX500Principal(), subject, keys, validity)
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()));
        if (role == Role.NODE) {
            // Only this purpose lets its holder listen, so a client cannot pose as a node.
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            unsigned.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
            unsigned.addExtension(Extension.subjectAlternativeName, false, names(hosts));
        } else {
            unsigned.addExtension(
                    Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
        }
        X509Certificate certificate = sign(unsigned, authorityKey);
        createPrivate(folder);
        write(folder.resolve(Tls.AUTHORITY_FILE), authority);
        write(folder.resolve(Tls.CERTIFICATE_FILE), certificate);
        write(folder.resolve(Tls.KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
        if (role == Role.CLIENT) {
            KeyStore browser = KeyStore.getInstance("PKCS12");
            browser.load(null, null);
            browser.setKeyEntry("lhstore", keys.getPrivate(), new char[0], new X509Certificate[] {certificate});
            try (OutputStream out = Files.newOutputStream(createSecret(folder.resolve(BROWSER_FILE)))) {
                browser.store(out, new char[0]);
            }
        }
        return folder;
    }

    private static GeneralNames names(List<String> hosts) {
        return new GeneralNames(Stream.concat(Stream.of("localhost", "127.0.0.1"), hosts.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder unsigned(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509Certificate sign(X509v3CertificateBuilder certificate, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }

    private static void createPrivate(Path folder) throws IOException {
        Files.createDirectory(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    private static Path createSecret(Path file) throws IOException {
        return Files.createFile(
                file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static void write(Path file, Object content) throws IOException {
        try (JcaPEMWriter out = new JcaPEMWriter(Files.newBufferedWriter(createSecret(file)))) {
            out.writeObject(content);
        }
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        try (PEMParser in = new PEMParser(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
            Object found = in.readObject();
            Object content = found instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : found;
            if (!type.isInstance(content)) {
                throw new IllegalArgumentException(file + " is not what `lhstore certs` wrote there");
            }
            return type.cast(content);
        }
    }
}
