package io.lhstore.simulator.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.Key;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.StandbyFeeds;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** Tables beside late commits, failovers, lagging nodes, a promotion and recoveries. */
@NullMarked
class TableFaultsTest extends TableScript {
    @Test
    void aCommitThatOutlastsTheDropsFirstSweepLeavesNothing() {
        retentionMillis = 2000;
        start(3, 2);
        long table = create("pages");
        store("early", keys(Recorded.in(table) + "site", 10));
        CompletableFuture<Void> locked = new CompletableFuture<>();
        CompletableFuture<Void> decides = new CompletableFuture<>();
        Client writer = client();
        Recorded late = begin(writer).write(Recorded.in(table) + "late/", "late");
        CompletableFuture<Long> commit = on(
                writer,
                () -> late.commitAfter(() -> {
                    locked.complete(null);
                    return decides;
                }));
        await(locked);

        drop("pages");
        until(
                "the sweep has begun",
                () -> cluster.layout.jobs().stream()
                        .anyMatch(job -> job.getSweep().getTimestamp() != 0));
        writer.submit(() -> decides.complete(null));
        await(commit);
        Host control = leader(Groups.CONTROL);
        control.crash();
        control.start();
        until(
                "the table is forgotten",
                () -> cluster.layout.catalog().withId(table).isEmpty());

        assertThat(allKeys()).isEmpty();
        assertThatThrownBy(() -> store("stale", keys(Recorded.in(table), 1))).hasMessageContaining("has been dropped");
    }

    @Test
    void whatADroppedTableStillTakesMayBeForwardedTwice() {
        start(3, 1);
        String key = Recorded.in(create("pages")) + "row/";
        drop("pages");

        Response answer =
                await(ask(followers(0).getFirst(), rollback(key, timestamp()).setForwards(1)));

        assertThat(answer.getCode()).isEqualTo(Response.Code.OK);
        assertThat(answer.getForwards()).isEqualTo(2);
    }

    @Test
    void aNodeThatHasNotHeardOfATableOnlyWaits() {
        start(3, 1);
        long table = create("pages");
        Request.Builder get = Request.newBuilder().setTimestamp(timestamp()).setGet(Request.Get.getDefaultInstance());

        Response unheard = await(ask(leader(0), get.setKey(Recorded.encode(Recorded.in(table + 1) + "row/"))));
        Response gone = await(ask(leader(0), get.setKey(Recorded.encode(Recorded.in(table - 1) + "row/"))));

        assertThat(unheard.getCode()).isEqualTo(Response.Code.RETRY);
        assertThat(gone.getCode()).isEqualTo(Response.Code.INVALID);
    }

    @Test
    void aClusterThatIsBeingUpgradedCreatesNone() {
        featureLevel = TableIds.LEVEL - 1;
        start(3, 1);

        assertThatThrownBy(() -> create("pages")).hasMessageContaining("feature level 7");
    }

    @Test
    void aPromotedStandbyFinishesTheDropThatItsSourceBegan() {
        retentionMillis = 2000;
        // So that the sweep asks for its timestamps over the network.
        controlNodes = 3;
        start(3, 2);
        Cluster standby = anotherCluster();
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        store("old", keys(Recorded.in(create("pages")) + "site", 10));
        sites.start();
        Hold<Request> sweep = holdStarts();
        drop("pages");
        List<String> kept = keys(Recorded.in(create("pages")) + "site", 3);
        store("new", kept);
        sites.awaitCaughtUp();
        assertThat(allKeys()).hasSize(13);

        sites.cut = _ -> true;
        sites.promote();
        sweep.release();
        cluster = standby;
        someone = new Client(standby, new History(), "promoted", Options.DEFAULT);
        awaitFirstSweep();

        assertThat(allKeys()).hasSize(3);
        assertThat(values(kept)).containsOnly("new");
    }

    @Test
    void aSurvivorThatMissedADropBringsNoKeyBack() {
        controlNodes = 3;
        start(5, 1);
        List<String> kept = keys(Recorded.in(create("kept")) + "site", 3);
        List<String> gone = keys(Recorded.in(create("gone")) + "site", 10);
        store("old", kept);
        store("old", gone);
        List<Host> doomed = List.of(
                leader(0),
                followers(0).getLast(),
                cluster.hosts().get(0),
                cluster.hosts().get(1));
        List<Integer> lost = doomed.stream().map(this::id).toList();
        Host survivor = followers(0).getFirst();
        seconds(2);
        survivor.crash();
        drop("gone");
        awaitFirstSweep();
        Set<ByteString> deleted = watchDeletions();

        doomed.forEach(Host::destroy);
        survivor.start();
        new Rescuer(cluster).recover(lost);
        keepAll();
        someone = client();

        until(
                "they are deleted again",
                () -> deleted.containsAll(gone.stream().map(Recorded::encode).toList()));
        assertThat(values(kept)).containsOnly("old");
        assertThatThrownBy(() -> values(gone)).hasMessageContaining("has been dropped");
    }

    @Test
    void aRefillLeavesOutTheTablesThatWereDroppedSinceItsBackup() {
        controlNodes = 3;
        start(3, 1);
        List<String> kept = keys(Recorded.in(create("kept")) + "site", 3);
        List<String> gone = keys(Recorded.in(create("gone")) + "site", 10);
        long backup = timestamp();
        drop("gone");
        awaitFirstSweep();
        loseWithoutSurvivor();

        refill(Range.ALL, backup, Stream.concat(kept.stream(), gone.stream()).toList());
        keepAll();

        assertThat(allKeys())
                .containsExactlyInAnyOrderElementsOf(
                        kept.stream().map(Recorded::encode).toList());
    }

    @Test
    void aListingOfKeysBringsNoValue() {
        start(3, 1);
        ByteString key = Recorded.encode(Recorded.in(create("pages")) + "row/");
        store("value", List.of(Recorded.in(Keys.table(key)) + "row/"));

        Response page = send(Request.newBuilder()
                .setKey(key)
                .setTimestamp(timestamp())
                .setScan(Request.Scan.newBuilder().setPrefix(key).setKeysOnly(true)));

        assertThat(page.getEntriesList())
                .containsExactly(Response.Entry.newBuilder().setKey(key).build());
    }

    @Test
    void aBackupOrACheckThatKnowsNoTablesIsRefusedOnceThereAreAny() {
        start(3, 1);
        long before = timestamp();
        create("pages");
        long after = timestamp();

        for (ScanFilter.Builder filter : List.of(
                ScanFilter.newBuilder().setDated(true), ScanFilter.newBuilder().setDigest(true))) {
            assertThat(scan(before, filter).getCode()).isEqualTo(Response.Code.OK);
            assertThat(scan(after, filter).getDetail()).contains("would leave out");
            assertThat(scan(after, filter.setAllTables(true)).getCode()).isEqualTo(Response.Code.OK);
        }
        assertThat(scan(after, ScanFilter.newBuilder()).getCode()).isEqualTo(Response.Code.OK);
    }

    @Test
    void tablesAndAStandbyThatKnowsNoneExcludeEachOther() {
        start(3, 1);
        long generation = cluster.layout.parameters().getCluster();
        FeedOrder.Builder feed =
                FeedOrder.newBuilder().setName(StandbyFeeds.name(1, 1)).setGeneration(generation);
        FeedOrder.Builder another = feed.clone().setName(StandbyFeeds.name(2, 1));
        FeedOrder.Create.Builder create = FeedOrder.Create.newBuilder().setLimitMillis(3_600_000);
        give(AdminRequest.newBuilder().setFeed(feed.setCreate(create.setTimestamp(timestamp()))));

        assertThatThrownBy(() -> create("pages")).hasMessageContaining(feed.getName());

        FeedPart.Builder all = FeedPart.newBuilder().setLast(Range.ALL.last()).setTimestamp(timestamp());
        give(AdminRequest.newBuilder().setFeed(feed.setAcknowledge(all).setCopiesTables(true)));
        create("pages");

        another.setCreate(create.setTimestamp(timestamp()));
        assertThatThrownBy(() -> give(AdminRequest.newBuilder().setFeed(another)))
                .hasMessageContaining("would not copy");
    }

    @Test
    void anAbandonedRestoreTakesItsTablesBack() {
        start(3, 1);
        long table = TableIds.next(0, timestamp(), new Random(1));
        ClusterJob job = beginRestoreOf(table);
        until("it has the table", () -> cluster.layout.catalog().exists(table));
        ByteString key = Recorded.encode(Recorded.in(table) + "row/");
        send(LoadPage.request(
                List.of(Response.Entry.newBuilder()
                        .setKey(key)
                        .setValue(ByteString.fromHex("0001"))
                        .build()),
                0,
                job.getRound()));

        stop(job);

        until("it has no table", () -> cluster.layout.catalog().existing().isEmpty());
        assertThat(allKeys()).isEmpty();
    }

    @Test
    void aTableThatARestoreDidNotBringIsGoneAndNotAwaited() {
        start(3, 1);
        long brought = TableIds.next(0, timestamp(), new Random(1));
        long later = TableIds.next(TableIds.serial(brought), timestamp(), new Random(2));
        seconds(1);

        finishLoading(beginRestoreOf(brought), List.of());

        store("new", keys(Recorded.in(brought), 1));
        assertThatThrownBy(() -> store("new", keys(Recorded.in(later), 1))).hasMessageContaining("has been dropped");
        assertThat(create("later")).isGreaterThan(later);
    }

    @Test
    void aDroppedTablesKeyHasNoDoubtToSettle() {
        start(3, 1);
        Key key = Key.decode(Recorded.encode(Recorded.in(create("pages")) + "row/"));
        drop("pages");

        assertThat(new Rescuer(cluster).recovery.doubts().find(key, timestamp()))
                .isEmpty();
    }

    @Test
    void aLeaderThatCannotHearTheControlGroupRefusesADroppedTable() {
        controlNodes = 3;
        start(3, 1);
        String key = Recorded.in(create("pages")) + "row/";
        Host deaf = leader(0);
        Wires.Cut cut = cutFromControl(List.of(deaf));

        drop("pages");

        assertThat(await(ask(deaf, prewrite(key, timestamp(), key, "late"))).getDetail())
                .contains("has been dropped");
        cut.repair();
    }

    @Test
    void aDropThatABucketMissesIsNotAcknowledgedAndStillLeavesNothing() {
        retentionMillis = 2000;
        controlNodes = 3;
        start(3, 1);
        long table = create("pages");
        String key = Recorded.in(table) + "row/";
        Host deaf = leader(0);
        long start = timestamp();
        Wires.Cut cut = cutFromControl(cluster.hosts().subList(3, 6));

        assertThatThrownBy(() -> drop("pages")).hasMessageContaining("not yet on the disks");
        assertThat(await(ask(deaf, prewrite(key, start, key, "late"))).getCode())
                .isEqualTo(Response.Code.OK);
        assertThat(await(ask(deaf, commit(key, start, start + 1))).getCode()).isEqualTo(Response.Code.OK);
        cut.repair();

        until(
                "the table is forgotten",
                () -> cluster.layout.catalog().withId(table).isEmpty());
        assertThat(allKeys()).isEmpty();
    }

    private Wires.Cut cutFromControl(List<Host> hosts) {
        return cluster.wires.cut(
                cluster.hosts().subList(0, controlNodes).stream()
                        .map(Host::port)
                        .toList(),
                hosts.stream().map(Host::port).toList(),
                false);
    }

    private ClusterJob beginRestoreOf(long table) {
        RestorePlan.Builder plan = RestorePlan.newBuilder()
                .setUrl("file:///backup")
                .setBackup("backup")
                .addTables(TableEntry.newBuilder().setId(table).setName("pages").setCreated(1));
        ClusterJob job = submit(ClusterJob.newBuilder().setAttended(true).setRestore(plan));
        return reach(job, now -> now.getRestore().getPhase() == RestorePlan.Phase.LOADING);
    }

    private Response scan(long timestamp, ScanFilter.Builder filter) {
        return await(ask(
                leader(0),
                Request.newBuilder()
                        .setKey(Keys.startOf(0))
                        .setTimestamp(timestamp)
                        .setScan(Request.Scan.newBuilder().setFilter(filter))));
    }

    private void awaitFirstSweep() {
        until(
                "the dropped table is swept",
                () -> cluster.layout.catalog().set().getEntriesList().stream()
                        .anyMatch(table -> table.getSwept() != 0));
    }

    private List<ByteString> allKeys() {
        Recorded snapshot = begin(someone);
        return await(on(someone, () -> snapshot.allKeys().whenComplete((_, _) -> snapshot.close())));
    }
}
