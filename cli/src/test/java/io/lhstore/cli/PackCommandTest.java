package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PackCommandTest {
    private static final String EARLIER = """
            {"row":"twice","value":"1"}
            {"row":"twice","value":"2"}
            {"row":"later","column":"c","value":"old"}
            {"row":"gone","value":"x"}
            {"row":"back","deleted":true}
            {"complete":"1"}
            {"rowBase64":"AAE=","value":"%s"}
            """.formatted("long ".repeat(100_000));
    private static final String LATER = """
            {"row":"later","column":"c","value":""}
            {"row":"gone","deleted":true}
            {"row":"back","value":"é"}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void threeMachinesPackWhatAnImportWouldWrite() throws IOException {
        Files.writeString(folder.resolve("earlier"), EARLIER);
        String later;
        String imported;
        try (LocalCluster cluster = cluster("imports");
                Store store = cluster.builder().connect()) {
            Cli cli = new Cli(folder, cluster.addresses());
            Combiner sums = new Combiner(store, "sums");
            sums.define();
            store.transact(tx -> {
                sums.add(tx, Key.of("sum"), 7);
                return true;
            });
            later = LATER + cli.run("export", "-").ok();
            cli.piped(EARLIER + later, "import", "-").ok();
            imported = cli.run("export", "-").ok();
        }
        try (LocalCluster cluster = cluster("restores");
                var threads = Executors.newCachedThreadPool()) {
            Cli cli = new Cli(folder, cluster.addresses());
            var first = CompletableFuture.supplyAsync(
                    () -> cli.run("pack", "earlier", "--to", "packed", "--machine", "1/3"), threads);
            var third = CompletableFuture.supplyAsync(
                    () -> cli.run("pack", "earlier", "--to", "packed", "--machine", "3/3", "--table", "named"),
                    threads);
            cli.piped(later + "{\"row\":\"r\"}", "pack", "-", "--to", "packed", "--machine", "2/3")
                    .fails(2, "line " + (later.lines().count() + 1) + ": \"value\" is missing");
            cli.run("restore", "packed").fails(2, "never finished");
            Cli.Result second = cli.piped(later, "pack", "-", "--to", "packed", "--machine", "2/3");
            second.ok();
            first.join().ok();
            third.join().ok();
            assertThat(first.join().err()).contains("import --finish");

            cli.run("restore", "packed").ok();
            assertThat(cli.run("export", "-").ok().lines())
                    .containsExactlyInAnyOrderElementsOf(imported.lines().toList());
            assertThat(cli.run("get", "later", "c", "--table", "named").ok()).isEqualTo("old\n");
        }
    }

    private LocalCluster cluster(String name) {
        return LocalCluster.at(folder.resolve(name))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
    }
}
