package io.lhstore.server.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lhstore.client.Columns;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges of columns and serializable transactions, through the public API on real rows. */
@NullMarked
@SuppressWarnings("NullAway.Init")
class SerializableAndListingsTest {
    private static final byte[] VALUE = {1};

    private static LocalCluster cluster;
    private static Store store;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests().nodes(1).replicas(1).buckets(4));
        store = cluster.builder().connect();
    }

    @AfterAll
    static void stop() {
        store.close();
        cluster.close();
    }

    @Test
    void aListingIsThatOfASortedSetWithTheOwnWrites() {
        Random random = new Random(1);
        NavigableSet<byte[]> model = new TreeSet<>(Arrays::compareUnsigned);
        byte[] row = {(byte) 0xff, (byte) 0xff};
        for (int round = 0; round < 20; round++) {
            try (Transaction tx = store.begin(Isolation.SERIALIZABLE)) {
                for (int i = 0; i < (round == 0 ? 3000 : 20); i++) {
                    byte[] column = column(random, 6);
                    if (random.nextInt(4) == 0) {
                        tx.delete(Key.of(row, column));
                        model.remove(column);
                    } else {
                        tx.put(Key.of(row, column), VALUE);
                        model.add(column);
                    }
                }
                for (int i = 0; i < 20; i++) {
                    byte[] prefix = column(random, 1);
                    byte[] from = column(random, 1);
                    byte[] to = column(random, 4);
                    boolean bounded = random.nextBoolean();
                    boolean backwards = random.nextBoolean();
                    int limit = random.nextInt(random.nextBoolean() ? 5 : 2000);
                    Columns columns = Columns.startingWith(prefix).from(from).limit(limit);
                    columns = bounded ? columns.to(to) : columns;
                    assertThat(tx.list(row, backwards ? columns.backwards() : columns)
                                    .map(entry -> entry.key().column()))
                            .containsExactlyElementsOf((backwards ? model.descendingSet() : model)
                                    .stream()
                                            .filter(column ->
                                                    prefix.length == 0 || (column.length > 0 && column[0] == prefix[0]))
                                            .filter(column -> Arrays.compareUnsigned(column, from) >= 0)
                                            .filter(column -> !bounded || Arrays.compareUnsigned(column, to) < 0)
                                            .limit(limit)
                                            .toList());
                }
                tx.commit();
            }
        }
    }

    private static byte[] column(Random random, int longest) {
        byte[] column = new byte[random.nextInt(longest + 1)];
        for (int i = 0; i < column.length; i++) {
            column[i] = (byte) (random.nextInt(4) - 2);
        }
        return column;
    }

    @ParameterizedTest
    @CsvSource({
        "false, a, false",
        "false, c1, true",
        "false, c3, true",
        "false, c30, false",
        "true, c6, false",
        "true, c7, true",
        "true, c9, true",
        "true, d, false"
    })
    void aListingCountsAsFarAsItWasRead(boolean backwards, String written, boolean conflicts) {
        String row = "far" + backwards + written;
        List.of("c3", "c5", "c7").forEach(column -> put(Key.of(row, column)));
        Columns columns = Columns.startingWith("c");
        try (Transaction tx = store.begin(Isolation.SERIALIZABLE)) {
            assertThat(tx.list(row, backwards ? columns.backwards() : columns).findFirst())
                    .isPresent();
            put(Key.of(row, written));
            tx.put(Key.of(row + "-result"), VALUE);
            assertThat(catchThrowableOfType(ConflictException.class, tx::commit) != null)
                    .isEqualTo(conflicts);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongListingIsCheckedAtBothEnds(boolean backwards) {
        String row = "long" + backwards;
        try (Transaction tx = store.begin()) {
            IntStream.range(10_000, 19_000).forEach(i -> tx.put(Key.of(row, "" + i), VALUE));
            tx.commit();
        }
        for (String written : List.of("0", "14500x", "9")) {
            try (Transaction tx = store.begin(Isolation.SERIALIZABLE)) {
                assertThat(tx.list(row, backwards ? Columns.all().backwards() : Columns.all()))
                        .hasSizeGreaterThan(8999);
                put(Key.of(row, written));
                tx.put(Key.of(row + "-count"), VALUE);
                assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void duplicatesGetOneCanonicalUrl(boolean coordinated) {
        String row = "hash" + coordinated;
        Phaser allHaveListed = new Phaser(8);
        try (Store writers = cluster.builder().coordinated(coordinated).connect()) {
            List<CompletableFuture<Boolean>> pages = IntStream.range(0, 8)
                    .mapToObj(i -> writers.transactAsync(Isolation.SERIALIZABLE, tx -> {
                        Key copy = Key.of(row, "url" + i);
                        boolean isFirst = tx.get(copy).isEmpty()
                                && tx.list(row, "").findAny().isEmpty();
                        if (allHaveListed.getPhase() == 0) {
                            allHaveListed.arriveAndAwaitAdvance();
                        }
                        tx.put(copy, VALUE);
                        return isFirst;
                    }))
                    .toList();
            assertThat(pages.stream().filter(CompletableFuture::join)).hasSize(1);
        }
    }

    @Test
    void oneThatOnlyReadsCommitsAndAScanIsRefused() {
        try (Transaction tx = store.begin(Isolation.SERIALIZABLE)) {
            assertThat(tx.get(Key.of("only-read"))).isEmpty();
            put(Key.of("only-read"));
            assertThatThrownBy(tx::scan).isInstanceOf(RefusedException.class);
            assertThatThrownBy(() -> tx.changes(0, Scan.all())).isInstanceOf(RefusedException.class);
            assertThat(tx.commit()).isEqualTo(tx.timestamp());
        }
    }

    private static void put(Key key) {
        store.transact(tx -> {
            tx.put(key, VALUE);
            return key;
        });
    }
}
