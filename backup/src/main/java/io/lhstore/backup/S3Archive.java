package io.lhstore.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects under one prefix. Keys, region and endpoint come from the process's environment, and from nowhere else. */
final class S3Archive implements Archive {
    /** A file may have 10,000 pieces, and each but the last at least 5 MiB. */
    private static final int PIECE_BYTES = 8 << 20;

    private static @Nullable S3Client shared;

    private final S3Client s3 = client();
    private final String url;
    private final String bucket;
    private final String prefix;

    S3Archive(String url) {
        this.url = url;
        String[] parts = (url + "/").substring("s3://".length()).split("/+", 2);
        bucket = parts[0];
        prefix = parts[1].replaceFirst("/+$", "/");
    }

    /** Everything that the SDK would otherwise look for, in the end at a metadata address, is given to it. */
    private static synchronized S3Client client() {
        if (shared == null) {
            if (variable("AWS_ACCESS_KEY_ID").isEmpty()
                    || variable("AWS_SECRET_ACCESS_KEY").isEmpty()) {
                throw new IllegalArgumentException(
                        "no keys for S3: start every node with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY set");
            }
            S3ClientBuilder builder = S3Client.builder()
                    .httpClientBuilder(UrlConnectionHttpClient.builder())
                    .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
                    .region(Region.of(
                            variable("AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1")))
                    .defaultsMode(DefaultsMode.STANDARD)
                    .overrideConfiguration(options ->
                            options.defaultProfileFile(ProfileFile.aggregator().build()))
                    // The backup has its own checksums, and not every server knows these.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
            variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                    .ifPresent(endpoint ->
                            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true));
            shared = builder.build();
        }
        return shared;
    }

    private static Optional<String> variable(String... names) {
        return Stream.of(names)
                .map(System::getenv)
                .filter(value -> value != null && !value.isBlank())
                .findFirst();
    }

    @Override
    public Set<String> list() throws IOException {
        return ask(() -> s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix)).contents().stream()
                .map(object -> object.key().substring(prefix.length()))
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toSet()));
    }

    @Override
    public InputStream read(String name) throws IOException {
        return ask(() -> s3.getObject(get -> get.bucket(bucket).key(prefix + name)));
    }

    @Override
    public void write(String name, Durable.Content content) throws IOException {
        Upload upload = new Upload(prefix + name);
        try {
            content.writeTo(upload);
            upload.complete();
        } catch (IOException | RuntimeException e) {
            upload.abort(e);
            throw e;
        }
    }

    @Override
    public boolean claim(String name, byte[] content) throws IOException {
        return ask(() -> {
            try {
                s3.putObject(
                        put -> put.bucket(bucket).key(prefix + name).ifNoneMatch("*"), RequestBody.fromBytes(content));
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() == 412) {
                    return false;
                }
                throw e;
            }
        });
    }

    /** Of a server's refusal only the code is passed on, since its text may quote a key. */
    private <T> T ask(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (S3Exception e) {
            String message = url + ": S3 answered " + e.statusCode() + " "
                    + e.awsErrorDetails().errorCode();
            if (Set.of(301, 401, 403, 404).contains(e.statusCode())) {
                throw new IllegalArgumentException(message + ": check the bucket, and the nodes' keys and region");
            }
            throw new IOException(message);
        } catch (SdkException e) {
            throw new IOException(url + ": " + e.getMessage());
        }
    }

    @Override
    public String toString() {
        return url;
    }

    /** A small file is one request, and a large one a multipart upload. */
    private final class Upload extends OutputStream {
        private final String key;
        private final List<CompletedPart> pieces = new ArrayList<>();
        private byte[] buffer = new byte[0];
        private int size;
        private @Nullable String id;

        Upload(String key) {
            this.key = key;
        }

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                if (size == PIECE_BYTES) {
                    sendPiece();
                }
                int count = Math.min(length - done, PIECE_BYTES - size);
                if (size + count > buffer.length) {
                    buffer = Arrays.copyOf(buffer, Math.min(PIECE_BYTES, 4 * (size + count)));
                }
                System.arraycopy(bytes, offset + done, buffer, size, count);
                size += count;
                done += count;
            }
        }

        void complete() throws IOException {
            if (id == null) {
                ask(() -> s3.putObject(put -> put.bucket(bucket).key(key), body()));
                return;
            }
            sendPiece();
            ask(() -> s3.completeMultipartUpload(
                    end -> end.bucket(bucket).key(key).uploadId(id).multipartUpload(all -> all.parts(pieces))));
        }

        void abort(Exception cause) {
            try {
                if (id != null) {
                    s3.abortMultipartUpload(
                            abort -> abort.bucket(bucket).key(key).uploadId(id));
                }
            } catch (SdkException e) {
                cause.addSuppressed(e);
            }
        }

        private void sendPiece() throws IOException {
            if (id == null) {
                id = ask(() -> s3.createMultipartUpload(
                                start -> start.bucket(bucket).key(key)))
                        .uploadId();
            }
            int number = pieces.size() + 1;
            String tag = ask(() -> s3.uploadPart(
                            piece -> piece.bucket(bucket).key(key).uploadId(id).partNumber(number), body()))
                    .eTag();
            pieces.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            size = 0;
        }

        private RequestBody body() {
            return RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(buffer, 0, size), size, "application/octet-stream");
        }
    }
}
