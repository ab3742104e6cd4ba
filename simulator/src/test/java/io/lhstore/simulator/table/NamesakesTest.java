package io.lhstore.simulator.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lhstore.checker.History;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** A table outlives the entries of the dropped ones that had its name. */
@NullMarked
class NamesakesTest extends TableScript {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final String CREATES_ON = "the next table is created";

    @Test
    void aHoldOnDeletionsDoesNotLimitDropsAndItsChangesAreStillRefused() {
        retentionMillis = 2000;
        start(3, 1);
        long old = create("pages");
        long since = timestamp();
        keep(since, true);
        long lasting = create("lasting");
        drop("pages");

        for (int i = 0; i < 520; i++) {
            create("scratch" + i);
            drop("scratch" + i);
            world.run(300 * World.MILLI);
        }

        assertThat(cluster.layout.catalog().withId(old)).isEmpty();
        assertThat(changes(create("pages"), since).getCode()).isEqualTo(Response.Code.TOO_OLD);
        assertThat(changes(lasting, since).getCode()).isEqualTo(Response.Code.OK);
    }

    @Test
    void aStandbyKnowsOfANamesakeThatItsSourceHasForgotten() {
        retentionMillis = 2000;
        start(3, 1);
        Cluster source = cluster;
        Client atSource = someone;
        Cluster standby = anotherCluster();
        Client atStandby = new Client(standby, new History(), "reader", Options.DEFAULT);
        Sites sites = new Sites(source, standby, 40 * World.MILLI);
        List<String> names = List.of("soon", "late");
        names.forEach(name -> store("old", keys(Recorded.in(create(name)), 1)));
        sites.start();
        sites.awaitCaughtUp();
        long since = StandbyPlans.whole(sites.job());
        someone = atStandby;
        keep(since, false);

        someone = atSource;
        names.forEach(this::drop);
        long soon = create("soon");
        until("the source forgets them", () -> source.layout.catalog().set().getEntriesCount() == 1);
        sites.awaitCaughtUp();
        long late = create("late");
        sites.awaitCaughtUp();
        seconds(1);

        cluster = standby;
        someone = atStandby;
        for (long table : List.of(soon, late)) {
            assertThat(changes(table, since).getDetail()).contains("created", "Start again from 0");
            assertThat(changes(table, 0).getCode()).isEqualTo(Response.Code.OK);
        }
    }

    @Test
    void aPromotedStandbyDoesNotSweepAClearedTableAgain() {
        retentionMillis = 2000;
        start(3, 1);
        Cluster standby = anotherCluster();
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        keep(timestamp(), true);
        long table = create("pages");
        drop("pages");
        until(
                "it is cleared",
                () -> cluster.layout.catalog().withId(table).orElseThrow().getCleared());
        sites.start();
        sites.awaitCaughtUp();

        sites.cut = _ -> true;
        sites.promote();
        seconds(5);

        assertThat(standby.layout.jobs()).noneMatch(ClusterJob::hasSweep);
    }

    @Test
    void ordersThatWereLongOnTheirWayAreDatedAsTheyArrive() {
        start(3, 1);
        long old = create("pages");
        long sent = timestamp();
        seconds(1);
        long meanwhile = timestamp();

        await(order(TableOrder.newBuilder().setName("pages").setDrop(true).setNow(sent)));
        await(order(TableOrder.newBuilder().setName("pages").setCreate(true).setNow(sent)));

        assertThat(read(idOf("pages"), meanwhile).getCode()).isEqualTo(Response.Code.TOO_OLD);
        assertThat(cluster.layout.catalog().at(meanwhile))
                .as("what a backup of that snapshot has")
                .filteredOn(Catalog::exists)
                .map(TableEntry::getId)
                .containsExactly(old);
    }

    @Test
    void aTableIsYoungerThanEverySnapshotThatHasReadItsNamesake() {
        controlNodes = 3;
        start(6, 1);
        long old = create("pages");
        Hold<PeerMessage> news = hold(
                        PeerMessage.class, message -> message.getDirective().hasTable())
                .to(leader(0).port());
        TableOrder.Builder pages = TableOrder.newBuilder().setName("pages");

        CompletableFuture<?> drop = order(pages.setDrop(true).setNow(timestamp()));
        until("the drop is recorded", news::hasCaught);
        CompletableFuture<?> create = order(pages.setCreate(true).setNow(timestamp()));
        world.run(100 * World.MILLI);
        long meanwhile = timestamp();
        assertThat(read(old, meanwhile).getCode()).isEqualTo(Response.Code.OK);
        news.release();
        await(drop);
        await(create);

        assertThat(read(idOf("pages"), meanwhile).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    @KnownIssue(CREATES_ON)
    void aHoldOfAWholeSnapshotDoesNotLimitDropsEither() {
        retentionMillis = 2000;
        start(3, 1);
        keep(timestamp(), false);
        for (int i = 0; i < 512; i++) {
            create("scratch" + i);
            drop("scratch" + i);
        }
        seconds(10);

        assertThat(catchThrowable(() -> create("pages"))).as(CREATES_ON).isNull();
    }

    private Response read(long table, long snapshot) {
        return await(ask(leader(0), getAt(Recorded.in(table) + "row/", snapshot)));
    }

    private void keep(long timestamp, boolean deletionsOnly) {
        give(AdminRequest.newBuilder()
                .setHold(HoldOrder.newBuilder()
                        .setName("reader")
                        .setTimestamp(timestamp)
                        .setDeletionsOnly(deletionsOnly)
                        .setMillis(HOUR_MILLIS)));
    }

    private Response changes(long table, long since) {
        return await(ask(
                leader(0),
                Request.newBuilder()
                        .setKey(Keys.startOf(0))
                        .setTimestamp(timestamp())
                        .setChanges(Request.Scan.newBuilder()
                                .setSince(since)
                                .setFilter(ScanFilter.newBuilder().setTable(table)))));
    }
}
