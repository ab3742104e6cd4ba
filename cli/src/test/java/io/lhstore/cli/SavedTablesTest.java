package io.lhstore.cli;

import static io.lhstore.cli.SavedTables.NAMES;
import static io.lhstore.cli.SavedTables.VERSIONS;
import static io.lhstore.cli.SavedTables.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.client.Columns;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.admin.Sweeps;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Counter;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.Index;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** As {@link SavedStoreTest}, for tables, recipes and keys in doubt. {@link SavedTables} writes the archives. */
class SavedTablesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/saved-tables"))) {
            return files.sorted().toList();
        }
    }

    static Stream<Arguments> backups() throws IOException {
        return archives().stream().flatMap(zip -> SavedTables.BACKUPS.stream().map(name -> Arguments.of(zip, name)));
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theKeysStayInDoubtUntilTheyAreResolved(Path archive) throws Exception {
        for (String name : SavedCluster.FOLDERS) {
            extract(archive, name);
        }
        List<String> saved = Files.readAllLines(extract(archive, SavedTables.DOUBTS));
        try (SavedCluster cluster = new SavedCluster(folder)) {
            Cli cli = cluster.cli;
            assertThat(cli.run("doubts", "--timeout", "120s").out().lines()).containsAll(saved);
            cli.run("get", firstRow(saved, "torn")).fails(2, "in doubt");
            cli.run("get", firstRow(saved, "undecided")).fails(2, "in doubt");
            cli.run("doubts", "apply", "--all").ok();
            cli.run("doubts", "keep", "--all").ok();
            cli.run("observers", "parked", "--run").ok();
            assertThat(cli.run("get", firstRow(saved, "torn")).ok()).isEqualTo("half\n");
            assertThat(cli.run("get", firstRow(saved, "undecided")).ok()).isEqualTo("half\n");
            cluster.check(SavedTablesTest.class);
        }
    }

    private static String firstRow(List<String> doubts, String cause) throws IOException {
        JsonNode first = new ObjectMapper()
                .readTree(doubts.stream()
                        .filter(line -> line.contains('"' + cause + '"'))
                        .findFirst()
                        .orElseThrow());
        return first.get("row").asText();
    }

    @ParameterizedTest
    @MethodSource("backups")
    void aBackupBringsTablesAndRecipes(Path archive, String name) throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                Store store = cluster.builder().connect()) {
            store.admin().backups().restore("file://" + extract(archive, name));
            assertReadsAsBefore(store);
        }
    }

    public static void main(String[] arguments) {
        try (Store store = Store.builder()
                .addresses(SavedCluster.ADDRESSES)
                .timeout(PATIENCE)
                .connect()) {
            assertReadsAsBefore(store);
        }
    }

    private static void assertReadsAsBefore(Store store) {
        assertThat(store.admin().tables().list()).map(Table::name).containsExactly("pages", "sorted");
        assertThat(store.admin().sweeps().expiryRules()).map(Sweeps.Rule::name).containsExactly("century");
        Table pages = store.table("pages");
        Key page = pages.key("page", "content");
        Combiner sums = new Combiner(store, "sums");
        try (var _ = sums.run(1);
                var _ = SavedTables.maxima(store).run(1)) {
            store.observers().awaitIdle(PATIENCE);
        }
        try (Snapshot now = store.snapshot()) {
            assertThat(now.get(pages.key("dropped"))).isEmpty();
            assertThat(now.scan(store.table("sorted").scan().fromRow(bytes("name")))
                            .map(entry -> text(entry.value())))
                    .isEqualTo(NAMES);
            assertThat(new Index(store, "terms")
                            .group("site")
                            .list(now, Columns.all())
                            .map(entry -> text(entry.value())))
                    .isEqualTo(NAMES);
            assertThat(sums.get(now, pages.key("total"))).isEqualTo(NAMES.size());
            assertThat(SavedTables.maxima(store).get(now, pages.key("most"))).contains(NAMES.size() - 1L);
            assertThat(new Counter(store, "visits").get(now)).isEqualTo(2L * NAMES.size());
            assertThat(new Counter(store, pages, "visits").get(now)).isEqualTo(3L * NAMES.size());
            assertThat(VERSIONS.list(now, page).map(entry -> text(entry.value())))
                    .containsExactly("name49", "name48", "name47");
            assertThat(VERSIONS.get(now, Key.of("deleted", "content"))).isEmpty();
        }
        store.transact(tx -> {
            VERSIONS.put(tx, page, bytes("later"));
            return null;
        });
        try (Snapshot now = store.snapshot()) {
            assertThat(VERSIONS.list(now, page).map(entry -> text(entry.value())))
                    .containsExactly("later", "name49", "name48");
        }
        DueQueue queue = new DueQueue(store, "work");
        assertThat(Stream.generate(() -> queue.claim(NAMES.size(), Duration.ofHours(1)))
                        .takeWhile(claims -> !claims.isEmpty())
                        .flatMap(List::stream)
                        .map(claim -> text(claim.item())))
                .containsExactlyInAnyOrderElementsOf(NAMES);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    private Path extract(Path archive, String name) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            SavedStore.copyTree(zip.getPath(name), folder.resolve(name));
        }
        return folder.resolve(name);
    }
}
