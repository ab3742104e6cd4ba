package io.lhstore.simulator.table;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.checker.History;
import io.lhstore.client.Count;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.io.Span;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Positions;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.protocol.wire.TableRef;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.LostSweepsScript;
import io.lhstore.simulator.standby.Sites;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** Scans of an ordered table beside inserts, deposed leaders, moves, damage, sweeps, a standby and recoveries. */
@NullMarked
class OrderedScanFaultsTest extends LostSweepsScript {
    private long table;

    @Test
    void pagesOfAnySizeGiveEachKeyOnceInOrder() {
        startOrdered(5, 16);
        List<String> keys = new ArrayList<>(rows("site", 60));
        IntStream.range(0, 25).forEach(i -> keys.add(in("site7/column" + i)));
        insert(keys);
        put("site3/", "of the default table");

        for (int pageSize : List.of(1, 7, 40, 1000)) {
            assertThat(await(scan(someone, "", "z", pageSize))).hasSize(85);
            assertThat(await(scan(someone, "site2", "site7", pageSize))).hasSize(45);
            assertThat(count(true, pageSize)).isEqualTo(new Count(85, 60));
            assertThat(count(false, pageSize)).isEqualTo(new Count(85, 60));
        }
    }

    @Test
    void itTakesOneRequestToEachNode() {
        int nodes = Integer.getInteger("nodes", 12);
        startOrdered(nodes, 4 * nodes);
        insert(rows("site", 40));
        awaitRest();
        Client stranger = client();

        for (Client asker : List.of(someone, stranger)) {
            long before = counter("ordered_scans");
            assertThat(await(scan(asker, "site", "sitf", 1024))).hasSize(40);
            assertThat(counter("ordered_scans") - before).isEqualTo(nodes);
        }
    }

    @Test
    void aScanThatFoundNoLockPushesAnInsertAboveIt() {
        assertThat(commitsAboveAScan(true)).isTrue();
    }

    @Test
    void itPushesNoCommitOfAnotherTable() {
        assertThat(commitsAboveAScan(false)).isFalse();
    }

    private boolean commitsAboveAScan(boolean isOrdered) {
        controlNodes = 3;
        startOrdered(3, 2);
        String key = isOrdered ? in("site1/") : "site1/";
        Hold<Request> prewrite = hold(Request.class, prewriteOf(key));
        CompletableFuture<Long> commit = write(client(), "new", key);
        until("the prewrite is sent", prewrite::hasCaught);
        world.run(10 * MILLI);
        long before = timestamp();

        assertThat(await(scan(someone, "", "z", 10))).isEmpty();
        prewrite.release();
        return await(commit) > before;
    }

    @Test
    void aRowWhoseCommitHasNotReachedItsBucketIsFound() {
        startOrdered(3, 4);
        List<String> keys = rows("site", 8);
        Client writer = client();
        Recorded dying = begin(writer);
        keys.forEach(key -> dying.write(key, "new"));
        await(on(writer, () -> dying.dieAt(CommitStage.PRIMARY_COMMITTED)));

        assertThat(await(scan(someone, "", "z", 100))).isEqualTo(keys);
    }

    @Test
    void aDeposedLeaderGivesNoPage() {
        startOrdered(3, 1);
        Host deposed = leader(0);
        Runnable repair = isolate(deposed.port());
        Runnable resume = deposed.pause();
        put(in("site1/"), "new");
        CompletableFuture<Response> answer = ask(deposed, everything());
        resume.run();

        assertThat(await(answer).getCode()).isEqualTo(Response.Code.RETRY);
        repair.run();
    }

    @Test
    void aBucketWhoseTenureEndsDuringTheReadIsNotCovered() {
        replicas = 1;
        settings = settings.with(Setting.WAIT_MILLIS, 60_000);
        startOrdered(1, 2);
        Range kept = Range.of(1, 1);
        Request.Builder request = everything().setKey(Keys.startOf(kept.first()));
        Host host = leader(0);
        host.hang(List.of(Lane.READ));
        CompletableFuture<Response> answer = ask(host, request);
        world.run(200 * MILLI);
        host.hangNoMore();

        growTo(3);
        assertThat(answer).isNotDone();
        host.hang(List.of());

        assertThat(Positions.decode(await(answer).getCoverage().getRangesList()))
                .containsExactly(kept);
    }

    @Test
    void aStaleTableCostsOnlyMoreRequests() {
        startOrdered(4, 2);
        insert(rows("site", 40));
        Client stale = client();
        await(scan(stale, "", "z", 1000));
        Hold<Request> tables = hold(Request.class, Request::hasFetchTable).from(stale.port);
        growTo(6);
        drain(leader(0));
        awaitRest();

        assertThat(await(scan(stale, "", "z", 1000))).hasSize(40);
        tables.release();
    }

    @Test
    void aValueThatNoReplicaHasIsRefusedAndNotLeftOut() {
        retentionMillis = 2000;
        startOrdered(3, 2);
        store("value", rows("site", 5));
        seconds(2);
        cluster.hosts().forEach(host -> host.disk().rows().rot(Span.of(Recorded.encode(in("site2/"))), 1));

        assertThatThrownBy(() -> unrecorded("", "z")).hasMessageContaining("no replica has a sound copy");
        assertThat(unrecorded("site3", "z")).hasSize(2);
        store("again", List.of(in("site2/")));
        assertThat(unrecorded("", "z")).hasSize(5);
    }

    @Test
    void aNodeThatRebuildsItsNamesLeavesScansToTheOtherReplicas() {
        startOrdered(3, 6);
        insert(rows("site", 40));
        Host damaged = leader(0);
        damaged.disk().rows().loseNames(true);

        assertThat(unrecorded("", "z")).hasSize(40);
        damaged.disk().rows().loseNames(false);
        until(
                "it leads again",
                () -> IntStream.range(0, 6).mapToObj(this::leader).anyMatch(damaged::equals));
        assertThat(unrecorded("", "z")).hasSize(40);
    }

    @Test
    void aDeletionOfAPrefixReadsOnlyItsRowsThroughACrash() {
        startOrdered(3, 4);
        store("value", rows("other", 600));
        store("value", rows("site", 12));
        long before = pagesRead();
        long began = world.now();

        ClusterJob job = end(submit(deletion()));

        assertThat(world.now() - began).isLessThan(1000 * MILLI);
        assertThat(job.getProgress().getKeys()).isEqualTo(12);
        assertThat(pagesRead() - before).isEqualTo(12);
        store("value", rows("site", 300));
        job = submit(deletion());
        until("it has begun", () -> counter("swept_keys") > 12);
        Host crashed = leader(1);
        crashed.crash();
        crashed.start();
        assertThat(end(job).getProgress().getKeys()).isEqualTo(300);
        assertThat(unrecorded("", "z")).isEqualTo(rows("other", 600));
    }

    @Test
    void aStandbyScansInOrderBeforeAndAfterItsPromotion() {
        startOrdered(3, 2);
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder());
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        Sites sites = new Sites(cluster, standby, 40 * MILLI);
        store("old", rows("site", 10));
        sites.start();
        store("new", rows("site", 20));
        sites.awaitCaughtUp();
        // Its oracle has yet to hear of that snapshot.
        seconds(1);
        cluster = standby;
        someone = new Client(standby, new History(), "reader", Options.DEFAULT);

        assertThat(unrecorded("", "z")).isEqualTo(rows("site", 20));
        sites.promote();
        someone = new Client(standby, new History(), "promoted", Options.DEFAULT);
        store("newer", rows("site", 21));
        assertThat(unrecorded("", "z")).isEqualTo(rows("site", 21));
    }

    @Test
    void aLostBucketIsAwaitedAndItsRefillIsFound() {
        controlNodes = 3;
        startOrdered(3, 1);
        long backup = timestamp();
        store("old", rows("site", 10));
        loseWithoutSurvivor();
        someone = client(impatient(3000));

        assertThatThrownBy(() -> unrecorded("", "z")).hasMessageContaining("has lost its data");
        someone = client();
        refill(Range.ALL, backup, rows("site", 6));
        keepAll();
        assertThat(unrecorded("", "z")).isEqualTo(rows("site", 6));
    }

    private void startOrdered(int nodes, int buckets) {
        start(nodes, buckets);
        TableOrder.Builder order =
                TableOrder.newBuilder().setName("pages").setCreate(true).setOrdered(true);
        AdminRequest create =
                AdminRequest.newBuilder().setTable(order.setNow(timestamp())).build();
        await(on(someone, () -> new Orders(someone.engine, 30_000).give(create, world.newDice())));
        table = new Catalog(await(on(someone, () -> new Orders(someone.engine, 5000).header()))
                        .getTables())
                .named("pages")
                .orElseThrow()
                .getId();
        // New leaders take their floors first, or those alone would push a commit.
        world.run(100 * MILLI);
    }

    private String in(String key) {
        return Recorded.in(table) + key;
    }

    private List<String> rows(String prefix, int count) {
        return keys(in(prefix), count).stream().sorted().toList();
    }

    private void insert(List<String> keys) {
        await(write(someone, "value", keys.toArray(String[]::new)));
    }

    private SweepTask.Builder deletion() {
        return task(SweepTask.Action.DELETE).setTable(TableRef.newBuilder().setId(table));
    }

    private long pagesRead() {
        return cluster.hosts().stream()
                .mapToLong(host -> host.disk().rows().pagesRead())
                .sum();
    }

    private CompletableFuture<List<String>> scan(Client client, String from, String to, int pageSize) {
        Recorded snapshot = begin(client);
        return on(
                client, () -> snapshot.scanInOrder(table, from, to, pageSize).whenComplete((_, _) -> snapshot.close()));
    }

    /** For keys that the history has not heard of. */
    private List<String> unrecorded(String from, String to) {
        return await(scan(new Client(cluster, new History(), "reader" + world.now(), impatient(5000)), from, to, 100));
    }

    private Count count(boolean inOrder, int pageSize) {
        Recorded snapshot = begin(someone);
        ScanFilter filter = ScanFilter.newBuilder().setTable(table).build();
        return await(
                on(someone, () -> snapshot.count(filter, inOrder, pageSize).whenComplete((_, _) -> snapshot.close())));
    }

    private Request.Builder everything() {
        Request.Builder request = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(timestamp());
        request.getScanBuilder().getFilterBuilder().setTable(table);
        request.getScanBuilder()
                .getOrderedBuilder()
                .addAllRanges(Positions.encode(List.of(Range.ALL)))
                .setWidth(1)
                .setBrief(true);
        return request;
    }
}
