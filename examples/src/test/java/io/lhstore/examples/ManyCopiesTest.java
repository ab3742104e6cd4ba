package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("try") // Workers only need to be open.
class ManyCopiesTest {
    private static final int COPIES = 50_100;

    @Test
    void aClusterThatOneTransactionCannotRewriteGetsItsNewFirstCopy(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            Indexer indexer = Indexer.define(store);
            // Nobody inverts here, so its notifications would never end.
            store.observers().drop("invert");
            Table copies = store.table("copies");
            store.transact(tx -> {
                for (int i = 0; i < COPIES; i++) {
                    tx.put(copies.key("hash", String.valueOf(i)), new byte[0]);
                }
                tx.trigger("cluster", copies.key("hash"));
                return tx;
            });

            try (var worker = store.observers().run("cluster", 1, indexer::cluster)) {
                store.observers().awaitIdle(Duration.ofMinutes(2));
            }

            try (Snapshot snapshot = store.snapshot()) {
                assertThat(snapshot.list(copies, "hash", "")
                                .filter(copy -> new String(copy.value(), UTF_8).equals("0"))
                                .count())
                        .isEqualTo(COPIES);
            }
        }
    }
}
