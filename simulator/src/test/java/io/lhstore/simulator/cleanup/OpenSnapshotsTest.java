package io.lhstore.simulator.cleanup;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an open snapshot or a hold keeps, and for how long. */
class OpenSnapshotsTest extends Script {
    @BeforeEach
    void keepLittle() {
        retentionMillis = 2000;
    }

    @Test
    void snapshotsLastWhileOlderOnesKeepClosing() {
        start(3, 1);
        put("a/", "old");
        Client reader = client();
        List<Recorded> queue =
                Stream.generate(() -> Recorded.begin(reader, false)).limit(800).toList();
        await(on(
                reader,
                () -> CompletableFuture.allOf(
                        queue.stream().map(Recorded::start).toArray(CompletableFuture[]::new))));
        put("a/", "new");

        for (Recorded snapshot : queue) {
            world.run(50 * MILLI);
            assertReadsOld(reader, snapshot);
            reader.submit(snapshot::close);
        }
    }

    @KnownIssue("snapshots that became too old")
    void aNewSnapshotLastsWithNoRetentionTime() {
        retentionMillis = 0;
        settings = settings.with(Setting.FENCE_MILLIS, 0).with(Setting.REPORT_MILLIS, 20);
        start(3, 1);
        put("a/", "old");
        int tooOld = 0;
        for (int i = 0; i < 10; i++) {
            seconds(25);
            Client reader = client();
            Recorded snapshot = begin(reader);
            seconds(1);
            try {
                assertReadsOld(reader, snapshot);
            } catch (SnapshotTooOldException e) {
                tooOld++;
            }
            reader.submit(snapshot::close);
        }

        assertThat(tooOld).as("snapshots that became too old").isZero();
    }

    @Test
    void aSnapshotOutlastsAHoldThatEndsBeforeTheOraclesNextReport() {
        start(3, 1);
        long then = holdOldValue();
        seconds(25);
        Hold<PeerMessage> reports = new Hold<>(
                cluster.wires, PeerMessage.class, message -> message.getReport().getCollectable() != 0);
        until("a report is on its way", reports::hasCaught);

        Recorded snapshot = openAt(then);
        hold(0, 0);
        reports.release();
        seconds(30);

        assertReadsOld(someone, snapshot);
    }

    @Test
    void soItDoesIfOnlyThatLateReportArrivesForAWhile() {
        start(3, 1);
        long then = holdOldValue();
        seconds(25);
        Hold<PeerMessage> reports = new Hold<>(
                cluster.wires, PeerMessage.class, message -> message.getReport().getCollectable() != 0);
        until("a report is on its way", reports::hasCaught);

        Recorded snapshot = openAt(then);
        hold(0, 0);
        Hold.Caught<PeerMessage> late = reports.caught.getFirst();
        cluster.wires.inject(late.from(), late.to(), late.frame());
        seconds(5);
        reports.stopCatching();
        seconds(30);

        assertReadsOld(someone, snapshot);
    }

    @Test
    void aSnapshotOutlastsAHoldThatEndsJustAfterTheOracleFailedOver() {
        start(3, 1);
        long then = holdOldValue();
        seconds(25);
        Host oracle = leader(Groups.ORACLE);
        oracle.kill();
        oracle.start();

        Recorded snapshot = openAt(then);
        hold(0, 0);
        seconds(30);

        assertReadsOld(someone, snapshot);
    }

    @Test
    void aSnapshotLastsThoughTheOraclesClockRunsFast() {
        start(3, 1);
        put("a/", "old");
        Client reader = client();
        Recorded snapshot = begin(reader);
        put("a/", "new");
        Host oracle = leader(Groups.ORACLE);
        oracle.clock().setRate(300);
        seconds(5);

        Runnable repair = isolate(reader.port);
        seconds(7);
        repair.run();
        seconds(5);
        oracle.clock().setRate(100);

        assertReadsOld(reader, snapshot);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLimitOfASnapshotAtAnOldHoldCountsFromTheEndOfTheHold(boolean failover) {
        settings = settings.with(Setting.SNAPSHOT_LIMIT_MILLIS, 60_000);
        start(3, 1);
        long then = holdOldValue();
        seconds(100);
        Recorded snapshot = openAt(then);
        seconds(2);

        hold(0, 0);
        seconds(10);
        if (failover) {
            Host oracle = leader(Groups.ORACLE);
            oracle.kill();
            oracle.start();
        }
        seconds(45);
        assertReadsOld(someone, snapshot);

        seconds(30);
        assertThat(cluster.layout.safePoint()).isGreaterThan(then);
    }

    @Test
    void theLimitOfASnapshotWithinALongRetentionTimeDoesNotCountItsAge() {
        settings = settings.with(Setting.SNAPSHOT_LIMIT_MILLIS, 60_000);
        retentionMillis = 100_000;
        start(3, 1);
        long then = overwrite();
        seconds(95);

        Recorded snapshot = openAt(then);
        seconds(58);
        assertReadsOld(someone, snapshot);

        seconds(45);
        assertThat(cluster.layout.safePoint()).isGreaterThan(then);
    }

    @Test
    void aSnapshotThatIsTooOldHoldsNothingBack() {
        start(3, 1);
        long gone = overwrite();
        seconds(30);
        long later = timestamp();

        for (int start = 0; start < 8; start++) {
            Client follower = client();
            Recorded refused = await(on(follower, () -> Recorded.at(follower, gone)));
            assertThatThrownBy(() -> assertReadsOld(follower, refused)).isInstanceOf(SnapshotTooOldException.class);
            seconds(5);
        }

        assertThat(cluster.layout.safePoint()).isGreaterThan(later);
    }

    @Test
    void aSnapshotThatIsTooOldHidesNoSoundOne() {
        start(3, 1);
        long gone = overwrite();
        seconds(30);
        openAt(gone);
        put("a/", "old");
        Recorded sound = begin(someone);
        put("a/", "new");

        seconds(60);

        assertReadsOld(someone, sound);
        assertThat(cluster.layout.safePoint()).isEqualTo(sound.start().join());
    }

    @Test
    void holdsAndMaintenanceEndThoughTheControlGroupKeepsChangingItsLeader() {
        start(3, 1);
        hold(timestamp(), 20_000);
        order(AdminRequest.newBuilder()
                .setConfigure(AdminRequest.Configure.newBuilder().setMaintenanceMillis(20_000)));

        for (long led = 0; led < 32 * SECOND; led += 4 * SECOND) {
            seconds(4);
            Host control = leader(Groups.CONTROL);
            control.kill();
            control.start();
            leader(Groups.CONTROL);
        }

        assertThat(cluster.layout.holds()).isEmpty();
        assertThat(cluster.layout.parameters().getMaintenanceMillis()).isZero();
    }

    /** Returns a snapshot's timestamp between the two values. */
    private long overwrite() {
        put("a/", "old");
        long then = timestamp();
        put("a/", "new");
        return then;
    }

    private long holdOldValue() {
        long then = overwrite();
        hold(then, 3_600_000);
        return then;
    }

    private Recorded openAt(long timestamp) {
        return await(on(someone, () -> Recorded.at(someone, timestamp)));
    }

    private void assertReadsOld(Client reader, Recorded snapshot) {
        assertThat(await(on(reader, () -> snapshot.get(List.of("a/"))))).containsEntry("a/", "old");
    }

    private void hold(long timestamp, long millis) {
        order(AdminRequest.newBuilder()
                .setHold(HoldOrder.newBuilder()
                        .setName("h")
                        .setTimestamp(timestamp)
                        .setMillis(millis)));
    }

    private void order(AdminRequest.Builder order) {
        assertThat(send(Request.newBuilder().setAdmin(order)).getCode()).isEqualTo(Response.Code.OK);
    }
}
