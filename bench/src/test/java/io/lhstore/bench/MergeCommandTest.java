package io.lhstore.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.MemoryTarget;
import io.lhstore.bench.workload.Shard;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MergeCommandTest {
    @TempDir
    Path folder;

    private long committed;

    @Test
    void shardsOfOneStoreAddUp() throws IOException {
        var store = new MemoryTarget();
        JsonNode report = merge(0, shard(1, store), shard(2, store));
        assertThat(report.get("committed").asLong()).isPositive().isEqualTo(committed);
        assertThat(report.at("/verdict/wrong").asLong()).isZero();
    }

    @Test
    void updatesLostBetweenShardsAreCaught() throws IOException {
        JsonNode report = merge(1, shard(1, new MemoryTarget()), shard(2, new MemoryTarget()));
        assertThat(report.at("/verdict/examples/0").asText()).contains("two commits both wrote");
    }

    @Test
    void aMissingShardIsRefused() throws IOException {
        String only = shard(1, new MemoryTarget());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> merge(2, only, only))
                .withMessageContaining("[1, 1]");
    }

    private String shard(int number, MemoryTarget store) throws IOException {
        var crawl = new Crawl(store, Dataset.crawl(50));
        crawl.load(Shard.ONLY, _ -> {});
        Measurement run = Run.start(crawl, Plan.open(500, 0, 1, number), Run.Observer.NONE)
                .finish();
        committed += run.total().committed();
        var report = new Report("crawl", 1, run, crawl.audit(false));
        assertThat(report.verdict().passed()).isTrue();
        Path file = folder.resolve(number + ".json.gz");
        ResultFile.of(report, new Shard(number, 2), crawl, 1).write(file);
        return file.toString();
    }

    private static JsonNode merge(int exitCode, String first, String second) throws IOException {
        var command = new MergeCommand();
        var out = new StringWriter();
        new CommandLine(command).setOut(new PrintWriter(out)).parseArgs("--offline", "--json", first, second);
        assertThat(command.call()).isEqualTo(exitCode);
        return new ObjectMapper().readTree(out.toString());
    }
}
