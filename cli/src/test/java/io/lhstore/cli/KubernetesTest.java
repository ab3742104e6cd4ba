package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.Certificates;
import io.lhstore.server.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manifest's commands, for one pod. {@code packaging/kubernetes/rehearse} runs them for a cluster. */
class KubernetesTest {
    @TempDir
    Path folder;

    private int port;

    @Test
    void aPodIsReadyOnceItsClusterExists() throws Exception {
        Certificates.create(folder.resolve("certs"), List.of("*.lhstore.test.svc"), Duration.ofDays(365));
        Files.writeString(folder.resolve("hosts"), "127.0.0.1 lhstore-0.lhstore.test.svc\n");
        Cli cli = new Cli(folder, "");
        try (FreePorts ports = FreePorts.claim(2)) {
            port = ports.first();
            Process node = cli.process(arguments("node", "--set=disk-reserve-bytes=16MiB"))
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve("log").toFile())
                    .start();
            try {
                await("live", node);
                assertThat(page("ready")).isEqualTo("503 no");
                assertThat(page("metrics")).startsWith("404");

                String[] init = arguments("init", "--replicas=1").toArray(String[]::new);
                assertThat(cli.run(init).ok()).contains("is created");
                assertThat(cli.run(init).ok()).contains("exists already");

                await("ready", node);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    /** {@code kubectl apply} refuses an object that has no name. */
    @Test
    void nothingThatCanBeAppliedAgainCreatesACluster() throws IOException {
        assertThat(manifest("lhstore")).doesNotContain("kind: Job", "- init");
        assertThat(manifest("init").lines().filter(line -> line.startsWith("metadata:")))
                .containsExactly("metadata: {generateName: lhstore-init-}");
    }

    private static String manifest(String name) throws IOException {
        return Files.readString(Path.of("../packaging/kubernetes/" + name + ".yaml"));
    }

    private List<String> arguments(String command, String more) throws IOException {
        Stream<String> listed = manifest(command.equals("init") ? "init" : "lhstore")
                .lines()
                .map(String::strip)
                .dropWhile(line -> !line.equals("- " + command))
                .takeWhile(line -> !line.equals("env:"))
                .filter(line -> line.startsWith("- "))
                .map(line -> line.substring(2)
                        .replaceAll(",lhstore-1.*", "")
                        .replace("$(POD_IP)", "127.0.0.1")
                        .replace("$(POD_NAME)", "lhstore-0")
                        .replace("$(NAMESPACE)", "test")
                        .replaceAll(":7401$", ":" + (port + 1))
                        .replaceAll(":7400$", ":" + port)
                        .replace("/var/lib/lhstore/", "")
                        .replace("/etc/lhstore", "certs")
                        .replace("50%", "512MiB"));
        return Stream.concat(listed, Stream.of(more)).toList();
    }

    private void await(String probe, Process node) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(3).toNanos();
        while (!page(probe).equals("200 ok")) {
            assertThat(node.isAlive() && System.nanoTime() - deadline < 0)
                    .as(Files.readString(folder.resolve("log")))
                    .isTrue();
            Thread.sleep(100);
        }
    }

    private String page(String name) throws InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + (port + 1) + "/" + name);
            var answer = http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
            return answer.statusCode() + " " + answer.body().strip();
        } catch (IOException e) {
            return e.toString();
        }
    }
}
