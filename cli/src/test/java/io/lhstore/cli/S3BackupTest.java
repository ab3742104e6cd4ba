package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.server.FreePorts;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Against SeaweedFS on loopback. It is skipped unless {@code weed} is on the path, where {@code .ci/run} puts it. */
@Timeout(300)
class S3BackupTest {
    private static final String KEY = "test-access-key";
    private static final String SECRET = "test-secret-key";
    private static final String URL = "s3://backups/of/monday";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final List<Process> processes = new ArrayList<>();
    private final FreePorts ports = FreePorts.claim(12);
    private final String endpoint = "http://127.0.0.1:" + ports.first();
    private int nodes;

    @BeforeEach
    void startServer() throws IOException {
        Optional<Path> weed = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(weed.isPresent(), "SeaweedFS is not installed");
        Files.writeString(folder.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}""".formatted(KEY, SECRET));
        List<String> command = new ArrayList<>(List.of(
                weed.get().toString(),
                "server",
                "-s3",
                "-s3.config=s3.json",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=20",
                "-master.telemetry=false",
                "-s3.port.iceberg=0"));
        int port = ports.first();
        for (String part : List.of("s3", "master", "volume", "filer")) {
            command.add("-" + part + ".port=" + port++);
            command.add("-" + part + ".port.grpc=" + port++);
        }
        start(new ProcessBuilder(command).directory(folder.toFile()), "weed.log");
        try (S3Client s3 = client()) {
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .until(() -> s3.createBucket(bucket -> bucket.bucket("backups")) != null);
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> s3.putObject(
                                    put -> put.bucket("backups").key("of/monday2/other"), RequestBody.fromString("x"))
                            != null);
        }
    }

    private S3Client client() {
        return S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> AwsBasicCredentials.create(KEY, SECRET))
                .build();
    }

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
        ports.close();
    }

    @Test
    void aChainGoesThereAndComesBackAndNoKeyIsLogged() throws IOException {
        List<Entry> saved;
        try (Store store = node(SECRET)) {
            // One bucket of this size needs a multipart upload.
            BackupTest.fill(store, 30);
            assertThat(store.admin().backups().save("s3://backups/sunday/").bytes())
                    .isGreaterThan(9 << 20);
            store.transact(tx -> {
                tx.delete(Key.of("row0/0", "column0"));
                return null;
            });
            saved = BackupTest.everything(store);
            assertThat(store.admin()
                            .backups()
                            .since("s3://backups/sunday")
                            .save(URL)
                            .keys())
                    .isEqualTo(1);
            assertThatThrownBy(() -> store.admin().backups().save(URL + "/")).hasMessageContaining("not empty");
            assertThatThrownBy(() -> store.admin().backups().check("s3://absent/monday"))
                    .hasMessageContaining("absent");
        }
        try (Store store = node(SECRET)) {
            store.admin().backups().restore(URL);
            assertThat(BackupTest.everything(store)).isEqualTo(saved);
        }
        try (Store store = node("wrong-" + SECRET)) {
            assertThatThrownBy(() -> store.admin().backups().restore(URL))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("403")
                    .hasMessageNotContainingAny(KEY, SECRET);
        }
        try (Store store = node("")) {
            assertThatThrownBy(() -> store.admin().backups().restore(URL)).hasMessageContaining("no keys for S3");
        }
        for (int node = 0; node < nodes; node++) {
            assertThat(folder.resolve("node" + node + ".log")).content().doesNotContain(KEY, SECRET);
        }
    }

    @Test
    void theOthersDoTheWorkOfANodeWithAWrongKeyAndItIsNamed() throws IOException {
        String good = startNode(SECRET);
        String bad = startNode("wrong-" + SECRET, "--join", good);
        try (Store store = connect(good + "," + bad)) {
            store.admin().init(1, 16, 1L << 30, Duration.ofMinutes(1));
            store.admin().awaitHealthy();
            BackupTest.fill(store, 1);
            // The director is drawn at random.
            for (int round = 0; round < 6; round++) {
                Backups.Progress end = store.admin().backups().save(URL + "-" + round);
                assertThat(store.admin().backups().check(URL + "-" + round).keys())
                        .isEqualTo(500);
                assertThat(end.warnings()).singleElement().asString().contains(bad, "403");
            }
        }
    }

    @Test
    void droppedPointsFreeTheirRoomInABucketWithVersions() throws IOException {
        try (Store store = node(SECRET);
                S3Client s3 = client()) {
            s3.putBucketVersioning(
                    put -> put.bucket("backups").versioningConfiguration(versioning -> versioning.status("Enabled")));
            BackupTest.fill(store, 1);
            store.admin().continuousBackup().start("s3://backups/live", Duration.ofSeconds(1), Duration.ofSeconds(1));
            Set<String> seen = new HashSet<>();
            await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
                List<String> stored =
                        s3
                                .listObjectVersionsPaginator(
                                        list -> list.bucket("backups").prefix("live/"))
                                .versions()
                                .stream()
                                .map(ObjectVersion::key)
                                .toList();
                seen.addAll(stored);
                assertThat(seen.stream().filter(key -> !stored.contains(key)))
                        .anyMatch(key -> key.endsWith(".keys"))
                        .anyMatch(key -> key.endsWith(".json.gz"));
            });
            store.admin().continuousBackup().stop();
            assertThat(store.admin().backups().check("s3://backups/live").keys())
                    .isPositive();
        }
    }

    /** A cluster of one node. */
    private Store node(String secret) throws IOException {
        Store store = connect(startNode(secret));
        store.admin().init(1, 1, 1L << 30, Duration.ofMinutes(1));
        return store;
    }

    private static Store connect(String addresses) {
        return Store.builder()
                .addresses(addresses)
                .timeout(Duration.ofMinutes(2))
                .connect();
    }

    /** Returns its address. */
    private String startNode(String secret, String... options) throws IOException {
        String name = "node" + nodes;
        String address = "127.0.0.1:" + (ports.first() + 8 + nodes++);
        ProcessBuilder node = new Cli(folder, address)
                .process(List.of(
                        "node",
                        "--data",
                        name,
                        "--listen",
                        address,
                        "--memory",
                        "512MiB",
                        "--set",
                        "early-split-bytes=1GiB"));
        node.environment().keySet().removeIf(variable -> variable.startsWith("AWS_"));
        node.environment()
                .putAll(Map.of(
                        "AWS_ACCESS_KEY_ID", KEY, "AWS_SECRET_ACCESS_KEY", secret, "AWS_ENDPOINT_URL", endpoint));
        node.command().addAll(List.of(options));
        start(node, name + ".log");
        return address;
    }

    private void start(ProcessBuilder process, String log) throws IOException {
        processes.add(process.redirectErrorStream(true)
                .redirectOutput(folder.resolve(log).toFile())
                .start());
    }
}
