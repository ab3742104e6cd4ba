import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.*;
import java.net.*;
import java.security.MessageDigest;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * S3 in memory, on loopback, with buckets in the path. Every bucket exists, and signatures are not checked.
 *
 * <p>Run {@code java FaultyS3.java PORT ACCESS_KEY}; any other access key gets 403. {@code GET /_?NAME=N} sets one of
 * these, and {@code GET /_?NAME} prints it:
 *
 * <pre>
 * latency   milliseconds before each request is served
 * throttle  after the next write, all requests get 503 SlowDown for that many seconds
 * stall     so many uploads of 5 MiB or more are never read, and keep their connections
 * meet      so many writes wait for each other, for up to 15 s
 * hold      while not 0, a second or later read of an object of 16 KiB or more waits halfway through the body
 * throttled, stalled, held, denied   count what those did
 * </pre>
 */
public class FaultyS3 {
    record Item(byte[] bytes, String tag) {}

    static final Map<String, AtomicLong> knobs = new ConcurrentHashMap<>();
    static final NavigableMap<String, Item> objects = new ConcurrentSkipListMap<>();
    static final Map<String, Map<Integer, Item>> uploads = new ConcurrentHashMap<>();
    static final Set<String> readBefore = ConcurrentHashMap.newKeySet();
    static volatile long throttledUntil;
    static String accessKey;

    public static void main(String[] args) throws IOException {
        accessKey = args[1];
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), 200);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", x -> {
            try (x) {
                serve(x);
            } catch (Exception e) {
                e.printStackTrace();
            }
        });
        server.start();
    }

    static AtomicLong knob(String name) {
        return knobs.computeIfAbsent(name, n -> new AtomicLong());
    }

    static boolean takeOne(String name) {
        return knob(name).getAndUpdate(n -> Math.max(0, n - 1)) > 0;
    }

    static void serve(HttpExchange x) throws Exception {
        String path = x.getRequestURI().getPath().substring(1), method = x.getRequestMethod();
        Map<String, String> query = new HashMap<>();
        for (String pair : Objects.toString(x.getRequestURI().getRawQuery(), "").split("&")) {
            String[] two = pair.split("=", 2);
            query.put(two[0], two.length > 1 ? URLDecoder.decode(two[1], UTF_8) : "");
        }
        if (path.equals("_")) {
            query.forEach((name, value) -> knob(name).updateAndGet(n -> value.isEmpty() ? n : Long.parseLong(value)));
            send(x, 200, knob(query.keySet().iterator().next()) + "\n");
            return;
        }
        if (Long.parseLong("0" + header(x, "Content-Length")) >= 5 << 20 && takeOne("stall")) {
            knob("stalled").incrementAndGet();
            Thread.sleep(Long.MAX_VALUE);
        }
        byte[] body = body(x);
        Thread.sleep(knob("latency").get());
        if (!header(x, "Authorization").contains("Credential=" + accessKey + "/")) {
            knob("denied").incrementAndGet();
            error(x, 403, "InvalidAccessKeyId");
            return;
        } else if (System.currentTimeMillis() < throttledUntil) {
            knob("throttled").incrementAndGet();
            error(x, 503, "SlowDown");
            return;
        }
        if (method.equals("PUT")) {
            throttledUntil = Math.max(
                    throttledUntil,
                    System.currentTimeMillis() + 1000 * knob("throttle").getAndSet(0));
            if (takeOne("meet")) {
                for (int i = 0; i < 1500 && knob("meet").get() > 0; i++) Thread.sleep(10);
            }
        }
        String id = query.get("uploadId");
        if (!path.matches("(?s)[^/]+/.+")) {
            bucket(x, path.replace("/", "") + "/", query, body);
        } else if (query.containsKey("uploads")) {
            uploads.put(id = UUID.randomUUID().toString(), new ConcurrentHashMap<>());
            send(x, 200, xml("InitiateMultipartUploadResult", xml("UploadId", id)));
        } else if (id != null) {
            upload(x, path, id, query, body);
        } else if (method.equals("GET") || method.equals("HEAD")) {
            read(x, path);
        } else if (method.equals("DELETE")) {
            if (change(x, path, null)) send(x, 204, "");
        } else if (change(x, path, item(body))) {
            send(x, 200, "");
        }
    }

    /** Stores or deletes, if the request's conditions hold. Otherwise it answers. */
    static synchronized boolean change(HttpExchange x, String path, Item item) throws IOException {
        Item old = objects.get(path);
        if (old == null && !header(x, "If-Match").isEmpty()) {
            error(x, 404, "NoSuchKey");
            return false;
        } else if (old != null && (header(x, "If-None-Match").equals("*") || differs(x, old))) {
            error(x, 412, "PreconditionFailed");
            return false;
        }
        objects.compute(path, (name, before) -> item);
        if (item != null) x.getResponseHeaders().set("ETag", item.tag);
        return true;
    }

    static boolean differs(HttpExchange x, Item item) {
        return !List.of("", "*", item.tag.replace("\"", ""))
                .contains(header(x, "If-Match").replace("\"", ""));
    }

    static void read(HttpExchange x, String path) throws Exception {
        Item item = objects.get(path);
        if (item == null || differs(x, item)) {
            error(x, item == null ? 404 : 412, item == null ? "NoSuchKey" : "PreconditionFailed");
            return;
        }
        int size = item.bytes.length;
        x.getResponseHeaders().set("ETag", item.tag);
        var range = Pattern.compile("bytes=(\\d*)-(\\d*)").matcher(header(x, "Range"));
        if (!range.matches()) {
            sendItem(x, 200, path, item.bytes);
            return;
        }
        boolean tail = range.group(1).isEmpty(), open = tail || range.group(2).isEmpty();
        long first = tail ? Math.max(0, size - Long.parseLong(range.group(2))) : Long.parseLong(range.group(1));
        long last = open ? size - 1 : Math.min(size - 1, Long.parseLong(range.group(2)));
        if (first > last) {
            error(x, 416, "InvalidRange");
            return;
        }
        x.getResponseHeaders().set("Content-Range", "bytes " + first + "-" + last + "/" + size);
        sendItem(x, 206, path + "#" + first, Arrays.copyOfRange(item.bytes, (int) first, (int) last + 1));
    }

    static void sendItem(HttpExchange x, int status, String name, byte[] bytes) throws Exception {
        if (x.getRequestMethod().equals("HEAD")
                || bytes.length < 16 << 10
                || knob("hold").get() == 0
                || readBefore.add(name)) {
            send(x, status, bytes);
            return;
        }
        int half = bytes.length / 2;
        x.sendResponseHeaders(status, bytes.length);
        x.getResponseBody().write(bytes, 0, half);
        x.getResponseBody().flush();
        knob("held").incrementAndGet();
        while (knob("hold").get() != 0) Thread.sleep(10);
        x.getResponseBody().write(bytes, half, bytes.length - half);
    }

    static void upload(HttpExchange x, String path, String id, Map<String, String> query, byte[] body)
            throws Exception {
        Map<Integer, Item> pieces = uploads.get(id);
        if (pieces == null) {
            error(x, 404, "NoSuchUpload");
        } else if (x.getRequestMethod().equals("PUT")) {
            Item piece = item(body);
            pieces.put(Integer.parseInt(query.get("partNumber")), piece);
            x.getResponseHeaders().set("ETag", piece.tag);
            send(x, 200, "");
        } else if (x.getRequestMethod().equals("POST")) {
            ByteArrayOutputStream all = new ByteArrayOutputStream();
            for (String number : values(body, "PartNumber")) all.write(pieces.get(Integer.parseInt(number)).bytes);
            Item whole = item(all.toByteArray());
            if (change(x, path, whole)) {
                uploads.remove(id);
                send(x, 200, xml("CompleteMultipartUploadResult", xml("ETag", whole.tag)));
            }
        } else if (x.getRequestMethod().equals("DELETE")) {
            uploads.remove(id);
            send(x, 204, "");
        } else {
            error(x, 501, "NotImplemented");
        }
    }

    /** A listing is always one page. */
    static void bucket(HttpExchange x, String bucket, Map<String, String> query, byte[] body) throws IOException {
        if (query.containsKey("delete")) {
            values(body, "Key").forEach(key -> objects.remove(bucket + key));
            send(x, 200, xml("DeleteResult", ""));
        } else if (query.containsKey("uploads")) {
            send(x, 200, xml("ListMultipartUploadsResult", xml("IsTruncated", false)));
        } else if (x.getRequestMethod().equals("GET")) {
            String prefix = bucket + query.getOrDefault("prefix", ""), delimiter = query.getOrDefault("delimiter", "");
            Set<String> found = new LinkedHashSet<>();
            objects.subMap(prefix, prefix + Character.MAX_VALUE).forEach((path, item) -> {
                int cut = delimiter.isEmpty() ? -1 : path.indexOf(delimiter, prefix.length());
                String key = path.substring(bucket.length(), cut < 0 ? path.length() : cut + delimiter.length())
                        .replace("&", "&amp;")
                        .replace("<", "&lt;");
                found.add(
                        cut >= 0
                                ? xml("CommonPrefixes", xml("Prefix", key))
                                : xml(
                                        "Contents",
                                        xml("Key", key) + xml("Size", item.bytes.length) + xml("ETag", item.tag)));
            });
            String head = xml("IsTruncated", false) + xml("KeyCount", found.size());
            send(x, 200, xml("ListBucketResult", head + String.join("", found)));
        } else {
            send(x, 200, "");
        }
    }

    static byte[] body(HttpExchange x) throws IOException {
        byte[] raw = x.getRequestBody().readAllBytes();
        if (!header(x, "x-amz-content-sha256").startsWith("STREAMING-")) return raw;
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (int at = 0, size = -1; size != 0; ) {
            int end = at;
            while (raw[end] != '\r') end++;
            size = Integer.parseInt(new String(raw, at, end - at, ISO_8859_1).split(";")[0], 16);
            out.write(raw, end + 2, size);
            at = end + 2 + size + 2;
        }
        return out.toByteArray();
    }

    static Item item(byte[] bytes) throws Exception {
        return new Item(
                bytes,
                '"' + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes)) + '"');
    }

    static List<String> values(byte[] xml, String tag) {
        return Pattern.compile("<" + tag + ">([^<]*)<")
                .matcher(new String(xml, UTF_8))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    static String header(HttpExchange x, String name) {
        return Objects.toString(x.getRequestHeaders().getFirst(name), "");
    }

    static String xml(String tag, Object content) {
        return "<" + tag + ">" + content + "</" + tag + ">";
    }

    static void error(HttpExchange x, int status, String code) throws IOException {
        send(x, status, xml("Error", xml("Code", code) + xml("Message", code)));
    }

    static void send(HttpExchange x, int status, String text) throws IOException {
        send(x, status, text.getBytes(UTF_8));
    }

    static void send(HttpExchange x, int status, byte[] bytes) throws IOException {
        boolean head = x.getRequestMethod().equals("HEAD");
        if (head) x.getResponseHeaders().set("Content-Length", "" + bytes.length);
        x.sendResponseHeaders(status, head || bytes.length == 0 ? -1 : bytes.length);
        if (!head && bytes.length > 0) x.getResponseBody().write(bytes);
    }
}
