package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Limits;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Store store;
    private static Gateway gateway;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
        store = cluster.builder().connect();
        gateway = new Gateway(folder, cluster);
    }

    @AfterAll
    static void stop() {
        gateway.close();
        store.close();
        cluster.close();
    }

    @Test
    void anOrderedRangeWithFewMatchesComesInPages() throws IOException, InterruptedException {
        Table table = store.admin().tables().createOrdered("sorted");
        store.transact(tx -> {
            IntStream.range(0, 11_000).forEach(i -> tx.put(table.key("m" + i % 2, "link" + i), new byte[0]));
            Stream.of("a", "b", "m1", "y", "z").forEach(row -> tx.put(table.key(row, "title"), new byte[0]));
            return true;
        });

        List<String> rows = new ArrayList<>();
        String path = "scan?table=sorted&fromRow=b&toRow=z&columnPrefix=title";
        for (String next = ""; next != null; ) {
            JsonNode page =
                    gateway.get(next.isEmpty() ? path : path + "&page=" + next).ok();
            page.required("entries").forEach(entry -> rows.add(entry.get("row").asText()));
            next = page.path("next").textValue();
        }
        assertThat(rows).containsExactly("b", "m1", "y");
        gateway.get("scan?fromRow=b").fails(400, "only an ordered table");
    }

    @Test
    void namesAndValuesAreAnyBytes() throws Exception {
        byte[] value = {0, -1, '\n'};
        gateway.send("PUT", "rows/a%2Fb+c%FF%3F/%00;%23", value).ok();
        Key key = Key.of(new byte[] {'a', '/', 'b', '+', 'c', -1, '?'}, new byte[] {0, ';', '#'});
        assertThat(store.transact(tx -> tx.get(key)).orElseThrow()).isEqualTo(value);
        assertThat(gateway.get("rows/a%2Fb+c%FF%3F/%00;%23").body()).isEqualTo(value);
        assertThat(gateway.get("rows/a%2Fb+c%FF%3F").ok().get("entries").toString())
                .isEqualTo("[{\"rowBase64\":\"YS9iK2P/Pw==\",\"columnBase64\":\"ADsj\",\"valueBase64\":\"AP8K\"}]");
        gateway.send("DELETE", "rows/a%2Fb+c%FF%3F/%00;%23", new byte[0]).ok();
        gateway.get("rows/a%2Fb+c%FF%3F/%00;%23").fails(404, "no value");

        String longest = "rows/" + "%FE".repeat(Limits.ROW_BYTES) + "/" + "%FE".repeat(Limits.COLUMN_BYTES);
        gateway.send("PUT", longest, new byte[Limits.VALUE_BYTES]).ok();
        assertThat(gateway.get(longest).body()).hasSize(Limits.VALUE_BYTES);
    }

    @Test
    void pagesAreOfOneSnapshot() throws Exception {
        store.admin().tables().create("paged");
        var table = store.table("paged");
        List<String> columns = IntStream.range(10, 35).mapToObj(i -> "c" + i).toList();
        store.transact(tx -> {
            columns.forEach(column -> tx.put(table.key("wide", column), new byte[0]));
            columns.forEach(column -> tx.put(table.key("row" + column, column), new byte[0]));
            return null;
        });
        assertThat(pages("rows/wide?table=paged&limit=5&columnPrefix=c")).isEqualTo(columns);
        assertThat(pages("scan?table=paged&limit=4&rowPrefix=row")).containsExactlyInAnyOrderElementsOf(columns);
        List<String> parts = pages("scan?table=paged&limit=7&rowPrefix=row&part=1/2");
        parts.addAll(pages("scan?table=paged&limit=7&rowPrefix=row&part=2/2"));
        assertThat(parts).containsExactlyInAnyOrderElementsOf(columns);
    }

    /** A column that is added after the first page must not show. */
    private static List<String> pages(String path) throws Exception {
        List<String> columns = new ArrayList<>();
        for (String page = ""; page != null; ) {
            JsonNode found = gateway.get(path + page).ok();
            gateway.send("PUT", "rows/wide/c99?table=paged", new byte[0]).ok();
            found.get("entries")
                    .forEach(entry -> columns.add(entry.get("column").asText()));
            page = found.has("next") ? "&page=" + found.get("next").asText() : null;
        }
        return columns;
    }

    @Test
    void aTablesNameFollowsItsTable() throws Exception {
        gateway.get("rows/r/c?table=again").fails(403, "again");
        store.admin().tables().create("again");
        gateway.send("PUT", "rows/r/c?table=again", new byte[1]).ok();
        gateway.get("rows/r/c").fails(404, "no value");
        store.admin().tables().drop("again");
        store.admin().tables().create("again");
        gateway.get("rows/r/c?table=again").fails(404, "no value");
    }

    @Test
    void aSnapshotOfADroppedTableIsNotTakenForOneOfItsSuccessor() throws Exception {
        store.admin().tables().create("twice");
        gateway.send("PUT", "rows/a/?table=twice", new byte[0]).ok();
        gateway.send("PUT", "rows/b/?table=twice", new byte[0]).ok();
        JsonNode page = gateway.get("scan?table=twice&limit=1").ok();
        String snapshot = page.get("snapshot").asText();
        String writes = "'writes': [{'table': 'twice', 'row': 'a', 'value': '1'}]";
        gateway.commit(snapshot, writes).ok();
        store.admin().tables().drop("twice");
        store.admin().tables().create("twice");

        gateway.commit(snapshot, writes).fails(410, "created again");
        gateway.get("rows/a/?table=twice").fails(404, "no value");
        gateway.get("rows/a/?table=twice&snapshot=" + snapshot).fails(410, "created again");
        gateway.get("scan?table=twice&page=" + page.get("next").asText()).fails(410, "created again");
        gateway.commit(gateway.snapshot(), writes).ok();
    }

    @Test
    void aTableThatIsMadeAgainAsAnOrderedOneHasRangesAtOnce() throws Exception {
        store.admin().tables().create("resorted");
        gateway.send("PUT", "rows/old/?table=resorted", new byte[0]).ok();
        gateway.get("scan?table=resorted&fromRow=a").fails(400, "ordered");
        store.admin().tables().drop("resorted");
        Key key = store.admin().tables().createOrdered("resorted").key("b");
        store.transact(tx -> {
            tx.put(key, new byte[0]);
            return true;
        });

        assertThat(gateway.get("scan?table=resorted&fromRow=a").ok().findValuesAsText("row"))
                .containsExactly("b");
    }

    @Test
    void nobodyWritesAReceipt() throws Exception {
        gateway.send("DELETE", "rows/%FFlhprim%FF12345678/", new byte[0]).fails(400, "reserved");
        gateway.commit(gateway.snapshot(), "'writes': [{'rowBase64': '/2xocHJpbf8xMjM0NTY3OA==', 'deleted': true}]")
                .fails(400, "reserved");
    }

    @Test
    void answersThatNobodyTakesFillOnlyAPartOfTheHeap() throws Exception {
        gateway.send("PUT", "rows/large/", "x".repeat(Limits.VALUE_BYTES).getBytes(UTF_8))
                .ok();
        gateway.send("PUT", "rows/small/", new byte[1]).ok();
        // Of a heap of 512 MiB, an eighth is for requests and answers.
        String read = "{\"keys\": [" + "{\"row\": \"large\"}, ".repeat(4) + "{\"row\": \"large\"}]}";
        try (Socket slow = send("POST /v1/read HTTP/1.1\r\nConnection: close\r\nContent-Length: " + read.length()
                + "\r\n\r\n" + read)) {
            assertThat(new String(slow.getInputStream().readNBytes(20), UTF_8)).contains(" 200 ");
            assertThat(gateway.post("read", read).status()).isEqualTo(503);
            assertThat(gateway.get("rows/small/").body()).hasSize(1);
            assertThat(slow.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isGreaterThan(5L * Limits.VALUE_BYTES);
        }
        assertThat(gateway.post("read", read).status()).isEqualTo(200);
        gateway.post("read", "{'keys': [" + "{},".repeat(2_000_000) + "{}]}").fails(413, "too many keys");
        gateway.send("DELETE", "rows/large/", new byte[0]).ok();
    }

    @Test
    void aRepeatedCommitTakesEffectOnce() throws Exception {
        String snapshot = gateway.snapshot();
        String writes = "'writes': [{'row': 'once', 'value': '1'}, {'row': 'gone', 'deleted': true}]";
        Callable<JsonNode> copy = () -> gateway.commit(snapshot, writes).ok();
        int first = 0;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<JsonNode> answer : threads.invokeAll(List.of(copy, copy, copy, copy))) {
                first += answer.get().has("timestamp") ? 1 : 0;
            }
        }
        assertThat(first).isOne();
        gateway.commit(snapshot, "'writes': [{'row': 'once', 'value': 'other'}, {'row': 'half', 'value': ''}]")
                .fails(409, "once");
        gateway.get("rows/half/").fails(404, "no value");

        gateway.send("PUT", "rows/once/", "2".getBytes(UTF_8)).ok();
        assertThat(copy.call().toString()).isEqualTo("{\"committed\":true}");
        assertThat(gateway.get("rows/once/").text()).isEqualTo("2");
    }

    @Test
    void onlyWhatIsNamedAsReadMustBeUnchanged() throws Exception {
        gateway.send("PUT", "rows/doctors/on:alice", new byte[0]).ok();
        String snapshot = gateway.snapshot();
        gateway.send("DELETE", "rows/doctors/on:alice", new byte[0]).ok();
        String writes = "'writes': [{'row': 'bob', 'value': 'off'}]";
        gateway.commit(snapshot, writes + ", 'reads': [{'row': 'doctors', 'column': 'on:alice'}]")
                .fails(409, "alice");
        gateway.commit(snapshot, writes + ", 'listings': [{'row': 'doctors', 'column': 'on:'}]")
                .fails(409, "alice");
        gateway.commit(
                        snapshot,
                        writes + ", 'listings': [{'row': 'doctors', 'column': 'off:'}], 'reads': [{'row': 'doctors'}]")
                .ok();
    }

    @Test
    void anOlderLockThatRollsBackIsNoConflict() throws Exception {
        Transaction dead = store.begin();
        dead.put(Key.of("locked"), new byte[1]);
        var _ = Crashes.dieAt(dead, Crashes.Stage.ALL_LOCKS);
        gateway.commit(gateway.snapshot(), "'writes': [{'row': 'locked', 'value': 'mine'}]")
                .ok();
        assertThat(gateway.get("rows/locked/").text()).isEqualTo("mine");
    }

    @Test
    void badRequestsAreToldWhyAndWriteNothing() throws Exception {
        String snapshot = gateway.snapshot();
        String good = "{'row': 'bad', 'value': ''}";
        gateway.post("commit", "{'writes': [" + good + "]}").fails(400, "snapshot");
        gateway.post("commit", "{").fails(400, "bad JSON");
        gateway.post("commit", "[]").fails(400, "JSON object");
        gateway.post("read", "{} {}").fails(400, "JSON object");
        gateway.commit(snapshot, "'writes': [" + good + ", {'row': 'b'}]").fails(400, "deleted");
        gateway.commit(snapshot, "'writes': [" + good + ", null]").fails(400, "writes[1]");
        gateway.commit(snapshot, "'writes': [{'row': 'bad', 'value': 1.10}]").fails(400, "writes[0].value");
        gateway.commit(snapshot, "'writes': [" + good + "], 'read': []").fails(400, "unknown field read");
        gateway.commit("9" + snapshot.substring(1), "'writes': [" + good + "]").fails(400, "");
        gateway.commit(snapshot.replaceAll("@.*", "@0000000000000001"), "'writes': [" + good + "]")
                .fails(410, "another cluster");
        gateway.post("outcome", "{'handle': 'x'}").fails(400, "handle");
        gateway.send("PUT", "rows/bad/?tabel=t", new byte[0]).fails(400, "tabel");
        gateway.send("PUT", "rows/bad/", new byte[Limits.VALUE_BYTES + 1]).fails(413, "value");
        gateway.send("PUT", "rows/bad", new byte[0]).fails(405, "GET");
        gateway.get("rows/a/b/c").fails(400, "%2F");
        gateway.get("scan?page=x").fails(400, "next");
        assertThat(raw("PUT /v1/rows/bad/ HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n"))
                .contains(" 413 ");
        assertThat(raw("PUT /v1/rows/bad%/ HTTP/1.1\r\nContent-Length: 0\r\n\r\n"))
                .contains(" 400 ");
        gateway.get("rows/bad/").fails(404, "no value");
    }

    @Test
    void aWriteWithAHeaderThatChangesItsMeaningIsRefused() throws Exception {
        gateway.send("PUT", "rows/meant/", "kept".getBytes(UTF_8)).ok();
        byte[] other = "other".getBytes(UTF_8);
        gateway.send("PUT", "rows/meant/", other, "If-None-Match", "*").fails(400, "/v1/commit");
        gateway.send("DELETE", "rows/meant/", new byte[0], "If-Match", "\"x\"").fails(400, "If-Match");
        gateway.send("PUT", "rows/meant/", other, "If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT")
                .fails(400, "If-Unmodified-Since");
        gateway.send("PUT", "rows/meant/", other, "Content-Range", "bytes 2-6/9")
                .fails(400, "whole value");
        gateway.send("PUT", "rows/meant/", other, "Content-Encoding", "gzip").fails(400, "plain bytes");
        String put = "PUT /v1/rows/meant/ HTTP/1.%d\r\nHost: " + gateway.address + "\r\n%s\r\n%s";
        assertThat(raw(put.formatted(0, "", "other"))).contains(" 400 ");
        assertThat(raw(put.formatted(1, "", "other"))).contains(" 400 ");
        assertThat(raw(put.formatted(1, "Transfer-Encoding: gzip, chunked\r\n", "1\r\nx\r\n0\r\n\r\n")))
                .contains(" 400 ");
        assertThat(gateway.send("GET", "rows/meant/", new byte[0], "If-None-Match", "\"x\"")
                        .text())
                .isEqualTo("kept");
        assertThat(raw(put.formatted(1, "Transfer-Encoding: chunked\r\n", "1\r\nx\r\n0\r\n\r\n")))
                .contains(" 200 ");
        assertThat(gateway.get("rows/meant/").text()).isEqualTo("x");
    }

    @Test
    void aWriteWhoseCallerLeftWhileTheGatewayWasPausedIsNotMade() throws Exception {
        gateway.send("PUT", "rows/left/", "first".getBytes(UTF_8)).ok();
        long refused = gateway.unavailable();
        gateway.pause();
        try {
            send("PUT /v1/rows/left/ HTTP/1.1\r\nHost: " + gateway.address + "\r\nContent-Length: 4\r\n\r\nlate")
                    .close();
            store.transact(tx -> {
                tx.put(Key.of("left"), "newer".getBytes(UTF_8));
                return null;
            });
        } finally {
            gateway.signal("CONT");
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> gateway.unavailable() > refused);
        assertThat(gateway.get("rows/left/").text()).isEqualTo("newer");
    }

    @Test
    void noWebPageAndNoOtherMachineReachesIt() throws Exception {
        gateway.send("PUT", "rows/page/", new byte[0], "Origin", "null").fails(403, "web pages");
        gateway.send("GET", "rows/page/", new byte[0], "Sec-Fetch-Site", "cross-site")
                .fails(403, "web pages");
        assertThat(raw("PUT /v1/rows/page/ HTTP/1.1\r\nHost: rebound.example\r\n\r\n"))
                .contains(" 403 ");
        gateway.get("rows/page/").fails(404, "no value");
        new Cli(folder, cluster.addresses())
                .run("gateway", "--listen", gateway.address.replace("127.0.0.1", "0.0.0.0"))
                .fails(2, "without TLS");
    }

    /** Gives the answer's first line. */
    private static String raw(String request) throws IOException {
        try (Socket socket = send(request)) {
            return new String(socket.getInputStream().readNBytes(20), UTF_8);
        }
    }

    private static Socket send(String request) throws IOException {
        String[] address = gateway.address.split(":", 2);
        Socket socket = new Socket(address[0], Integer.parseInt(address[1]));
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    @Test
    void theManualsExamplesWork() throws Exception {
        Matcher examples = Pattern.compile("(?s)```sh\n(curl .*?|read=.*?)```")
                .matcher(Files.readString(Path.of("../docs/gateway.md")));
        StringBuilder script = new StringBuilder();
        examples.results().forEach(example -> script.append(example.group(1)));
        Process shell = new ProcessBuilder("bash", "-ec", script.toString().replace("127.0.0.1:7398", gateway.address))
                .redirectErrorStream(true)
                .start();
        String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
        assertThat(shell.waitFor()).as(output).isZero();
        assertThat(output).contains("Example Domain").doesNotContain("\"error\"");
        assertThat(gateway.get("rows/example.com/visits").text()).isEqualTo("1");
        assertThat(gateway.get("openapi.json").ok().get("paths").size()).isEqualTo(6);
    }
}
