package io.lhstore.server.application;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.DueQueue.Claim;
import io.lhstore.client.recipes.Index;
import io.lhstore.client.recipes.LeaseLostException;
import io.lhstore.server.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@NullMarked
@SuppressWarnings("NullAway.Init")
class OrderedRecipesTest {
    private static final Duration LONG = Duration.ofHours(1);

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
    void aClaimFindsAllThatIsDueAndNothingElse() {
        DueQueue queue = new DueQueue(store, "due");
        List.of(3, 1, 2).forEach(due -> queue.add(bytes(due), Instant.ofEpochSecond(due)));
        queue.add(bytes(0), Instant.MIN);
        queue.add(bytes(9), Instant.MAX);
        List<Claim> claims = queue.claim(10, LONG);
        assertThat(claims).map(OrderedRecipesTest::number).containsExactly(0, 1, 2, 3);
        assertThat(queue.claim(10, LONG)).isEmpty();

        try (Transaction undone = store.begin()) {
            queue.finish(undone, claims);
        }
        commit(tx -> queue.putBack(tx, claims.get(0), Instant.now().plus(LONG)));
        commit(tx -> queue.putBack(tx, claims.get(1), Instant.EPOCH));
        assertThat(queue.claim(10, LONG))
                .singleElement()
                .returns(1, OrderedRecipesTest::number)
                .returns(2L, Claim::claims);
    }

    @Test
    void aDeadWorkersItemReturnsAheadOfTheBacklogAndIsNoLongerItsOwn() {
        DueQueue queue = new DueQueue(store, "dead", 1);
        List.of(1, 2).forEach(due -> queue.add(bytes(due), Instant.ofEpochSecond(due)));
        Claim first = queue.claim(1, LONG).getFirst();
        Claim dead = queue.extend(first, Duration.ofMillis(1));
        await().until(() -> store.admin().times().of(store.timestamp()).isAfter(dead.leaseEnd()));

        Claim heir = queue.claim(1, LONG).getFirst();
        assertThat(number(heir)).isEqualTo(1);
        for (Claim lost : List.of(first, dead)) {
            assertThatThrownBy(() -> commit(tx -> queue.finish(tx, lost))).isInstanceOf(LeaseLostException.class);
            assertThatThrownBy(() -> commit(tx -> queue.putBack(tx, lost, Instant.EPOCH)))
                    .isInstanceOf(LeaseLostException.class);
            assertThatThrownBy(() -> queue.extend(lost, LONG)).isInstanceOf(LeaseLostException.class);
        }
        commit(tx -> queue.finish(tx, heir));
    }

    @Test
    void aClaimThatIsNewerThanItsTransactionIsAConflictAndNotLost() {
        DueQueue queue = new DueQueue(store, "newer", 1);
        queue.add(bytes(1), Instant.EPOCH);
        List<Claim> claims = new ArrayList<>(queue.claim(1, LONG));
        commit(tx -> {
            tx.timestamp();
            if (claims.size() == 1) {
                claims.add(queue.extend(claims.getFirst(), LONG.multipliedBy(2)));
            }
            queue.putBack(tx, claims.getLast(), Instant.EPOCH);
        });
        List<Claim> again = queue.claim(10, LONG);
        assertThat(again).hasSize(1);
        commit(tx -> {
            queue.finish(tx, again);
            assertThatThrownBy(() -> queue.finish(tx, again)).isInstanceOf(LeaseLostException.class);
        });
        assertThat(store.<Boolean>transact(queue::isEmpty)).isTrue();
    }

    @Test
    void workersShareTheItemsOutNearlyInOrder() {
        DueQueue queue = new DueQueue(store, "shared", 4);
        List<Integer> all = IntStream.range(0, 1000).boxed().toList();
        commit(tx -> all.forEach(i -> queue.add(tx, bytes(i * 7 % 1000), Instant.ofEpochSecond(i * 7 % 1000))));
        Queue<Integer> done = new ConcurrentLinkedQueue<>();
        BooleanSupplier step = () -> {
            List<Claim> claims = queue.claim(5, LONG);
            commit(tx -> queue.finish(tx, claims));
            return done.addAll(claims.stream().map(OrderedRecipesTest::number).toList());
        };
        IntStream.range(0, 40).forEach(_ -> assertThat(step.getAsBoolean()).isTrue());
        assertThat(done).containsAll(all.subList(0, 150));

        Stream.generate(() -> CompletableFuture.runAsync(
                        () -> {
                            while (step.getAsBoolean()) {}
                        },
                        Thread::startVirtualThread))
                .limit(16)
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(done.stream().sorted()).isEqualTo(all);
        commit(tx -> assertThat(queue.isEmpty(tx)).isTrue());
    }

    @Test
    void anIndexListsRangesOfOneGroupInOrder() {
        Index index = new Index(store, "ranges");
        Index site = index.group("site");
        commit(tx -> IntStream.range(100, 200).forEach(i -> site.put(tx, "page" + i, bytes(i))));
        commit(tx -> {
            index.put(tx, "page150", bytes(0));
            site.delete(tx, "page158");
            assertThat(site.list(
                                    tx,
                                    Columns.startingWith("page15")
                                            .to("page159")
                                            .backwards()
                                            .limit(3))
                            .map(Entry::value))
                    .containsExactly(bytes(157), bytes(156), bytes(155));
            assertThat(site.list(tx, Columns.all())
                            .map(entry -> new String(entry.key().column(), UTF_8)))
                    .hasSize(99)
                    .isSorted();
            assertThat(site.get(tx, "page150")).contains(bytes(150));
        });
    }

    /** Workers in other languages rely on it. */
    @Test
    void theStoredLayoutIsThatOfTheManual() {
        Index index = new Index(store, "layout").group("example.org");
        DueQueue queue = new DueQueue(store, "layout", 2);
        commit(tx -> {
            index.put(tx, "123456789", bytes(1));
            tx.put(Key.of("layout#queue/1", "due:0000000003e8:any.id:9"), bytes(7));
        });
        Claim claim = queue.claim(1, LONG).getFirst();
        assertThat(claim.due()).isEqualTo(Instant.ofEpochSecond(1));
        String column = "claimed:%012x:due:0000000003e8:any.id:10"
                .formatted(0xffff_ffff_ffffL - claim.leaseEnd().toEpochMilli());
        commit(tx -> {
            assertThat(tx.get(Key.of("layout#index/example.org/6", "123456789")))
                    .contains(bytes(1));
            assertThat(tx.get(Key.of("layout#queue", "rows"))).contains(bytes(2));
            assertThat(tx.list("layout#queue/1", ""))
                    .containsExactly(new Entry(Key.of("layout#queue/1", column), bytes(7)));
        });
        assertThatThrownBy(() -> new DueQueue(store, "layout", 3)).hasMessageContaining("created with 2 rows");
    }

    private static void commit(Consumer<Transaction> body) {
        store.transact(tx -> {
            body.accept(tx);
            return tx;
        });
    }

    private static byte[] bytes(int number) {
        return Integer.toString(number).getBytes(UTF_8);
    }

    private static int number(Claim claim) {
        return Integer.parseInt(new String(claim.item(), UTF_8));
    }
}
