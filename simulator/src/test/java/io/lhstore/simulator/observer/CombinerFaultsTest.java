package io.lhstore.simulator.observer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Restorer;
import io.lhstore.simulator.load.SavedKeys;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes find a combiner's queues by themselves, since a client may only send the definition. */
class CombinerFaultsTest extends Script {
    private static final String NAME = "sums";
    private static final String FIRST = "combiner:sums:0/";
    private static final String LAST = "combiner:sums:4095/";

    @BeforeEach
    void startWithBuckets() {
        start(3, 4);
    }

    @Test
    void queuesThatWereFilledBeforeADropAreNotifiedAfterIt() {
        define();
        put(FIRST + "record", "1");
        put(LAST + "record", "1");
        put("combiner:other:0/record", "1");
        order(AdminRequest.newBuilder().setDropObserver(NAME));
        eventually("it is dropped", () -> survey().stream().allMatch(bucket -> bucket.getObserversCount() == 0));

        define();
        assertThat(Backlogs.isEmpty(survey())).isFalse();
        assertThat(notified()).containsExactlyInAnyOrder(Recorded.encode(FIRST), Recorded.encode(LAST));
    }

    @Test
    void soIsAnAdditionThatIsStillLocked() {
        long start = timestamp();
        send(prewrite("primary/", start, "primary/", "1"));
        send(prewrite(FIRST + "record", start, "primary/", "1"));
        Hold<Request> checks = hold(Request.class, Request::hasCheck);
        send(commit("primary/", start, timestamp()));

        define();
        checks.stopCatching();
        assertThat(notified()).containsExactly(Recorded.encode(FIRST));
    }

    @Test
    void soAreThoseThatARestoreLoadsUnderACombinerThatIsDefinedAlready() {
        define();
        assertThat(notified()).isEmpty();
        Restorer restorer = new Restorer(cluster, new History());
        SavedKeys backup = new SavedKeys("backup", Map.of(LAST + "record", "1"), 1);
        restorer.restore(backup, backup.plan(), false, 0, () -> {});
        world.await(Cluster.PATIENCE, restorer::unfinished);

        assertThat(Backlogs.isEmpty(survey())).isFalse();
        assertThat(notified()).containsExactly(Recorded.encode(LAST));
    }

    /** Returns when a client of 0.2.0 would. */
    private void define() {
        order(AdminRequest.newBuilder()
                .setDefineObserver(ObserverDefinition.newBuilder().setName(NAME)));
        eventually("it is defined", () -> survey().stream().allMatch(bucket -> bucket.getObserversCount() == 1));
    }

    private void order(AdminRequest.Builder order) {
        send(Request.newBuilder().setAdmin(order));
    }

    private List<BucketBacklog> survey() {
        return await(on(someone, () -> Backlogs.ofAll(someone.engine)));
    }

    private long first(BucketBacklog bucket) {
        return Long.reverse(cluster.layout.owner(Long.reverse(bucket.getLastPosition())));
    }

    private List<ByteString> notified() {
        seconds(3);
        long now = timestamp();
        return survey().stream()
                .map(bucket ->
                        await(on(someone, () -> Backlogs.page(someone.engine, Keys.startOf(first(bucket)), now))))
                .flatMap(bucket -> bucket.getNoticesList().stream())
                .map(Notices::subject)
                .toList();
    }
}
