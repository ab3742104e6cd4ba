package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source has an observer with no worker. {@link Sites#promote} compares the notifications of both. */
class StandbyBacklogTest extends Script {
    private static final int KEYS = 200;

    private Cluster standby;
    private Sites sites;
    private Client reader;

    @BeforeEach
    void followABacklog() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500).with(Setting.BATCH_BYTES, 1024);
        start(3, 3);
        standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder().setInitialBuckets(2));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        sites = new Sites(cluster, standby, 5 * World.MILLI);
        reader = new Client(standby, new History(), "reader", Options.DEFAULT);
        define("watch");
        fill("a");
        sites.start();
        sites.awaitCaughtUp();
    }

    @Test
    void aBacklogThatStaysIsNotStoredInEachRound() {
        standby.admin(
                standby.hosts().getFirst(),
                AdminRequest.newBuilder()
                        .setConfigure(AdminRequest.Configure.newBuilder().setRetentionMillis(3_600_000)));
        seconds(60);

        assertThat(standby.hosts()
                        .getFirst()
                        .disk()
                        .rows()
                        .everything(Range.ALL)
                        .size())
                .isLessThan(5 * KEYS);
        promoteWith(KEYS);
    }

    @Test
    void itOutlastsCleanUp() {
        seconds(40);
        fill("b");
        sites.awaitCaughtUp();
        promoteWith(2 * KEYS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDroppedObserversNotificationsDoNotReachItsNamesake(boolean hasRoundWithoutObservers) {
        sites.cut = _ -> !hasRoundWithoutObservers;
        drop("watch");
        seconds(5);
        define("watch");
        fill("b");
        sites.cut = _ -> false;
        sites.awaitCaughtUp();
        promoteWith(KEYS);
    }

    @Test
    void aPromotionUndoesWhatHalfARoundHasChangedOfThem() {
        sites.cut = Request::hasTimestamps;
        seconds(2);
        drop("watch");
        define("watch");
        fill("b");
        fill("c");
        long changed = timestamp();
        sites.cut = request -> request.hasChanges() && Keys.position(request.getKey()) < 0;
        eventually("it begins", () -> sites.job().getRestore().getStandby().getNewest() > changed);
        seconds(8);
        sites.cut = _ -> true;
        promoteWith(KEYS);
    }

    @Test
    void aCountIsNotGivenForGoodUntilThePromotionHasMadeThemPending() {
        standby.hosts().forEach(host -> host.hang(List.of(Lane.BULK)));
        sites.beginPromotion();
        eventually("it serves", () -> sites.job().getRestore().getStandby().getServing());
        assertThat(survey()).allMatch(bucket -> bucket.getEstimated() && bucket.getPromoting());

        standby.hosts().forEach(host -> host.hang(List.of()));
        eventually("it has counted", () -> survey().stream().noneMatch(BucketBacklog::getEstimated));
        assertThat(pending()).isEqualTo(KEYS);
    }

    private void promoteWith(int notifications) {
        sites.promote();
        seconds(5);
        assertThat(pending()).isEqualTo(notifications);
        Rows rows = standby.hosts().getFirst().disk().rows();
        for (ByteString from = Keys.startOf(0); from != null; ) {
            Rows.Page page = rows.scan(from, ByteString.EMPTY, Range.ALL.last(), Long.MAX_VALUE, KEYS, 1 << 20);
            assertThat(page.versions()).noneMatch(row -> KeyKind.of(row.key()) == KeyKind.REMINDER);
            from = page.resume();
        }
    }

    private long pending() {
        return survey().stream()
                .mapToLong(bucket -> bucket.getObservers(0).getPending())
                .sum();
    }

    private List<BucketBacklog> survey() {
        return await(on(reader, () -> Backlogs.ofAll(reader.engine)));
    }

    private void define(String name) {
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder()
                        .setDefineObserver(
                                ObserverDefinition.newBuilder().setName(name).setColumnPrefix(ByteString.EMPTY))));
        seconds(2);
    }

    private void drop(String name) {
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDropObserver(name)));
        seconds(2);
    }

    private void fill(String prefix) {
        IntStream.range(0, KEYS).forEach(i -> put(prefix + (i % 2 == 0 ? "/" + i : i + "/k"), "v"));
    }
}
