package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Plan;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@NullMarked
@Timeout(300)
class NamesakeBackupTest {
    /** The plan is changed into that of buckets which had a later observer of one name, while this one was silent. */
    @Test
    void aPartialBackupGivesNoObserverTheNotificationsOfAnEarlierOne(@TempDir Path folder) throws IOException {
        Path place = Files.createDirectory(folder.resolve("resumed"));
        try (LocalCluster cluster = oneNode(folder.resolve("source"));
                Store store = cluster.builder().connect()) {
            for (String name : List.of("kept", "redefined")) {
                store.observers().define(name);
                store.transact(tx -> {
                    tx.trigger(name, Key.of("row"));
                    return name;
                });
            }
            Backups backups = store.admin().backups().skippingUnavailable(true);
            backups.save("file://" + folder.resolve("planned"));
            ObjectNode plan =
                    (ObjectNode) Contents.JSON.readTree(Files.readAllBytes(folder.resolve("planned", Plan.FILE)));
            if (plan.get("births") instanceof ObjectNode births) {
                births.put("redefined", births.get("redefined").asLong() + 2);
            }
            Files.writeString(place.resolve(Plan.FILE), plan.toString());
            backups.resuming(true).save("file://" + place);
        }
        try (LocalCluster cluster = oneNode(folder.resolve("target"));
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore("file://" + place);
            try (Snapshot snapshot = store.snapshot()) {
                assertThat(store.observers().pending(snapshot))
                        .containsExactly(new Observers.Notification("kept", Key.of("row")));
            }
        }
    }

    private static LocalCluster oneNode(Path folder) {
        return LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(2));
    }
}
