package io.lhstore.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Index;
import io.lhstore.client.testing.Crashes;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.server.link.LinkAgent;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test's team may write the rows that begin with its name, and read those that begin with "page:". */
class LimitedClientsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final byte[] VALUE = "value".getBytes(UTF_8);

    private static LocalCluster cluster;
    private static Store admin;

    @BeforeAll
    static void up(@TempDir Path folder) {
        cluster = LocalCluster.at(folder)
                .up(LocalCluster.Options.forTests()
                        .nodes(1)
                        .replicas(1)
                        .buckets(4)
                        .tls());
        admin = builder(tls("admin")).connect();
    }

    @AfterAll
    static void down() {
        admin.close();
        cluster.close();
    }

    private static Path tls(String role) {
        return cluster.tlsFolder(role).orElseThrow();
    }

    private static Path team(String name) {
        return issue(new Rights(name, List.of(copyFromUtf8("page:")), List.of(copyFromUtf8(name))));
    }

    private static Path issue(Rights rights) {
        return Certificates.createClient(tls("admin").getParent(), rights, Duration.ofDays(365));
    }

    private static Store.Builder builder(Path tls) {
        return cluster.builder().tls(tls).timeout(PATIENCE);
    }

    private static void put(Store store, String... rows) {
        store.transact(tx -> {
            Stream.of(rows).forEach(row -> tx.put(Key.of(row, ""), VALUE));
            return true;
        });
    }

    private static boolean has(Store store, String row) {
        return store.transact(tx -> tx.get(Key.of(row, "")).isPresent());
    }

    private static void assertRefused(String reason, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(RefusedException.class).hasMessageContaining(reason);
    }

    @Test
    void aReaderOpensAnIndexWhoseNumberOfRowsHasExpired() {
        Index index = new Index(admin, "swept", 4);
        admin.transact(tx -> {
            index.put(tx, "term", VALUE);
            tx.delete(Key.of("swept#index", "rows"));
            return true;
        });
        try (Store store = builder(issue(new Rights("lister", List.of(copyFromUtf8("swept")), List.of())))
                        .connect();
                var now = store.snapshot()) {
            assertThat(new Index(store, "swept", 4).get(now, "term")).isPresent();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTeamReachesItsRowsAndNoOthers(boolean coordinated) {
        String own = "own-" + coordinated;
        put(admin, "page:" + own, "secret:" + own);
        try (Store store = builder(team(own)).coordinated(coordinated).connect()) {
            put(store, own + 1, own + 2);
            store.transact(Isolation.SERIALIZABLE, tx -> {
                tx.put(Key.of(own + 1, ""), tx.get(Key.of("page:" + own, "")).orElseThrow());
                return true;
            });
            assertRefused("the certificate of " + own + " may only", () -> has(store, "secret:" + own));
            assertRefused("forbidden", () -> put(store, own + 3, "page:new-" + own));
            assertRefused(
                    "forbidden",
                    () -> store.transact(tx -> {
                        tx.delete(tx.getAll(List.of(Key.of("page:" + own, "")))
                                .keySet()
                                .iterator()
                                .next());
                        return true;
                    }));

            try (Snapshot snapshot = store.snapshot()) {
                assertThat(snapshot.scan(Scan.all().rowPrefix(own))).hasSize(2);
                assertThat(snapshot.changes(0, Scan.all().rowPrefix(own))).hasSize(2);
                assertThat(snapshot.list("page:" + own, "")).hasSize(1);
                assertRefused(
                        "a scan needs such a prefix", () -> snapshot.scan().toList());
                assertRefused(
                        "forbidden", () -> snapshot.list("secret:" + own, "").toList());
            }
            assertRefused("admin certificate", () -> store.admin().maintenance(PATIENCE));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCombinerAddsOnlyToRowsThatTheAdderMayWrite(boolean coordinated) {
        String own = "adder-" + coordinated;
        Rights rights = new Rights(own, List.of(), List.of(copyFromUtf8(own), copyFromUtf8("combiner:" + own + ":")));
        Combiner folder = new Combiner(admin, own, 1);
        folder.define();
        // So many are compressed.
        Map<Key, Long> amounts = new LinkedHashMap<>();
        IntStream.range(0, 100).forEach(i -> amounts.put(Key.of(own + i), 1L));
        try (Store store = builder(issue(rights)).coordinated(coordinated).connect()) {
            Runnable add = () -> store.transact(tx -> {
                new Combiner(store, own, 1).add(tx, amounts);
                return true;
            });
            add.run();
            amounts.put(Key.of("balance"), 1000L);
            assertRefused("forbidden", add::run);
            assertRefused("forbidden", () -> put(store, "combiner:" + own + ":0"));
        }
        try (var _ = folder.run(1)) {
            await().atMost(PATIENCE).until(() -> has(admin, own + 99));
        }
        assertThat(has(admin, "balance")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTeamNeitherSeesNorEndsAnothersAdditions(boolean coordinated) {
        String name = "sums-" + coordinated;
        String queue = "combiner:" + name + ":0";
        new Combiner(admin, name, 1).define();
        try (Store owner = sharing(name, "owner-" + coordinated, coordinated);
                Store other = sharing(name, "other-" + coordinated, coordinated)) {
            Combiner sums = new Combiner(owner, name, 1);
            // So long a row is compressed.
            Key total = Key.of("owner-" + coordinated + "x".repeat(500));
            add(owner, sums, total);
            Key record = owner.transact(
                    tx -> tx.list(queue, "").findFirst().orElseThrow().key());

            assertAll(Stream.<Consumer<Transaction>>of(
                            tx -> tx.get(record),
                            tx -> tx.list(queue, "").forEach(_ -> {}),
                            tx -> tx.scan(Scan.all().rowPrefix(queue)).forEach(_ -> {}),
                            tx -> tx.delete(record),
                            tx -> tx.put(record, new byte[0]))
                    .map(step -> () -> assertRefused(
                            "forbidden",
                            () -> other.transact(tx -> {
                                step.accept(tx);
                                return true;
                            }))));
            try (var _ = other.observers().run(name, 1, (_, _) -> {})) {
                await().atMost(PATIENCE).until(() -> isStuckOrDone(name));
            }
            assertThat(admin.observers().backlog(name)).isOne();
            try (var _ = sums.run(1)) {
                await().atMost(PATIENCE).until(() -> owner.transact(tx -> sums.get(tx, total)) == 100);
            }
        }
    }

    @Test
    void norDoesItEndOneThatIsBehindManyOfItsOwn() {
        new Combiner(admin, "long", 1).define();
        try (Store owner = sharing("long", "long-owner", false);
                Store other = sharing("long", "long-other", false)) {
            Combiner sums = new Combiner(other, "long", 1);
            for (int i = 0; i < 10; i++) {
                other.transact(tx -> {
                    IntStream.range(0, 4500).forEach(_ -> sums.add(tx, Key.of("long-other"), 1));
                    return true;
                });
            }
            add(owner, new Combiner(owner, "long", 1), Key.of("long-owner"));
            // One notification then covers all.
            admin.observers().drop("long");
            admin.observers().define("long");
            await().atMost(PATIENCE).until(() -> admin.observers().backlog("long") == 1);

            try (var _ = other.observers().run("long", 1, (_, _) -> {})) {
                await().atMost(PATIENCE).until(() -> isStuckOrDone("long"));
            }
            assertThat(admin.observers().backlog("long")).isOne();
        }
    }

    @KnownIssue("the owner's total")
    void aTeamsAdditionDoesNotHoldUpAnothersFold() {
        new Combiner(admin, "mixed", 1).define();
        try (Store owner = sharing("mixed", "mixed-owner", false);
                Store other = sharing("mixed", "mixed-other", false)) {
            Combiner sums = new Combiner(owner, "mixed", 1);
            Key total = Key.of("mixed-owner");
            add(owner, sums, total);
            add(other, sums, Key.of("mixed-other"));
            // One notification then covers both, as it does those of one second.
            admin.observers().drop("mixed");
            admin.observers().define("mixed");
            Supplier<Long> folded = () -> owner.transact(tx -> sums.get(tx, total));
            try (var _ = sums.run(1)) {
                await().atMost(PATIENCE).until(() -> folded.get() > 0 || isStuckOrDone("mixed"));
            }
            assertThat(folded.get()).as("the owner's total").isEqualTo(100);
        }
    }

    private static void add(Store store, Combiner sums, Key key) {
        store.transact(tx -> {
            sums.add(tx, key, 100);
            return true;
        });
    }

    private static boolean isStuckOrDone(String observer) {
        return admin.observers().status().stream()
                .filter(status -> status.definition().name().equals(observer))
                .allMatch(status -> status.failing() == status.backlog());
    }

    private static Store sharing(String combiner, String team, boolean coordinated) {
        List<ByteString> rows = List.of(copyFromUtf8(team), copyFromUtf8("combiner:" + combiner + ":"));
        return builder(issue(new Rights(team, List.of(), rows)))
                .coordinated(coordinated)
                .connect();
    }

    @Test
    void aVerificationIsRefusedAndFindsNoDamage() {
        try (Store store = builder(team("verifier")).connect()) {
            assertRefused("forbidden", () -> store.admin().verify());
        }
    }

    @Test
    void aScanWhosePagesEndAtOthersRowsMissesNothing() {
        byte[] value = new byte[20_000];
        new Random(1).nextBytes(value);
        admin.transact(tx -> {
            IntStream.range(0, 600).forEach(i -> tx.put(Key.of("paged" + i, ""), value));
            IntStream.range(0, 3000).forEach(i -> tx.put(Key.of((i % 2 == 0 ? "a" : "z") + i, ""), VALUE));
            return true;
        });
        try (Store store = builder(team("paged")).connect();
                Snapshot snapshot = store.snapshot()) {
            assertThat(snapshot.scan(Scan.all().rowPrefix("paged")).map(Entry::key))
                    .hasSize(600)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void theLongestCertificateCommitsKeysThatNeedAStandIn() {
        List<ByteString> prefixes = IntStream.range(0, Rights.MOST_PREFIXES)
                .mapToObj(i -> copyFromUtf8(("%0" + Rights.PREFIX_BYTES + "d").formatted(i)))
                .toList();
        try (Store store = builder(issue(new Rights("long", List.of(), prefixes)))
                .name("chosen")
                .connect()) {
            String[] rows =
                    IntStream.range(0, 1100).mapToObj("%04000d"::formatted).toArray(String[]::new);
            put(store, rows);

            assertThat(has(store, rows[7])).isTrue();
        }
    }

    @Test
    void aLockWhosePrimaryIsHiddenIsShownAndSettledButNotEnded() {
        try (Store store = builder(team("locked")).connect();
                Transaction stalled = admin.begin();
                Transaction dead = admin.begin()) {
            Stream.of("secret", "locked-long-1").forEach(row -> stalled.put(Key.of(row, ""), VALUE));
            assertThat(Crashes.stallAtLocks(stalled, () -> {
                        assertThat(admin.admin().locks(10_000).toString()).contains("secret");
                        assertThat(store.admin().locks(10_000).toString())
                                .contains("locked-long-1", "(hidden)")
                                .doesNotContain("secret");
                        return true;
                    }))
                    .isPositive();

            Stream.of("secret2", "locked-long-2").forEach(row -> dead.put(Key.of(row, ""), VALUE));
            String handle = Crashes.dieAt(dead, Crashes.Stage.PRIMARY_COMMITTED);
            assertRefused("forbidden", () -> store.outcome(handle));
            assertThat(has(store, "locked-long-2")).isTrue();
        }
    }

    @Test
    void topAndThePagesNameNoOtherRow() throws Exception {
        Path tls = team("hot");
        try (Store store = builder(tls).connect();
                HttpClient browser = browser(tls)) {
            await().atMost(PATIENCE).untilAsserted(() -> {
                IntStream.range(0, 50)
                        .forEach(_ -> assertThat(has(admin, "hot-row") || has(admin, "secret-row"))
                                .isFalse());
                assertThat(admin.admin().top(100).toString()).contains("secret-row");
                assertThat(store.admin().top(100).toString()).contains("hot-row");
            });
            assertThat(store.admin().top(100).toString()).doesNotContain("secret");
            assertThat(store.admin().status().buckets()).isPositive();
            assertThat(status(browser, "/console.json")).isEqualTo(403);
            assertThat(status(browser, "/metrics")).isEqualTo(200);
        }
    }

    @Test
    void theMonitorsCertificateShowsMetricsAndReachesNoKey() throws Exception {
        try (Store store = builder(tls("monitor")).connect();
                HttpClient prometheus = browser(tls("monitor"))) {
            assertThat(status(prometheus, "/metrics")).isEqualTo(200);
            assertThat(status(prometheus, "/health")).isIn(200, 503);
            assertThatThrownBy(() -> has(store, "any-row")).hasMessageContaining("reaches no rows");
            assertThatThrownBy(() -> store.transact(tx -> {
                        tx.put(Key.of("any-row", ""), new byte[1]);
                        return null;
                    }))
                    .hasMessageContaining("reaches no rows");
        }
    }

    private static HttpClient browser(Path tls) throws Exception {
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(
                        tls.resolve(Tls.CERTIFICATE_FILE).toFile(),
                        tls.resolve(Tls.KEY_FILE).toFile())
                .trustManager(tls.resolve(Tls.AUTHORITY_FILE).toFile())
                .build();
        return HttpClient.newBuilder().sslContext(context.context()).build();
    }

    private static int status(HttpClient browser, String page) throws Exception {
        return browser.send(
                        HttpRequest.newBuilder(URI.create("https://" + cluster.addresses() + page))
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    @Test
    void anObserversWorkerGetsOnlyItsOwnRowsAndTakesNoTicketForOthers() {
        admin.observers().define("shared", "watched");
        admin.transact(tx -> {
            IntStream.range(0, 200)
                    .forEach(i -> tx.put(Key.of((i % 20 == 0 ? "mine" : "page:") + i, "watched"), VALUE));
            return true;
        });
        Set<Key> seen = ConcurrentHashMap.newKeySet();
        try (Store store = builder(team("mine")).connect()) {
            store.observers().define("shared", "watched");
            try (var _ = store.observers().run("shared", 4, (tx, key) -> seen.add(key))) {
                await().atMost(PATIENCE).until(() -> store.observers().backlog("shared") == 190);
            }
        }
        assertThat(seen).hasSize(10).allMatch(key -> key.toString().contains("mine"));
        assertThat(admin.admin().status().counters().get("observer_tickets")).isLessThan(100);
    }

    @Test
    void anAgentAddsNoRightAndRevokingEndsOneCertificatesConnections() {
        Path doomed = team("doomed");
        try (FreePorts ports = FreePorts.claim(1);
                LinkAgent agent = LinkAgent.start(new Address("127.0.0.1", ports.first()), Tls.load(tls("client")));
                Store direct = builder(doomed).connect();
                Store linked =
                        builder(doomed).link("127.0.0.1:" + ports.first()).connect();
                Store spared = builder(team("spared"))
                        .link("127.0.0.1:" + ports.first())
                        .connect()) {
            await().atMost(PATIENCE)
                    .until(() -> !has(linked, "doomed")
                            && agent.metrics().get("frames_total").longValue() > 10);
            assertRefused("forbidden", () -> has(linked, "secret"));
            put(direct, "doomed");

            admin.admin().revoke(Certificates.serialNumber(doomed));

            for (Store store : List.of(direct, linked)) {
                await().atMost(PATIENCE)
                        .untilAsserted(() -> assertRefused("has been revoked", () -> has(store, "doomed")));
            }
            put(spared, "spared");
            assertRefused("can't revoke itself", () -> admin.admin().revoke(Certificates.serialNumber(tls("admin"))));
            assertThatThrownBy(() -> Certificates.serialNumber(tls("node"))).hasMessageContaining("new authority");
        }
    }
}
