package io.lhstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.testing.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparkTest {
    private static final int PAGES = 300;
    private static final int ROUNDS = 3;

    private static TestCluster cluster;
    private static Store store;
    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = TestCluster.start(1);
        store = cluster.connect();
        spark = SparkSession.builder()
                .master("local[3,2]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 3)
                .config("spark.sql.warehouse.dir", folder.toString())
                .getOrCreate();
    }

    @AfterAll
    static void theHoldEndsWithTheApplication() {
        try {
            spark.stop();
            assertThat(store.admin().holds().list()).isEmpty();
        } finally {
            store.close();
            cluster.close();
        }
    }

    private static Table table(String name) {
        store.admin().tables().create(name);
        return store.table(name);
    }

    private static DataFrameReader read(Table table) {
        return spark.read()
                .format("lhstore")
                .option("cluster", cluster.addresses())
                .option("table", table.name());
    }

    private static DataFrameWriter<Row> write(Dataset<Row> frame, Table table) {
        return frame.write()
                .format("lhstore")
                .mode("append")
                .option("cluster", cluster.addresses())
                .option("table", table.name());
    }

    private static List<Entry> all(Table table) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.scan(table.scan()).toList();
        }
    }

    private static void crawl(Table pages, int page, Random random) {
        int first = random.nextInt(PAGES);
        store.transact(tx -> {
            tx.list(pages, "p" + page, "link:").toList().forEach(old -> tx.delete(old.key()));
            for (int i = 0; i < 3; i++) {
                tx.put(pages.key("p" + page, "link:p" + (first + i * i) % PAGES), new byte[0]);
            }
            tx.put(pages.key("p" + page, "content"), new byte[100]);
            return null;
        });
    }

    @Test
    void pageRankBesideACrawlMatchesAPlainComputation() {
        Table pages = table("pages");
        Random random = new Random(1);
        for (int page = 0; page < PAGES; page++) {
            crawl(pages, page, random);
        }
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> crawler = CompletableFuture.runAsync(() -> {
            while (!done.get()) {
                crawl(pages, random.nextInt(PAGES), random);
            }
        });
        Dataset<Row> links = read(pages)
                .load()
                .where("column like 'link:%'")
                .filter((FilterFunction<Row>) row -> failAtFirst())
                .selectExpr("row as source", "substring(column, 6) as target");
        Dataset<Row> ranks = links.select(col("source").as("row")).distinct().withColumn("score", lit(1.0));
        for (int round = 0; round < ROUNDS; round++) {
            ranks = links.join(ranks, expr("source = row"))
                    .groupBy(col("target").as("row"))
                    .agg(expr("0.15 + 0.85 * sum(score / 3)").as("score"));
        }
        write(ranks.filter((FilterFunction<Row>) row -> failAtFirst()), pages).save();
        done.set(true);
        crawler.join();

        String plan = links.queryExecution().executedPlan().toString();
        assertThat(plan).contains("StringStartsWith(column,link:)");
        long timestamp = Long.parseLong(plan.replaceAll("(?s).*lhstore at (\\d+).*", "$1"));
        assertThat(store.admin().holds().list()).singleElement().matches(hold -> hold.timestamp() <= timestamp);
        Map<String, Double> scores = all(pages).stream()
                .filter(entry -> text(entry.key().column()).equals("score"))
                .collect(Collectors.toMap(
                        entry -> text(entry.key().row()), entry -> Double.parseDouble(text(entry.value()))));
        Map<String, Double> expected = pageRank(pages, timestamp);
        assertThat(scores.keySet()).isEqualTo(expected.keySet()).hasSizeGreaterThan(PAGES / 2);
        expected.forEach((page, rank) -> assertThat(scores.get(page)).isCloseTo(rank, within(1e-9)));
    }

    private static boolean failAtFirst() {
        if (TaskContext.get().attemptNumber() == 0 && TaskContext.getPartitionId() == 0) {
            throw new IllegalStateException("so that Spark tries again");
        }
        return true;
    }

    private static Map<String, Double> pageRank(Table pages, long timestamp) {
        List<Key> links;
        try (Snapshot snapshot = store.snapshotAt(timestamp)) {
            links = snapshot.scan(pages.scan().columnPrefix("link:"))
                    .map(Entry::key)
                    .toList();
        }
        Map<String, Double> ranks = new HashMap<>();
        for (Key link : links) {
            ranks.put(text(link.row()), 1.0);
        }
        for (int round = 0; round < ROUNDS; round++) {
            Map<String, Double> next = new HashMap<>();
            for (Key link : links) {
                if (ranks.containsKey(text(link.row()))) {
                    next.merge(text(link.column()).substring(5), ranks.get(text(link.row())) / 3, Double::sum);
                }
            }
            next.replaceAll((page, sum) -> 0.15 + 0.85 * sum);
            ranks = next;
        }
        return ranks;
    }

    private static String text(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    @Test
    void anyBytesGoOutAndInThroughParquet(@TempDir Path folder) {
        Table from = table("from");
        Table to = table("to");
        store.transact(tx -> {
            tx.put(from.key(new byte[] {-1, 0}, new byte[] {-2}), new byte[] {-3});
            tx.put(from.key(""), new byte[0]);
            for (int i = 0; i < 2500; i++) {
                tx.put(from.key("wide", "c" + i), new byte[i]);
            }
            return null;
        });
        read(from).load().write().parquet(folder + "/keys");
        write(spark.read().parquet(folder + "/keys"), to).save();
        assertThat(all(to))
                .isEqualTo(all(from).stream()
                        .map(entry ->
                                new Entry(to.key(entry.key().row(), entry.key().column()), entry.value()))
                        .toList());
        assertThat(all(Table.DEFAULT)).isEmpty();
    }

    @Test
    void namedColumnsAreFields() {
        Table table = table("fields");
        write(
                        spark.sql(
                                "select * from values ('a', 'A', 1), ('b', null, 2), ('c', 'C', null) as (row, title, n)"),
                        table)
                .save();
        Dataset<Row> both = read(table).option("columns", "title, n").load();
        assertThat(both.selectExpr("row", "string(title)", "string(n)").collectAsList())
                .map(Row::toString)
                .containsExactlyInAnyOrder("[a,A,1]", "[b,null,2]", "[c,C,null]");
        assertThat(both.select("title").count()).isEqualTo(3);
        assertThat(both.where("row = 'b'").rdd().getNumPartitions()).isOne();
        assertThat(both.where("row = 'b'").count()).isOne();
        assertThat(read(table).schema("row string, title string").load().collectAsList())
                .map(Row::toString)
                .containsExactlyInAnyOrder("[a,A]", "[c,C]");
    }

    @Test
    void theThreeFieldsMayHaveAnyCase() {
        Table table = table("cases");
        write(spark.sql("select 'r' as row, 'c' as Column, 'v' as Value"), table)
                .save();
        assertThat(all(table)).containsExactly(new Entry(table.key("r", "c"), "v".getBytes(UTF_8)));
        Dataset<Row> keys =
                read(table).schema("ROW string, COLUMN string, VALUE string").load();
        assertThat(keys.where("row = 'r'").collectAsList()).map(Row::toString).containsExactly("[r,c,v]");
        assertThat(keys.where(col("row").equalTo("r".repeat(9000))).count()).isZero();
    }

    @Test
    void aTableOfSparksCatalogSeesItsInserts() {
        Table table = table("catalog");
        spark.sql("create table t (row string, n string) using lhstore options (table 'catalog', cluster '%s')"
                .formatted(cluster.addresses()));
        assertThat(spark.sql("select * from t where row = 'a'").count()).isZero();
        spark.sql("insert into t values ('a', '1')");
        assertThat(spark.sql("select * from t where row = 'a'").count()).isOne();
        assertThatThrownBy(() -> spark.sql("insert into t with (table = 'other') values ('b', '2')"))
                .hasMessageContaining("give the option 'table' where");
        assertThat(all(table)).hasSize(1);
    }

    @Test
    void aTaskThatOutlivesItsWriteChangesNothing() throws Exception {
        Table table = table("late");
        Writing writing = new Writing(
                Options.of(new CaseInsensitiveStringMap(Map.of("cluster", cluster.addresses(), "table", "late"))),
                Shape.of(Shape.schemaFor(List.of("c")), List.of(), true));
        try (DataWriter<InternalRow> late =
                writing.createBatchWriterFactory(() -> 1).createWriter(0, 0)) {
            late.write(new GenericInternalRow(new Object[] {UTF8String.fromString("r"), new byte[1]}));
            writing.commit(new WriterCommitMessage[0]);
            assertThatThrownBy(late::commit).hasMessageContaining("has ended");
        }
        assertThat(all(table)).isEmpty();
    }

    @Test
    void mistakesAreNamed() {
        Table table = table("mistakes");
        assertThatThrownBy(() -> read(table).option("tabel", "x").load()).hasMessageContaining("no option 'tabel'");
        assertThatThrownBy(() -> spark.read().format("lhstore").load("mistakes"))
                .hasMessageContaining("the option 'table'");
        assertThat(Options.of(new CaseInsensitiveStringMap(Map.of("timeout", "500ms")))
                        .access()
                        .timeoutMillis())
                .isEqualTo(500);
        assertThatThrownBy(() -> read(table).option("table", "nope").load().count())
                .hasMessageContaining("nope");
        assertThatThrownBy(() -> read(table).option("hold", "none").load().count())
                .hasMessageContaining("no hold");
        assertThatThrownBy(() ->
                        write(spark.sql("select 'a' as url, 1 as n"), table).save())
                .hasMessageContaining("needs the fields");
        assertThatThrownBy(() -> write(spark.sql("select 'a' as row, array(1) as n"), table)
                        .save())
                .hasMessageContaining("string or binary");
        assertThat(all(table)).isEmpty();
    }

    @Test
    void aHoldIsRefusedATableThatWasMadeAgainSince() {
        table("again");
        store.admin().holds().create("earlier", Duration.ofHours(1));
        try {
            store.admin().tables().drop("again");
            DataFrameReader held = read(table("again")).option("hold", "earlier");

            assertThatThrownBy(() -> held.load().count()).hasStackTraceContaining("dropped and created again");
        } finally {
            store.admin().holds().release("earlier");
        }
    }
}
