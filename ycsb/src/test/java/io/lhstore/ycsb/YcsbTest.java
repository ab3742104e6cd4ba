package io.lhstore.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Runs YCSB's own client, which checks every value that it reads. */
class YcsbTest {
    private static final Pattern RETURNED = Pattern.compile("\\[(\\w+)], Return=(\\w+), (\\d+)");

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void load() throws IOException {
        cluster = LocalCluster.at(folder).up(LocalCluster.Options.forTests().nodes(3));
        assertThat(ycsb("a", "-load")).isEqualTo(Map.of("INSERT OK", 500));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d", "f"})
    void everyOperationSucceedsAndEveryReadIsVerified(String workload) throws IOException {
        Map<String, Integer> counts = ycsb(workload, "-t");
        assertThat(counts.keySet()).allMatch(result -> result.endsWith(" OK"));
        assertThat(counts.get("VERIFY OK")).isGreaterThan(800).isEqualTo(counts.get("READ OK"));
    }

    @Test
    void aWrongValueFailsTheIntegrityCheck() throws IOException {
        try (Store store = cluster.builder().connect()) {
            store.transact(tx -> {
                tx.put(Key.of("planted/user0", "field0"), "wrong".getBytes(UTF_8));
                return null;
            });
        }
        assertThat(ycsb("c", "-t -p table=planted -p recordcount=1 -p insertorder=ordered"))
                .containsKey("VERIFY UNEXPECTED_STATE");
    }

    @Test
    void chosenFieldsAreReadAndARecordIsDeletedWhole() {
        Properties properties = new Properties();
        properties.setProperty("lhstore.cluster", cluster.addresses());
        LhstoreClient db = new LhstoreClient();
        db.setProperties(properties);
        db.init();
        db.insert("t", "k", StringByteIterator.getByteIteratorMap(Map.of("a", "1", "b", "2")));
        Map<String, ByteIterator> record = new HashMap<>();
        db.read("t", "k", Set.of("b"), record);
        assertThat(StringByteIterator.getStringMap(record)).isEqualTo(Map.of("b", "2"));
        db.delete("t", "k");
        assertThat(db.read("t", "k", null, new HashMap<>())).isEqualTo(Status.NOT_FOUND);
        db.cleanup();
    }

    /** Counts by operation and result. */
    private static Map<String, Integer> ycsb(String workload, String arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "site.ycsb.Client"));
        String options = "-P workloads/%s.properties -threads 8 -p recordcount=500 -p operationcount=2000 %s"
                .formatted(workload, arguments);
        command.addAll(List.of(options.split(" ")));
        command.addAll(List.of("-p", "lhstore.cluster=" + cluster.addresses()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
        Map<String, Integer> counts = new HashMap<>();
        for (Matcher line = RETURNED.matcher(output); line.find(); ) {
            counts.put(line.group(1) + " " + line.group(2), Integer.parseInt(line.group(3)));
        }
        return counts;
    }
}
