package io.lhstore.server.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import io.lhstore.client.recipes.Counter;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortJobsTest {
    /** One addition in 1,000 starts a fold, so that none of these does has a chance of e^-20. */
    private static final int ADDITIONS = 20_000;

    @Test
    void aJobFoldsWhatEarlierOnesHaveAddedBeforeItCanEnd(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            Counter earlier = new Counter(store, "fetched");
            store.transact(tx -> {
                IntStream.range(0, 3000).forEach(_ -> earlier.add(tx, 1));
                return true;
            });

            // Its executor never gets to run anything, like that of a program which ends at once.
            try (Store job = cluster.builder().executor(_ -> {}).connect();
                    var tx = job.begin()) {
                Counter counter = new Counter(job, "fetched");
                IntStream.range(0, ADDITIONS).forEach(_ -> counter.add(tx, 1));
            }

            assertThat(store.<Long>transact(tx -> tx.list("fetched", "").count()))
                    .isOne();
            assertThat(earlier.get()).isEqualTo(3000);
        }
    }
}
