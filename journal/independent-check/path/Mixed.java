import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import io.lhstore.client.recipes.*;
import io.lhstore.client.testing.Crashes;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import org.jspecify.annotations.*;

/** Uses the whole transaction path at once, and prints what it sent and got, for judge.py. Arguments: CLUSTER STOP_FILE NAME. */
@NullMarked
public class Mixed {
    static final AtomicLong VALUES = new AtomicLong();
    /** The importer is at work on the row of this number, and the deleter at that column. */
    static final AtomicInteger FRONT = new AtomicInteger(), HEAD = new AtomicInteger();
    static final int PAGE = 12, RING = 3000;
    static final List<Store> STORES = new ArrayList<>();
    static String name = "";
    static Index index;
    static DueQueue queue;
    static long since;

    static int random(int bound) { return ThreadLocalRandom.current().nextInt(bound); }
    static void sleep(int millis) { LockSupport.parkNanos(millis * 1_000_000L); }
    static Store store() { return STORES.get(random(STORES.size())); }
    static String text(byte[] bytes) { return "=" + new String(bytes, UTF_8); }
    static String column(int number) { return "c%04d".formatted(number); }
    static String value() { return name + VALUES.incrementAndGet(); }
    static String front() { return "in-" + name + (FRONT.get() + random(2)); }
    static String words(Key key) { return new String(key.row(), UTF_8) + " " + new String(key.column(), UTF_8); }
    static void log(Object... words) { System.out.println(String.join(" ", Arrays.stream(words).map(String::valueOf).toList())); }

    static String get(Snapshot view, String row, String column) {
        String value = (row.equals("index") ? index.get(view, column) : view.get(Key.of(row, column))).map(Mixed::text).orElse("-");
        log("get", view.timestamp(), row, column, value);
        return value;
    }

    static Map<String, String> list(Snapshot view, String row, int from, int to, int limit) {
        boolean backwards = random(3) == 0;
        Columns range = Columns.startingWith(random(2) == 0 ? "" : "c").from(column(from)).to(column(to)).limit(limit);
        range = backwards ? range.backwards() : range;
        List<Entry> entries = (row.equals("index") ? index.list(view, range) : view.list(row, range)).toList();
        Map<String, String> found = new LinkedHashMap<>();
        StringBuilder all = new StringBuilder();
        for (Entry entry : entries) {
            found.put(new String(entry.key().column(), UTF_8), text(entry.value()));
            all.append(' ').append(new String(entry.key().column(), UTF_8)).append(' ').append(text(entry.value()));
        }
        log("list", view.timestamp(), row, column(from), column(to), backwards, limit, all);
        return found;
    }

    static void write(Transaction tx, String row, String column, @Nullable String value) {
        log("write", tx.timestamp(), row, column, value == null ? "-" : "=" + value);
        if (row.equals("index")) {
            if (value == null) index.delete(tx, column); else index.put(tx, column, value.getBytes(UTF_8));
        } else if (value == null) tx.delete(Key.of(row, column)); else tx.put(Key.of(row, column), value.getBytes(UTF_8));
    }

    static <T> T insist(Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException | CommitUnknownException | ConflictException e) {
                log("failure", e.getClass().getSimpleName());
            }
        }
    }

    /** By transact, by begin and commit, or by a worker that dies in its commit. Attempts with no "commit" line have failed. */
    static void transact(Isolation isolation, Consumer<Transaction> function) {
        Transaction[] last = new Transaction[1];
        long began = System.nanoTime(), commit;
        Function<Transaction, Boolean> attempt = tx -> {
            last[0] = tx;
            function.accept(tx);
            write(tx, "trace" + value(), "t", "t");
            return true;
        };
        try {
            int way = random(40);
            if (way > 10) {
                store().transact(isolation, attempt);
                commit = last[0].commitTimestamp();
            } else {
                try (Transaction tx = store().begin(isolation)) {
                    attempt.apply(tx);
                    if (way > 0) {
                        commit = tx.commit();
                    } else {
                        String handle = Crashes.dieAt(tx, Crashes.Stage.values()[random(3)]);
                        sleep(random(600));
                        commit = insist(() -> store().outcome(handle)).commitTimestamp();
                    }
                }
            }
        } catch (CommitUnknownException e) {
            log("failure", "unknown");
            commit = insist(() -> store().outcome(e.handle())).commitTimestamp();
        }
        if (commit != 0) log("commit", last[0].timestamp(), commit, isolation, began, System.nanoTime());
    }

    static void elect() {
        String row = random(2) == 0 ? "index" : "copies" + random(3);
        transact(Isolation.SERIALIZABLE, tx -> {
            int from = random(60);
            Map<String, String> found = list(tx, row, from, from + 12, 1 + random(5));
            if (found.size() < 2) write(tx, row, column(from + random(12)), value());
            else write(tx, row, found.keySet().iterator().next(), null);
        });
    }

    static void skew() {
        transact(Isolation.SERIALIZABLE, tx -> {
            get(tx, "hot" + random(3), "v");
            write(tx, "hot" + random(3), "v", random(4) == 0 ? null : value());
        });
    }

    /** It never writes over an imported value that it has seen, so each must be there in the end. */
    static void raceTheImporter() {
        transact(Isolation.values()[random(2)], tx -> {
            String row = front(), column = column(random(PAGE));
            if (random(2) == 0) list(tx, row, 0, PAGE, 1 + random(PAGE));
            else if (!get(tx, row, column).equals("=") && random(2) == 0) write(tx, row, column, value());
            sleep(random(30));
        });
    }

    /** Imported values are empty, which a read must tell from a deletion. */
    static void importRow() {
        String row = "in-" + name + FRONT.get();
        Map<Key, byte[]> run = new HashMap<>();
        for (int i = 0; i < PAGE; i++) run.put(Key.of(row, column(i)), new byte[0]);
        for (int i = 0; i < 10; i++) {
            byte[] ballast = new byte[1000];
            ThreadLocalRandom.current().nextBytes(ballast);
            run.put(Key.of("ballast" + value()), ballast);
        }
        long before = insist(() -> store().timestamp());
        insist(() -> store().transact(tx -> {
            run.forEach(tx::put);
            return true;
        }));
        log("import", row, PAGE, before, insist(() -> store().timestamp()), run.size());
        FRONT.incrementAndGet();
    }

    /** Leaves long stretches of deletions, with a few keys that come back in them. */
    static void churn() {
        int head = HEAD.getAndAdd(60);
        transact(Isolation.SNAPSHOT, tx -> {
            for (int i = 0; i < 120; i++) write(tx, "ring" + name, column((head + i) % RING), i < 60 ? null : value());
            if (random(12) == 0) write(tx, "ring" + name, column(random(RING)), value());
        });
        sleep(150);
    }

    static void listRing() {
        Consumer<Snapshot> look = view -> list(view, "ring" + name, random(2) * random(RING), RING, 1 + random(80));
        if (random(4) == 0) transact(Isolation.SERIALIZABLE, look::accept); else read(look);
    }

    static void read(Consumer<Snapshot> look) {
        long began = System.nanoTime();
        boolean old = random(3) == 0;
        try (Snapshot view = old ? store().snapshotAt(store().timestamp() - ((long) random(1 << random(14)) << 20) - 1) : store().snapshot()) {
            log(old ? "old" : "snapshot", view.timestamp(), began);
            look.accept(view);
        }
    }

    static void follow() {
        try (Snapshot view = store().snapshot()) {
            List<Change> changes = view.changes(since, Scan.all().rowPrefix("in-")).toList();
            changes.forEach(c -> log("change", view.timestamp(), words(c.key()), c.value().map(Mixed::text).orElse("-"), c.timestamp()));
            log("changes", since, view.timestamp());
            since = view.timestamp();
        }
        sleep(200);
    }

    static void add() {
        String item = value();
        transact(Isolation.SNAPSHOT, tx -> {
            long due = System.currentTimeMillis() + random(2000) - 1000;
            for (int i = 0; i < 8; i++) {
                queue.add(tx, (item + "." + i).getBytes(UTF_8), Instant.ofEpochMilli(due));
                log("add", tx.timestamp(), "=" + item + "." + i, due);
            }
        });
    }

    static void work() {
        int lease = 100 + random(1500);
        List<DueQueue.Claim> claims = queue.claim(1 + random(30), Duration.ofMillis(lease));
        claims.forEach(c -> log("claim", text(c.item()), c.claims(), c.leaseEnd().toEpochMilli() - lease, c.leaseEnd().toEpochMilli()));
        sleep(claims.isEmpty() || random(8) == 0 ? 600 : 0);
        transact(Isolation.values()[random(2)], tx -> {
            for (DueQueue.Claim claim : claims) {
                boolean again = random(10) == 0;
                if (again) queue.putBack(tx, claim, claim.due()); else queue.finish(tx, claim);
                log(again ? "back" : "finish", tx.timestamp(), text(claim.item()), claim.claims());
            }
        });
    }

    static void tolerate(Runnable job) {
        try {
            job.run();
        } catch (ConflictException | UnavailableException | SnapshotTooOldException | CommitUnknownException | LeaseLostException e) {
            log("failure", e.getClass().getSimpleName());
        } catch (RuntimeException e) {
            log("surprise", e);
            e.printStackTrace();
        }
    }

    public static void main(String[] args) throws Exception {
        name = args[2];
        for (int i = 0; i < 4; i++) {
            Store.Builder builder = Store.builder().addresses(args[0]).coordinated(i % 2 == 0).frozenImage(i == 1);
            Optional.ofNullable(System.getenv("LHSTORE_TLS")).map(Path::of).ifPresent(builder::tls);
            STORES.add(builder.timeout(Duration.ofSeconds(i < 2 ? 60 : 3)).connect());
        }
        Store patient = STORES.get(0);
        index = new Index(patient, "index", 3);
        queue = new DueQueue(patient, "queue", 2);
        if (name.equals("define")) {
            patient.observers().define("receipts", column(PAGE - 1));
            System.exit(0);
        }
        since = patient.timestamp();
        Runnable hot = () -> read(view -> get(view, "hot" + random(3), "v"));
        Runnable peek = () -> read(view -> get(view, front(), column(0)));
        List<Runnable> jobs = List.of(Mixed::elect, Mixed::elect, Mixed::skew, Mixed::skew, Mixed::raceTheImporter, Mixed::raceTheImporter,
                Mixed::importRow, Mixed::churn, Mixed::listRing, Mixed::follow, Mixed::add, Mixed::work, Mixed::work, hot, hot, hot, hot, peek, peek);
        try (var _ = patient.observers().run("receipts", 4, Duration.ofSeconds(30), Isolation.SERIALIZABLE,
                (tx, key) -> tx.put(Key.of(key.row(), "receipt".getBytes(UTF_8)), tx.get(key).orElse(new byte[] {'-'})))) {
            List<Thread> threads = jobs.stream().map(job -> Thread.ofPlatform().start(() -> {
                while (!Files.exists(Path.of(args[1]))) {
                    tolerate(job);
                    sleep(random(60));
                }
            })).toList();
            for (Thread thread : threads) thread.join();
            if (name.equals("last")) {
                while (!patient.transact(queue::isEmpty)) tolerate(Mixed::work);
                patient.observers().awaitIdle(Duration.ofSeconds(100));
                try (Snapshot view = patient.snapshot()) {
                    view.scan().filter(e -> !words(e.key()).matches("ballast.*|.*#.*")).forEach(e -> log("final", words(e.key()), text(e.value())));
                    list(view, "index", 0, RING, RING);
                }
            }
        }
        STORES.forEach(Store::close);
    }
}
