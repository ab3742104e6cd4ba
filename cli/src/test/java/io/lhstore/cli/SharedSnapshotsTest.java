package io.lhstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.ConflictException;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits from a caller's snapshot whose timestamp is also another transaction's start or commit. */
@ParameterizedClass(name = "upgraded: {0}")
@ValueSource(booleans = {false, true})
class SharedSnapshotsTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static OlderNode older;
    private static Store store;

    @Parameter
    boolean upgraded;

    @BeforeParameterizedClassInvocation
    static void start(boolean upgraded) {
        cluster = LocalCluster.at(folder.resolve("cluster-" + upgraded));
        older = new OlderNode(() -> cluster.listenAddress(1));
        var options =
                LocalCluster.Options.forTests().nodes(1).replicas(1).loops(1).buckets(4);
        cluster.up(upgraded ? options : options.advertise(_ -> older.address));
        store = cluster.builder().connect();
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        store.close();
        cluster.close();
        older.close();
    }

    @Test
    void aCommitAtExactlyTheSnapshotIsAConflict() {
        Key key = Key.of("exact");
        long commit = put(key);

        assertThatThrownBy(() -> commitOnce(cursorAt(commit), key)).isInstanceOf(ConflictException.class);
        assertThat(commitOnce(cursorAt(commit + 1), key)).isPresent();
        assertThat(commitOnce(cursorAt(commit + 1), key)).as("a repeat").isEmpty();
    }

    @Test
    void soIsTheLockOfTheSnapshotsOwnTransactionIfThatHasCommitted() {
        Key key = Key.of("committed");
        Cursor snapshot = leaveLocked(key, Crashes.Stage.PRIMARY_COMMITTED);

        assertThatThrownBy(() -> commitOnce(snapshot, key)).isInstanceOf(ConflictException.class);
    }

    @Test
    void butNotIfItRollsBack() {
        Key key = Key.of("abandoned");

        assertThat(commitOnce(leaveLocked(key, Crashes.Stage.ALL_LOCKS), key)).isPresent();
    }

    @Test
    void aGatewayFindsBothInWhatIsWrittenReadOrListed() throws IOException, InterruptedException {
        try (Gateway gateway = new Gateway(folder, cluster)) {
            for (String use : List.of("writes", "reads", "listings")) {
                String row = "{'row': 'row-of-" + use + "'";
                String fields = use.equals("writes")
                        ? "'writes': [" + row + ", 'value': ''}]"
                        : "'writes': [{'row': 'other', 'value': ''}], '" + use + "': [" + row + "}]";
                Key key = Key.of("row-of-" + use);

                gateway.commit(cursorAt(put(key)).toString(), fields).fails(409, use);
                gateway.commit(leaveLocked(key, Crashes.Stage.PRIMARY_COMMITTED).toString(), fields)
                        .fails(409, use);
            }
        }
    }

    /** Gives the snapshot of the lock's transaction, whose primary is a shorter key. */
    private static Cursor leaveLocked(Key key, Crashes.Stage stage) {
        try (Transaction tx = store.begin()) {
            tx.put(Key.of("p"), new byte[1]);
            tx.put(key, new byte[1]);
            Cursor snapshot = tx.cursor();
            Crashes.dieAt(tx, stage);
            return snapshot;
        }
    }

    private static long put(Key key) {
        try (Transaction tx = store.begin()) {
            tx.put(key, new byte[1]);
            return tx.commit();
        }
    }

    private static Cursor cursorAt(long timestamp) {
        try (Snapshot snapshot = store.snapshotAt(timestamp)) {
            return snapshot.cursor();
        }
    }

    private static OptionalLong commitOnce(Cursor snapshot, Key key) {
        return store.commitOnce(snapshot, Map.of(key, Optional.of(new byte[2])), List.of());
    }
}
