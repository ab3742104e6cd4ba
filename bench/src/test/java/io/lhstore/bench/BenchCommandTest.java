package io.lhstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.bench.workload.Values;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The workloads on real processes. */
class BenchCommandTest {
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(3).buckets(4));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "crawl --pages 500",
                "crawl --real-pages --pages 40",
                "hot --pages 500 --scores 50",
                "read --pages 500",
                "bank --accounts 20",
                "counter",
                "robots --serializable",
                "mixed --rows 5000 --cold",
                "queue --items 200"
            })
    void everyAnswerIsRight(String workload) throws IOException {
        JsonNode report = bench(workload, 0);
        assertThat(report.get("committed").asLong()).isPositive();
        assertThat(report.at("/verdict/checks").asLong()).isPositive();
        assertThat(report.at("/verdict/wrong").asLong()).isZero();
    }

    @Test
    void moneyFromNowhereFailsTheRun() throws IOException {
        bench("bank --accounts 10", 0);
        try (Store store = cluster.builder().connect()) {
            store.transact(tx -> {
                tx.put(Key.of("bank-10/3", "balance"), Values.number(1_000_000_000));
                return null;
            });
        }
        assertThat(bench("bank --accounts 10", 1).at("/verdict/examples/0").asText())
                .contains("10 accounts that total");
    }

    private static JsonNode bench(String workload, int exitCode) throws IOException {
        var out = new StringWriter();
        var err = new StringWriter();
        String line =
                workload + " --concurrency 8 --warm-up 0 --seconds 1 --seed 1 --json --cluster " + cluster.addresses();
        int actual = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(line.split(" "));
        assertThat(actual).as("%s%s", out, err).isEqualTo(exitCode);
        return new ObjectMapper().readTree(out.toString());
    }
}
