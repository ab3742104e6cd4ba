package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.server.FreePorts;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** {@code lhstore gateway} as a process of its own. In the JSON that it is given, ' stands for ". */
final class Gateway implements AutoCloseable {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final ObjectMapper JSON = new ObjectMapper();

    @SuppressWarnings("ArrayRecordComponent")
    record Reply(int status, byte[] body) {
        JsonNode ok() throws IOException {
            assertThat(status).as(text()).isEqualTo(200);
            return JSON.readTree(body);
        }

        String text() {
            return new String(body, UTF_8);
        }

        void fails(int expected, String part) throws IOException {
            assertThat(status).as(text()).isEqualTo(expected);
            assertThat(JSON.readTree(body).get("message").asText()).contains(part);
        }
    }

    private final FreePorts ports = FreePorts.claim(1);
    final String address = "127.0.0.1:" + ports.first();
    private final ProcessBuilder command;
    private Process process;

    Gateway(Path folder, LocalCluster cluster, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("gateway", "--listen", address));
        arguments.addAll(List.of(options));
        command = new Cli(folder, cluster.addresses())
                .process(arguments)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        folder.resolve("gateway.log").toFile()));
        start();
    }

    void start() throws IOException {
        process = command.start();
        assertThat(process.inputReader().readLine()).startsWith("listening");
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Returns once every thread has stopped. */
    void pause() throws IOException, InterruptedException {
        signal("STOP");
        await().atMost(Duration.ofSeconds(30)).ignoreExceptions().until(() -> {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
                return threads.allMatch(
                        thread -> contentOf(thread.resolve("stat").toFile()).contains(") T "));
            }
        });
    }

    void signal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", "-" + name, Long.toString(process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    /** How many requests it has answered with 503. */
    long unavailable() throws IOException, InterruptedException {
        return HTTP.send(
                        HttpRequest.newBuilder(URI.create("http://" + address + "/metrics"))
                                .build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body()
                .filter(line -> line.matches("\\w+unavailable_total .*"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }

    Reply get(String path) throws IOException, InterruptedException {
        return send("GET", path, new byte[0]);
    }

    Reply post(String path, String json) throws IOException, InterruptedException {
        return send("POST", path, json.replace('\'', '"').getBytes(UTF_8));
    }

    Reply send(String method, String path, byte[] body, String... headers) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/" + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        HttpResponse<byte[]> response = HTTP.send(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofByteArray());
        return new Reply(response.statusCode(), response.body());
    }

    String snapshot() throws IOException, InterruptedException {
        return post("read", "{}").ok().get("snapshot").asText();
    }

    Reply commit(String snapshot, String fields) throws IOException, InterruptedException {
        return post("commit", "{'snapshot': '" + snapshot + "', " + fields + "}");
    }

    @Override
    public void close() {
        kill();
        ports.close();
    }
}
