package io.lhstore.cli;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.server.Certificates;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code import --finish} finds every parked record, however that came into its queue. */
@Execution(ExecutionMode.SAME_THREAD)
class ImportedAdditionsTest {
    private static LocalCluster cluster;
    private static Path admin;
    private static Store store;
    private static Cli cli;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder.resolve("cluster"))
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).tls());
        admin = cluster.tlsFolder("admin").orElseThrow();
        store = cluster.builder().tls(admin).connect();
        cli = new Cli(folder, cluster.addresses());
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aTeamNeedsOnlyTheRightsToItsCombiner() {
        Rights rights = new Rights("team", List.of(), List.of(copyFromUtf8("team"), copyFromUtf8("combiner:team:")));
        String tls = "--tls=" + Certificates.createClient(admin.getParent(), rights, Duration.ofDays(365));
        String additions = add("team");

        cli.piped(additions, "import", "-", tls).ok();
        assertThat(queue("team")).isNotEqualTo(additions);
        cli.run("import", "--finish", tls).ok();

        assertThat(queue("team")).isEqualTo(additions);
    }

    @Test
    void itFindsThoseThatARewindHasParkedAgain() {
        String tls = "--tls=" + admin;
        String additions = add("rewound");
        cli.piped(additions, "import", "-", tls).ok();
        try (Snapshot parked = store.snapshot()) {
            long timestamp = parked.timestamp();
            cli.run("import", "--finish", tls).ok();
            store.admin().sweeps().run(Sweep.Task.rewind(timestamp).rowPrefix("combiner:rewound:"));
        }
        assertThat(queue("rewound")).isNotEqualTo(additions);

        cli.run("import", "--finish", tls).ok();

        assertThat(queue("rewound")).isEqualTo(additions);
    }

    private static String add(String name) {
        Combiner sums = new Combiner(store, name);
        sums.define();
        store.transact(tx -> {
            sums.add(tx, Key.of(name), 7);
            return true;
        });
        return queue(name);
    }

    private static String queue(String name) {
        return cli.run("export", "-", "--row-prefix", "combiner:" + name + ":", "--tls=" + admin)
                .ok();
    }
}
