package io.lhstore.backup.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects under one prefix. */
final class S3Archive implements Archive {
    /** Each piece of a file but the last must have at least 5 MiB. */
    private static final int LEAST_PIECE_BYTES = 8 << 20;

    private static final int DELETIONS_AT_ONCE = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final S3Connection connection;
    private final String url;
    private final String bucket;
    private final String prefix;
    private final LongToIntFunction pieceBytes;
    private final S3Versions versions;

    S3Archive(String url, S3Connection connection) {
        this(url, connection, S3Archive::pieceBytes);
    }

    S3Archive(String url, S3Connection connection, LongToIntFunction pieceBytes) {
        this(url, connection, pieceBytes, null);
    }

    private S3Archive(String url, S3Connection connection, LongToIntFunction pieceBytes, @Nullable S3Versions shared) {
        this.pieceBytes = pieceBytes;
        this.connection = connection;
        this.url = url;
        String[] parts = (url + "/").substring("s3://".length()).split("/+", 2);
        bucket = parts[0];
        prefix = parts[1].replaceFirst("/+$", "/");
        versions = shared == null ? new S3Versions(connection, url, bucket, prefix) : shared;
    }

    /** A file may have 10,000 pieces, so they grow with the file. */
    static int pieceBytes(long sentBytes) {
        return Math.clamp(sentBytes / 1500, LEAST_PIECE_BYTES, 1 << 30);
    }

    @Override
    public String url() {
        return ("s3://" + bucket + "/" + prefix).replaceFirst("/$", "");
    }

    @Override
    public Set<String> list() throws IOException {
        return list("").stream().filter(name -> !Ballots.isBallot(name)).collect(Collectors.toSet());
    }

    private Set<String> list(String start) throws IOException {
        return ask(s3 -> list(s3, start));
    }

    private Set<String> list(S3Client s3, String start) {
        return s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(prefix + start)).contents().stream()
                .map(object -> object.key().substring(prefix.length()))
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toSet());
    }

    @Override
    public InputStream read(String name) throws IOException {
        return read(name, 0);
    }

    @Override
    public InputStream read(String name, long offset) throws IOException {
        return new Download(prefix + name, offset);
    }

    @Override
    public void write(String name, Durable.Content content) throws IOException {
        Upload upload = new Upload(prefix + name);
        try (Piece _ = upload.piece) {
            content.writeTo(upload);
            upload.complete();
        } catch (IOException | RuntimeException e) {
            upload.abort(e);
            throw e;
        }
    }

    /** Some servers ignore an upload's condition, and some list late. */
    @Override
    public boolean claim(String name, byte[] content) throws IOException {
        if (list(name).contains(name)) {
            return false;
        }
        Ballots ballots = new Ballots(new BallotBox(), name);
        long own = RANDOM.nextLong();
        long winner = ballots.elect(own, content);
        byte[] chosen = winner == own ? content : ballots.contentOf(winner);
        return ask(s3 -> putIfAbsent(s3, name, chosen)) && winner == own;
    }

    @Override
    public Archive child(String name) {
        return new S3Archive(url() + "/" + name, connection, pieceBytes, versions);
    }

    /** Its ballots go first, since no listing would lead to them afterwards. */
    @Override
    public void delete(String name) throws IOException {
        deleteAll(list(name + ".").stream().filter(Ballots::isBallot).toList());
        deleteAll(List.of(name));
        if (versions.hides()) {
            String key = prefix + name;
            versions.remove(
                    key,
                    found -> found.equals(key)
                            || (found.startsWith(key + ".") && Ballots.isBallot(found.substring(prefix.length()))));
        }
    }

    @Override
    public void erase() throws IOException {
        // Of a place whose files an earlier try has all hidden, only a deletion's answer tells.
        Set<String> names = list("");
        deleteAll(names.isEmpty() ? Set.of("probe") : names);
        if (versions.hides()) {
            versions.remove(prefix, _ -> true);
        }
    }

    @Override
    public Optional<String> keepsDeleted() {
        return versions.refusal();
    }

    /** One request for each, since servers differ in the checksum that they want of a request for many. */
    private void deleteAll(Collection<String> names) throws IOException {
        try {
            names.stream()
                    .gather(Gatherers.mapConcurrent(DELETIONS_AT_ONCE, this::deleted))
                    .forEach(_ -> {});
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private String deleted(String name) {
        try {
            DeleteObjectResponse answer =
                    ask(s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
            if (Boolean.TRUE.equals(answer.deleteMarker())) {
                versions.noteHidden();
            }
            return name;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** If the reply is lost, the next attempt finds the file there, and the caller reads whose it is. */
    private boolean putIfAbsent(S3Client s3, String name, byte[] content) {
        try {
            s3.putObject(
                    put -> put.bucket(bucket)
                            .key(prefix + name)
                            .ifNoneMatch("*")
                            .contentMD5(md5(Digests.of("MD5").digest(content))),
                    RequestBody.fromBytes(content));
            return true;
        } catch (S3Exception e) {
            if (e.statusCode() == 412) {
                return false;
            }
            throw e;
        }
    }

    private <T> T ask(Function<S3Client, T> request) throws IOException {
        return connection.ask(url, request);
    }

    /** A bucket with Object Lock takes no upload without it. */
    private static String md5(byte[] digest) {
        return Base64.getEncoder().encodeToString(digest);
    }

    @Override
    public String toString() {
        return url;
    }

    private final class BallotBox implements Ballots.Place {
        private String last = "";
        private byte[] lastContent = {};

        /** A listing without the own ballot may lack a rival's. Only a server that heeds conditions makes up for that. */
        @Override
        public Set<String> list(String start) throws IOException {
            return ask(s3 -> {
                Set<String> names = S3Archive.this.list(s3, start);
                if (!names.contains(last) && putIfAbsent(s3, last, lastContent)) {
                    throw new UncheckedIOException(
                            new IOException("the server ignores If-None-Match, and does not list new files"));
                }
                return names;
            });
        }

        @Override
        public byte[] read(String name) throws IOException {
            return readAll(name);
        }

        @Override
        public void write(String name, byte[] content) throws IOException {
            S3Archive.this.write(name, out -> out.write(content));
            last = name;
            lastContent = content;
        }
    }

    /** The SDK's retries end with a reply's headers, so this goes on from where a body broke off. */
    private final class Download extends InputStream {
        private final String key;
        private final long size;
        private ResponseInputStream<GetObjectResponse> body;
        private long offset;

        Download(String key, long from) throws IOException {
            this.key = key;
            offset = from;
            body = rest();
            Long length = body.response().contentLength();
            size = length == null ? Long.MAX_VALUE : from + length;
        }

        private ResponseInputStream<GetObjectResponse> rest() throws IOException {
            String range = offset == 0 ? null : "bytes=" + offset + "-";
            return ask(s3 -> s3.getObject(get -> get.bucket(bucket).key(key).range(range)));
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }

        @Override
        public int read(byte[] bytes, int at, int length) throws IOException {
            long began = System.nanoTime();
            while (true) {
                try {
                    int count = body.read(bytes, at, length);
                    offset += Math.max(count, 0);
                    return count;
                } catch (IOException e) {
                    body.abort();
                    long waited = System.nanoTime() - began;
                    if (waited > connection.patience().toNanos()) {
                        throw new IOException(url + ": " + e.getMessage());
                    }
                    LockSupport.parkNanos(Math.min(waited, Duration.ofSeconds(1).toNanos()));
                    body = rest();
                }
            }
        }

        /** Closing alone would read all the rest. */
        @Override
        public void close() throws IOException {
            if (offset < size) {
                body.abort();
            } else {
                body.close();
            }
        }
    }

    /** A small file is one request, and a large one a multipart upload. */
    private final class Upload extends OutputStream {
        private final String key;
        private final List<CompletedPart> pieces = new ArrayList<>();
        private final Piece piece = new Piece(LEAST_PIECE_BYTES);
        private long sent;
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
                if (piece.size() == pieceBytes.applyAsInt(sent)) {
                    sendPiece();
                }
                int count = Math.min(length - done, pieceBytes.applyAsInt(sent) - piece.size());
                piece.add(bytes, offset + done, count);
                done += count;
            }
        }

        void complete() throws IOException {
            if (id == null) {
                String md5 = md5(piece.finish());
                ask(s3 -> s3.putObject(put -> put.bucket(bucket).key(key).contentMD5(md5), body()));
                return;
            }
            sendPiece();
            try {
                ask(s3 -> {
                    String tag = s3.completeMultipartUpload(end ->
                                    end.bucket(bucket).key(key).uploadId(id).multipartUpload(all -> all.parts(pieces)))
                            .eTag();
                    // S3 sends its 200 before it has done the work, and only the body tells the outcome.
                    if (tag == null && !isThere(s3)) {
                        throw new UncheckedIOException(new IOException("the end of an upload got an empty answer"));
                    }
                    return key;
                });
            } catch (PlaceRefusedException e) {
                // After a lost reply, the next attempt finds no such upload. Nobody else writes to this name.
                if (!ask(this::isThere)) {
                    throw e;
                }
            }
        }

        private boolean isThere(S3Client s3) {
            return s3.listObjectsV2(list -> list.bucket(bucket).prefix(key)).contents().stream()
                    .anyMatch(object -> object.key().equals(key) && object.size() == sent);
        }

        /** It is only tidying, and so is not waited for long. */
        void abort(Exception cause) {
            // The interrupt that ended the upload would end this request too.
            var _ = Thread.interrupted();
            try {
                if (id != null) {
                    ask(s3 -> s3.abortMultipartUpload(abort -> abort.bucket(bucket)
                            .key(key)
                            .uploadId(id)
                            .overrideConfiguration(options -> options.apiCallTimeout(connection.timeout()))));
                }
            } catch (IOException e) {
                cause.addSuppressed(e);
            }
        }

        private void sendPiece() throws IOException {
            if (id == null) {
                id = ask(s3 -> s3.createMultipartUpload(
                                start -> start.bucket(bucket).key(key)))
                        .uploadId();
            }
            int number = pieces.size() + 1;
            int longer = Math.max(1, piece.size() / LEAST_PIECE_BYTES);
            String md5 = md5(piece.finish());
            String tag = ask(s3 -> s3.uploadPart(
                            piece -> piece.bucket(bucket)
                                    .key(key)
                                    .uploadId(id)
                                    .partNumber(number)
                                    .contentMD5(md5)
                                    .overrideConfiguration(options -> options.apiCallAttemptTimeout(
                                                    connection.timeout().multipliedBy(longer))
                                            .apiCallTimeout(
                                                    connection.patience().multipliedBy(longer))),
                            body()))
                    .eTag();
            pieces.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            sent += piece.size();
            piece.clear();
        }

        private RequestBody body() {
            return RequestBody.fromContentProvider(piece::read, piece.size(), "application/octet-stream");
        }
    }
}
