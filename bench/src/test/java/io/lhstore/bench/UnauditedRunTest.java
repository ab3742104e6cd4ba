package io.lhstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class UnauditedRunTest {
    @Test
    void theFiguresOutliveTheCluster(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1))) {
            var stopAfterTheLastSecond = new PrintWriter(new StringWriter()) {
                private int trafficLines;

                @Override
                public void println(String line) {
                    if (line.contains(" clients, images") && ++trafficLines == 2) {
                        cluster.down();
                    }
                }
            };
            String result = folder.resolve("result") + " --timeout 3s --cluster " + cluster.addresses();

            assertUnaudited(
                    "crawl --pages 100 --concurrency 2 --warm-up 0 --seconds 1 --result " + result,
                    stopAfterTheLastSecond);
            assertUnaudited("merge " + result, new PrintWriter(new StringWriter()));
        }
    }

    private static void assertUnaudited(String line, PrintWriter err) {
        var out = new StringWriter();
        int code = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(out))
                .setErr(err)
                .execute(line.split(" "));
        assertThat(out.toString()).contains("crawl, seed", "p99", " 0 wrong", "UNAUDITED");
        assertThat(code).isEqualTo(3);
    }
}
