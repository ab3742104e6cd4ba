package io.lhstore.backup.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** One bucket with Object Lock, named b, in memory and on loopback. It has one upload at a time, and faults to order. */
final class FakeS3 implements AutoCloseable {
    final AtomicInteger slowDowns = new AtomicInteger();
    final AtomicBoolean stallAPiece = new AtomicBoolean();
    final AtomicBoolean loseACompletion = new AtomicBoolean();
    final AtomicBoolean skipACompletion = new AtomicBoolean();
    final AtomicBoolean breakADownload = new AtomicBoolean();
    final AtomicBoolean breakAListing = new AtomicBoolean();
    volatile String brokenListing = "<ListBucketResult><Contents>";
    volatile boolean heedsConditions = true;
    volatile boolean listsNewFiles = true;
    volatile String key = "key";
    volatile String lifecycleRules = "";

    /** Runs before each request takes effect. */
    volatile Runnable beforeRequest = () -> {};

    private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
    private final Map<Integer, byte[]> pieces = new ConcurrentSkipListMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpServer server;

    FakeS3() throws IOException {
        this(HttpServer.create());
    }

    FakeS3(HttpServer unbound) throws IOException {
        server = unbound;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/", exchange -> {
            try (exchange) {
                serve(exchange);
            } catch (InterruptedException e) {
                // The test is over.
            }
        });
        server.start();
    }

    String endpoint() {
        return (server instanceof HttpsServer ? "https" : "http") + "://127.0.0.1:" + port();
    }

    int port() {
        return server.getAddress().getPort();
    }

    private void serve(HttpExchange x) throws IOException, InterruptedException {
        String name = x.getRequestURI().getPath().replaceFirst("/b/?", "");
        String query = Objects.toString(x.getRequestURI().getQuery(), "");
        if (query.contains("partNumber") && stallAPiece.getAndSet(false)) {
            Thread.sleep(Long.MAX_VALUE);
        }
        byte[] body = body(x);
        beforeRequest.run();
        if (!header(x, "Authorization").contains("Credential=" + key + "/")) {
            error(x, 403, "InvalidAccessKeyId");
        } else if (slowDowns.getAndDecrement() > 0) {
            error(x, 503, "SlowDown");
        } else if (x.getRequestMethod().equals("PUT")) {
            put(x, name, query, body);
        } else if (query.startsWith("versions")) {
            error(x, 403, "AccessDenied");
        } else if (query.startsWith("lifecycle")) {
            send(x, 200, "<LifecycleConfiguration>" + lifecycleRules + "</LifecycleConfiguration>");
        } else if (x.getRequestMethod().equals("DELETE") && query.isEmpty()) {
            objects.remove(name);
            x.getResponseHeaders().add("x-amz-delete-marker", "true");
            send(x, 204, "");
        } else if (query.startsWith("uploads")) {
            send(x, 200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
        } else if (query.startsWith("uploadId")) {
            complete(x, name);
        } else if (name.isEmpty() && breakAListing.getAndSet(false)) {
            x.sendResponseHeaders(200, 1000);
            x.getResponseBody().write(brokenListing.getBytes(ISO_8859_1));
            x.getResponseBody().flush();
        } else if (name.isEmpty()) {
            send(
                    x,
                    200,
                    objects.entrySet().stream()
                            .filter(_ -> listsNewFiles)
                            .map(object -> "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                                    .formatted(object.getKey(), object.getValue().length))
                            .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>")));
        } else {
            byte[] object = objects.get(name);
            int from = Integer.parseInt("0" + header(x, "Range").replaceAll("\\D", ""));
            x.sendResponseHeaders(from == 0 ? 200 : 206, object.length - from);
            x.getResponseBody().write(object, from, (object.length - from) / (breakADownload.getAndSet(false) ? 2 : 1));
        }
    }

    private void put(HttpExchange x, String name, String query, byte[] body) throws IOException {
        if (!header(x, "Content-MD5")
                .equals(Base64.getEncoder().encodeToString(Digests.of("MD5").digest(body)))) {
            error(x, 400, "InvalidRequest");
        } else if (query.contains("partNumber")) {
            pieces.put(Integer.parseInt(query.replaceFirst(".*partNumber=(\\d+).*", "$1")), body);
            send(x, 200, "");
        } else if (heedsConditions && header(x, "If-None-Match").equals("*") && objects.containsKey(name)) {
            error(x, 412, "PreconditionFailed");
        } else {
            objects.put(name, body);
            send(x, 200, "");
        }
    }

    private void complete(HttpExchange x, String name) throws IOException {
        if (skipACompletion.getAndSet(false)) {
            send(x, 200, "");
            return;
        } else if (pieces.isEmpty()) {
            error(x, 404, "NoSuchUpload");
            return;
        }
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        pieces.values().forEach(all::writeBytes);
        pieces.clear();
        objects.put(name, all.toByteArray());
        if (!loseACompletion.getAndSet(false)) {
            send(x, 200, "<CompleteMultipartUploadResult/>");
        }
    }

    /** Over plain HTTP the SDK signs a body in chunks. */
    private static byte[] body(HttpExchange x) throws IOException {
        byte[] raw = x.getRequestBody().readAllBytes();
        if (!header(x, "x-amz-content-sha256").startsWith("STREAMING")) {
            return raw;
        }
        String text = new String(raw, ISO_8859_1);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int at = 0, size = -1; size != 0; at += size + 2) {
            size = Integer.parseInt(text, at, text.indexOf(';', at), 16);
            at = text.indexOf('\n', at) + 1;
            body.write(raw, at, size);
        }
        return body.toByteArray();
    }

    private static String header(HttpExchange x, String name) {
        return Objects.toString(x.getRequestHeaders().getFirst(name), "");
    }

    private static void error(HttpExchange x, int status, String code) throws IOException {
        String token = header(x, "x-amz-security-token");
        send(x, status, "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, token));
    }

    private static void send(HttpExchange x, int status, String text) throws IOException {
        x.sendResponseHeaders(status, text.isEmpty() ? -1 : text.length());
        x.getResponseBody().write(text.getBytes(ISO_8859_1));
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
