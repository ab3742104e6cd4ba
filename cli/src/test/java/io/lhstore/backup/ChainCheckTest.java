package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.backup.format.Tally;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChainCheckTest {
    /** The check may take longer than a snapshot can stay open. */
    @Test
    void aBackupTakesItsSnapshotOnlyAfterItHasCheckedItsChain(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            store.transact(tx -> {
                tx.put(Key.of("row"), new byte[1]);
                return null;
            });
            String full = "file://" + folder.resolve("full");
            LocalBackups.of(store).save(full);
            AtomicLong checkedAt = new AtomicLong();
            var crew = new Crew() {
                @Override
                public Roll roll() {
                    return new Roll(List.of(""), _ -> "");
                }

                @Override
                public ErrandState run(String worker, Errand errand, Consumer<ErrandState> progress) {
                    if (!errand.hasBackup()) {
                        checkedAt.compareAndSet(0, store.timestamp());
                    }
                    try {
                        return Errands.run(errand, store, this, new Tally());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            };

            long timestamp = new Backups((errand, progress) -> crew.run("", errand, progress))
                    .since(full)
                    .save("file://" + folder.resolve("next"))
                    .timestamp();

            assertThat(checkedAt.get()).isPositive().isLessThan(timestamp);
        }
    }
}
