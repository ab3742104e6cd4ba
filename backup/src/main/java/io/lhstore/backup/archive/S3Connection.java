package io.lhstore.backup.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A client of S3, set up from environment variables. Everything that the SDK would otherwise look for, in the end at a
 * metadata address, is given to it.
 */
final class S3Connection {
    /** Each part that is being loaded has a download open for each link of its chain. */
    private static final int MOST_CONNECTIONS = 10 * Archive.MOST_LINKS;

    private static final BackoffStrategy BACKOFF =
            BackoffStrategy.exponentialDelay(Duration.ofMillis(100), Duration.ofSeconds(10));

    private static final Duration PAUSE = Duration.ofMillis(200);

    /** A file that is rewritten in place is empty for a moment. */
    private static final int MOST_KEY_READS = 10;

    /** The SDK does not say what it was waiting out when a call's time is up. */
    private static final ThreadLocal<Throwable> LAST_FAILURE = new ThreadLocal<>();

    private static @Nullable S3Connection shared;

    private final Variables variables;
    private final @Nullable Path keyFile;
    private final Duration timeout;
    private final Duration patience;
    private final S3Client client;

    S3Connection(Map<String, String> environment) {
        variables = new Variables(environment);
        keyFile = variables.get("AWS_SHARED_CREDENTIALS_FILE").map(Path::of).orElse(null);
        timeout = seconds("LHSTORE_S3_TIMEOUT", 60);
        patience = seconds("LHSTORE_S3_PATIENCE", 300);
        Optional<URI> endpoint =
                variables.get("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").map(URI::create);
        // The JDK's own client can't be stopped in the middle of a write.
        Apache5HttpClient.Builder http = Apache5HttpClient.builder()
                .socketTimeout(timeout)
                .maxConnections(MOST_CONNECTIONS)
                .proxyConfiguration(Proxies.of(variables, endpoint.orElse(null)));
        variables
                .get("AWS_CA_BUNDLE")
                .map(S3Connection::trust)
                .ifPresent(trust -> http.tlsTrustManagersProvider(trust::getTrustManagers));
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(http)
                .credentialsProvider(this::keys)
                .region(Region.of(
                        variables.get("AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1")))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(options -> options.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .apiCallAttemptTimeout(timeout)
                        .apiCallTimeout(patience)
                        .retryStrategy(retries()))
                // Not every server knows these. Uploads carry an MD5, which all do.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        endpoint.ifPresent(url -> builder.endpointOverride(url).forcePathStyle(true));
        client = builder.build();
    }

    static synchronized S3Connection ofProcess() {
        if (shared == null) {
            shared = new S3Connection(System.getenv());
        }
        return shared;
    }

    /** The file's authorities take the place of Java's own, as they do for AWS's command. */
    private static TrustManagerFactory trust(String file) {
        try (InputStream in = Files.newInputStream(Path.of(file))) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            if (store.size() == 0) {
                throw new CertificateException("it is empty");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            return trust;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("AWS_CA_BUNDLE names no readable file of certificates: " + file, e);
        }
    }

    /** The end of the time can cut an answer off before its code, which then says less than the one before. */
    private static void remember(Throwable failure) {
        boolean cutOff = failure instanceof S3Exception answer
                && answer.awsErrorDetails().errorCode() == null
                && LAST_FAILURE.get() instanceof S3Exception earlier
                && earlier.statusCode() == answer.statusCode();
        if (!cutOff) {
            LAST_FAILURE.set(failure);
        }
    }

    /** Only the time ends a call, not a count. 409 means that two claims met. */
    private static RetryStrategy retries() {
        return AwsRetryStrategy.configure(DefaultRetryStrategy.standardStrategyBuilder()
                        .retryOnException(failure -> {
                            remember(failure);
                            requireTrust(failure);
                            return (failure instanceof S3Exception answer && answer.statusCode() == 409)
                                    || brokeOff(failure);
                        }))
                .maxAttempts(Integer.MAX_VALUE)
                .circuitBreakerEnabled(false)
                .backoffStrategy(BACKOFF)
                .throttlingBackoffStrategy(BACKOFF)
                .build();
    }

    /** The SDK would try again for as long as its patience lasts, and no condition can veto that. */
    private static void requireTrust(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException || cause instanceof SSLPeerUnverifiedException) {
                throw new UntrustedException(String.valueOf(cause.getMessage()));
            }
        }
    }

    /** The SDK takes an XML body whose connection broke for one that doesn't parse. */
    private static boolean brokeOff(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause instanceof XMLStreamException xml
                ? xml.getNestedException() instanceof IOException
                : cause != null && brokeOff(cause);
    }

    /** Of one attempt. */
    Duration timeout() {
        return timeout;
    }

    /** Of one call, with all its attempts. */
    Duration patience() {
        return patience;
    }

    /** Also repeats what the SDK does not: an answer that ends after its headers, and the reading of the keys. */
    <T> T ask(String url, Function<S3Client, T> request) throws IOException {
        long began = System.nanoTime();
        for (int keyReads = 1; ; ) {
            try {
                return askSdk(url, request);
            } catch (BadKeysException e) {
                if (keyFile == null || keyReads++ == MOST_KEY_READS) {
                    throw new PlaceRefusedException(String.valueOf(e.getMessage()));
                }
            } catch (UncheckedIOException e) {
                if (System.nanoTime() - began > patience.toNanos()) {
                    throw gaveUp(url, e);
                }
            }
            try {
                Thread.sleep(PAUSE.toMillis());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException(url + ": interrupted");
            }
        }
    }

    private IOException gaveUp(String url, Throwable last) {
        return new IOException("%s: gave up after %d s: %s".formatted(url, patience.toSeconds(), describe(last)));
    }

    private <T> T askSdk(String url, Function<S3Client, T> request) throws IOException {
        try {
            return request.apply(client);
        } catch (ApiCallTimeoutException e) {
            Throwable last = LAST_FAILURE.get();
            throw gaveUp(url, last == null ? e : last);
        } catch (UntrustedException e) {
            throw new PlaceRefusedException(url + ": the server's certificate is not trusted (" + e.getMessage()
                    + "): check the endpoint's name, and give a private authority as AWS_CA_BUNDLE");
        } catch (SdkException e) {
            if (e instanceof S3Exception answer && answer.statusCode() == 407) {
                throw new PlaceRefusedException(
                        url + ": the proxy answered 407: check the user and the password in HTTPS_PROXY or HTTP_PROXY");
            }
            if (e instanceof S3Exception answer
                    && Set.of(301, 400, 401, 403, 404).contains(answer.statusCode())) {
                throw new PlaceRefusedException(
                        url + ": " + describe(e) + ": check the bucket, and the node's keys and region");
            }
            throw new IOException(url + ": " + describe(e));
        } finally {
            LAST_FAILURE.remove();
        }
    }

    /** Of a server's refusal only the code is passed on, since its text may quote a key. */
    private static String describe(Throwable failure) {
        return failure instanceof S3Exception answer
                ? "S3 answered " + answer.statusCode() + " "
                        + answer.awsErrorDetails().errorCode()
                : String.valueOf(failure.getMessage());
    }

    /** Of a profile it takes the keys alone. The SDK's own provider would also run programs and fetch roles. */
    private AwsCredentials keys() {
        Function<String, Optional<String>> source = variables::get;
        if (keyFile != null) {
            try {
                // Read for each request, since a file's time doesn't tell whether it has been replaced.
                var profile = ProfileFile.builder()
                        .content(keyFile)
                        .type(ProfileFile.Type.CREDENTIALS)
                        .build()
                        .profile(variables.get("AWS_PROFILE").orElse("default"));
                source = name -> profile.flatMap(found -> found.property(name.toLowerCase(Locale.ROOT)));
            } catch (RuntimeException e) {
                throw new BadKeysException("the file that AWS_SHARED_CREDENTIALS_FILE names is missing or unreadable");
            }
        }
        Optional<String> id = key(source, "AWS_ACCESS_KEY_ID");
        Optional<String> secret = key(source, "AWS_SECRET_ACCESS_KEY");
        if (id.isEmpty() || secret.isEmpty()) {
            throw new BadKeysException(
                    "no keys for S3: give every node, or a command that needs none, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,"
                            + " or an AWS_SHARED_CREDENTIALS_FILE that has them");
        }
        return key(source, "AWS_SESSION_TOKEN")
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(id.get(), secret.get(), token))
                .orElseGet(() -> AwsBasicCredentials.create(id.get(), secret.get()));
    }

    /** An HTTP client may refuse an odd header with an error that quotes it. */
    private static Optional<String> key(Function<String, Optional<String>> source, String name) {
        Optional<String> key = source.apply(name).filter(value -> !value.isEmpty());
        if (key.isPresent() && !key.get().matches("\\p{Print}+")) {
            throw new BadKeysException(name + " has a line break or another character that no key has");
        }
        return key;
    }

    private Duration seconds(String name, int otherwise) {
        String text = variables.get(name).orElse(Integer.toString(otherwise));
        if (!text.matches("[1-9]\\d{0,5}")) {
            throw new IllegalArgumentException(name + " takes a number of seconds, not '" + text + "'");
        }
        return Duration.ofSeconds(Integer.parseInt(text));
    }

    private static final class UntrustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UntrustedException(String message) {
            super(message);
        }
    }

    private static final class BadKeysException extends RuntimeException {
        private static final long serialVersionUID = 1;

        BadKeysException(String message) {
            super(message);
        }
    }
}
