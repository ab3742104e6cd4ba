package io.lhstore.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Holds;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.testing.TestCluster;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connect.StandInServer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which snapshot a frame or a view reads, and what keeps it. */
class SnapshotsTest {
    private static final List<TestCluster> OTHERS = new ArrayList<>();

    private static TestCluster cluster;
    private static Store store;
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = TestCluster.start(1);
        store = cluster.connect();
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 2)
                .config("spark.sql.warehouse.dir", folder.toString())
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
        store.close();
        cluster.close();
        OTHERS.forEach(TestCluster::close);
    }

    /** It outlives Spark, which releases its holds as it stops. */
    private static TestCluster anotherCluster() {
        TestCluster other = TestCluster.start(1);
        OTHERS.add(other);
        return other;
    }

    private static DataFrameReader read(TestCluster from) {
        return spark.read().format("lhstore").option("cluster", from.addresses());
    }

    private static void createWithOneRow(String table) {
        store.admin().tables().create(table);
        spark.sql("create table %s (row string, n string) using lhstore options (table '%s', cluster '%s')"
                .formatted(table, table, cluster.addresses()));
        insert(table, "a");
    }

    private static void insert(String table, String row) {
        spark.sql("insert into %s values ('%s', '1')".formatted(table, row));
    }

    private static long count(String from) {
        return spark.sql("select * from " + from).count();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).isPositive();
            Thread.sleep(100);
        }
    }

    private static long now(Store of) {
        try (Snapshot snapshot = of.snapshot()) {
            return snapshot.timestamp();
        }
    }

    @Test
    void aTemporaryViewOfACatalogsTableNeedsAHold() {
        createWithOneRow("t");
        spark.sql("create temporary view altered as select 1");
        assertThatThrownBy(() -> spark.sql(
                        "create temporary view frozen as select * from t where n = :n",
                        Map.<String, Object>of("n", "1")))
                .hasMessageContaining("'hold'");
        for (String view : List.of(
                "alter view altered as select * from t",
                "create temporary view identifier('frozen') as select * from t",
                "create temporary view frozen as select * from t",
                "/* kept */ CREATE OR REPLACE GLOBAL TEMP VIEW frozen AS SELECT (SELECT count(*) FROM t) AS n",
                "create temporary view frozen as with w as (select * from t) select * from w")) {
            assertThatThrownBy(() -> spark.sql(view), view).hasMessageContaining("'hold'");
        }

        String source = "using lhstore options (table 't', cluster '%s'".formatted(cluster.addresses());
        store.admin().holds().create("t", Duration.ofHours(1));
        spark.sql("create table held (row string, n string) " + source + ", hold 't')");
        spark.sql("create temporary view of_held as select * from held");
        spark.table("held").createOrReplaceTempView("of_held_frame");
        spark.sql("create temporary view direct " + source + ")");
        spark.sql("create temporary view of_direct as select * from direct");
        spark.sql("create view lasting as select * from t");
        spark.sql("alter view lasting as select row from t");
        List<String> views = List.of("of_held", "of_held_frame", "direct", "of_direct", "lasting");
        assertThat(views).map(SnapshotsTest::count).containsOnly(1L);
        insert("t", "b");
        assertThat(views).map(SnapshotsTest::count).containsExactly(1L, 1L, 1L, 1L, 2L);
    }

    @KnownIssue("the view keeps its snapshot")
    void aTemporaryViewOfAPermanentViewKeepsItsSnapshot() {
        createWithOneRow("below");
        spark.sql("create view middle as select * from below");
        spark.sql("create temporary view above as select * from middle");
        assertThat(count("above")).isOne();
        insert("below", "b");
        assertThat(count("above")).as("the view keeps its snapshot").isOne();
    }

    @Test
    void aFrameOfACatalogsTableIsRefusedAsAView() {
        createWithOneRow("u");
        assertThatThrownBy(() -> spark.table("u").createOrReplaceTempView("v")).hasMessageContaining("'hold'");
        assertThatThrownBy(() -> spark.sql("select row from u").createOrReplaceTempView("v"))
                .hasMessageContaining("'hold'");

        read(cluster).option("table", "u").load().createOrReplaceTempView("v");
        assertThat(count("v")).isOne();
        insert("u", "b");
        assertThat(count("v")).isOne();
    }

    @Test
    void aLoadThroughSparkConnectNeedsAHold() {
        createWithOneRow("remote");
        DataFrameReader reader = read(cluster).option("table", "remote");
        assertThatThrownBy(() -> StandInServer.plan(reader::load)).hasMessageContainingAll("Spark Connect", "'hold'");

        store.admin().holds().create("remote", Duration.ofHours(1));
        insert("remote", "b");
        assertThat(StandInServer.plan(reader.option("hold", "remote")::load).count())
                .isOne();
        assertThat(StandInServer.plan(() -> count("remote"))).isEqualTo(2);
    }

    @Test
    void eachFrameOfAStandbyOutlastsThePromotion() throws InterruptedException {
        TestCluster second = anotherCluster();
        try (Store standby = second.connect()) {
            createWithOneRow("copied");
            standby.admin().standby().start(cluster.addresses(), null);
            awaitNextCopy(standby);
            Dataset<Row> first = read(second).option("table", "copied").load();
            assertThat(first.count()).isOne();
            insert("copied", "b");
            awaitNextCopy(standby);
            Dataset<Row> later = read(second).option("table", "copied").load();
            long records = later.count();
            insert("copied", "c");
            awaitNextCopy(standby);
            standby.admin().standby().promote();
            assertThat(read(second).option("table", "copied").load().count()).isEqualTo(3);

            assertThat(first.count()).isOne();
            assertThat(later.count()).isEqualTo(records);
        }
    }

    private static void awaitNextCopy(Store standby) throws InterruptedException {
        long wanted = now(store);
        await(() -> standby.admin().standby().status().orElseThrow().timestamp() >= wanted);
    }

    @Test
    void aFrameThatIsTooOldToHoldLeavesLaterOnesTheirHold() throws InterruptedException {
        TestCluster second = anotherCluster();
        Dataset<Row> old = read(second).load();
        Dataset<Row> fresh = read(second).load();
        try (Store other = second.connect()) {
            assertThat(old.count()).isZero();
            Holds holds = other.admin().holds();
            holds.list().forEach(hold -> holds.release(hold.name()));
            // That ends all earlier snapshots, as a long pause of the driver would.
            other.admin().standby().start(cluster.addresses(), null);
            awaitNextCopy(other);
            other.admin().standby().promote();
            long before = now(other);

            assertThat(fresh.count()).isZero();

            assertThat(holds.list()).anyMatch(hold -> hold.timestamp() >= before);
        } finally {
            Reference.reachabilityFence(old);
            Reference.reachabilityFence(fresh);
        }
    }

    @Test
    void saveAsTableIsRefusedForTheRightReason() {
        assertThatThrownBy(() -> spark.sql("select 'a' as row, 1 as n")
                        .write()
                        .format("lhstore")
                        .option("table", "saved")
                        .saveAsTable("saved"))
                .hasMessageContainingAll("saveAsTable", "save()");
    }
}
