import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import io.lhstore.client.testing.Crashes;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.*;
import java.util.stream.*;
import java.util.zip.CRC32;
import org.jspecify.annotations.*;

/**
 * Loads a cluster until FOLDER/stop exists, and writes what it sent and got to FOLDER/NAME.rec, as judge.py describes.
 * It uses only calls that 0.6.0 has too. Arguments: ADDRESSES AGENT FOLDER NAME JOB=THREADS...
 */
@NullMarked
public class Worker {
    static final int[] SIZES = {0, 12, 12, 12, 40, 40, 40, 300, 300, 1500, 4090, 9000, 20_000};
    static final String END = "~";

    record Client(String path, Store store) {}

    final Path folder;
    final String name;
    final String[] args;
    final OutputStream out;
    final List<Client> clients = new CopyOnWriteArrayList<>();
    final Store patient;
    final AtomicLong numbers = new AtomicLong(), grown = new AtomicLong();
    final ExecutorService aside = Executors.newVirtualThreadPerTaskExecutor();
    final ThreadLocal<Client> own = ThreadLocal.withInitial(() -> connect(random(3), random(2) == 0, random(2) == 0 ? 3 : 20));
    volatile boolean stopped, flooding;

    Worker(String[] args) throws IOException {
        this.args = args;
        folder = Path.of(args[2]);
        name = args[3];
        out = new FileOutputStream(folder.resolve(name + ".rec").toFile());
        patient = connect(0, false, 60).store();
        for (int i = 0; i < 8; i++) connect(i % 4, i >= 4, i % 3 == 0 ? 1 : 15);
    }

    /** Kinds: 0 direct, 1 coordinated, 2 by its own choice, 3 direct with an image that never improves. */
    Client connect(int kind, boolean linked, int seconds) {
        Store.Builder builder = Store.builder().addresses(args[0]).name(name).timeout(Duration.ofSeconds(seconds));
        if (kind != 2) builder.coordinated(kind == 1);
        if (kind == 3) builder.hints(false).frozenImage(true);
        if (linked) builder.link(args[1]);
        Optional.ofNullable(System.getenv("LHSTORE_TLS")).map(Path::of).ifPresent(builder::tls);
        String path = release() + "," + List.of("direct", "coordinated", "default", "stale").get(kind) + (linked ? ",linked" : "");
        Client client = new Client(path, insist(builder::connect));
        clients.add(client);
        return client;
    }

    String release() { return "java-0.6.0"; }
    String anyTable() { return "default"; }
    Key key(String table, String row, String column) { return Key.of(row, column); }
    String tableOf(Key key) { return "default"; }
    Scan scanOf(String table) { return Scan.all(); }
    Stream<Entry> columns(Snapshot view, String table, String row, Columns range) { return view.list(row, range); }

    static int random(int bound) { return ThreadLocalRandom.current().nextInt(bound); }
    static long now() { return System.nanoTime(); }
    static void sleep(int millis) { LockSupport.parkNanos(millis * 1_000_000L); }
    void nap(int millis) { for (int left = millis; left > 0 && !stopped; left -= 1000) sleep(Math.min(left, 1000)); }
    static String text(byte[] bytes) { return new String(bytes, UTF_8); }
    static <T> List<T> some(int count, Supplier<T> things) { return Stream.generate(things).limit(count).distinct().toList(); }
    static Isolation anyIsolation() { return random(4) == 0 ? Isolation.SERIALIZABLE : Isolation.SNAPSHOT; }
    Client client() { return clients.get(random(9)); }
    String text(Key key) { return tableOf(key) + " " + text(key.row()) + " " + text(key.column()); }
    String pair(Key key, byte @Nullable [] value) { return "\t" + text(key) + "\t" + digest(value); }
    String pairs(Stream<Entry> entries) { return entries.map(e -> pair(e.key(), e.value())).collect(Collectors.joining()); }
    String commonRow() { return "r" + random(random(3) == 0 ? 12 : 300); }
    Key common() { return key(anyTable(), commonRow(), "c" + random(8)); }
    Key flooded() { return key(anyTable(), "f" + random(3000), "c"); }

    static String digest(byte @Nullable [] value) {
        if (value == null) return "-";
        CRC32 sum = new CRC32();
        sum.update(value);
        return value.length + ":" + sum.getValue();
    }

    /** Every other one compresses. */
    static byte[] value(int size) {
        byte[] noise = new byte[random(2) == 0 ? Math.min(size, 12) : size];
        ThreadLocalRandom.current().nextBytes(noise);
        return Arrays.copyOf(noise, size);
    }

    static byte @Nullable [] anyValue() { return random(6) == 0 ? null : value(SIZES[random(SIZES.length)]); }

    /** Unbuffered, so that a killed worker has written down every commit that it sent. */
    void log(Object... fields) {
        byte[] line = Stream.of(fields).map(String::valueOf).collect(Collectors.joining("\t", "", "\n")).getBytes(UTF_8);
        synchronized (out) {
            try {
                out.write(line);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    static <T> T insist(Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException e) {
                sleep(100);
            }
        }
    }

    /** A snapshot, or one attempt of a transaction. */
    class View {
        final String id = name + "-" + numbers.incrementAndGet();
        final Snapshot snapshot;
        final long asked;
        final StringBuilder writes = new StringBuilder();
        boolean dated;
        long sent;

        /** Asked is 0 for a snapshot whose timestamp the oracle has not issued for it. */
        View(Snapshot snapshot, long asked) {
            this.snapshot = snapshot;
            this.asked = asked;
        }

        Transaction tx() { return (Transaction) snapshot; }

        /** Called only after a read or a commit, since to ask sooner would change the client's path. */
        long start() {
            long start = snapshot.timestamp();
            if (!dated && asked != 0) log("T", start, asked, now());
            dated = true;
            return start;
        }

        String reader() { return start() + "\t" + (writes.isEmpty() ? "" : "+") + id; }

        List<Key> get(List<Key> keys) {
            Map<Key, byte[]> found = keys.size() > 1 ? snapshot.getAll(keys) : new HashMap<>();
            if (keys.size() == 1) snapshot.get(keys.get(0)).ifPresent(value -> found.put(keys.get(0), value));
            log("R", reader() + keys.stream().map(key -> pair(key, found.get(key))).collect(Collectors.joining()));
            return keys;
        }

        void list(String table, String row) {
            int from = random(4), to = from + 1 + random(8 - from), limit = 1 + random(8);
            Columns range = Columns.all().from("c" + from).to("c" + to).limit(limit);
            boolean back = random(3) == 0;
            String found = pairs(columns(snapshot, table, row, back ? range.backwards() : range)), at = table + " " + row + " c";
            range("listing", at + from, at + to, back ? "down" : "up", limit, "", found);
        }

        void range(String kind, String low, String high, String order, long limit, String columnPrefix, String found) {
            log("S", reader(), kind, low, high, order, limit, columnPrefix + found);
        }

        void write(Key key, byte @Nullable [] value) {
            if (value == null) tx().delete(key); else tx().put(key, value);
            writes.append(pair(key, value));
        }

        /** A witness is a key that nobody else writes. In the end it shows whether and when this has committed. */
        void send(String path, Isolation isolation, boolean witness) {
            if (witness || writes.isEmpty()) write(Key.of("w" + id, "w"), value(12));
            log("W", id, dated ? start() : 0, isolation, path + writes);
            sent = now();
        }

        void committed(long commit) {
            log("T", commit, sent, now());
            log("C", id, commit, start());
        }

        void settle(String handle, int delay) {
            aside.execute(() -> attempt("outcome", () -> {
                nap(delay);
                Outcome outcome = insist(() -> client().store().outcome(handle));
                log(outcome.committed() ? "C" : "A", id, outcome.commitTimestamp(), 0);
            }));
        }
    }

    void transact(Client client, Isolation isolation, Consumer<View> body) {
        var last = new Object() {
            @Nullable View sent;
            long asked = now();
        };
        Function<Transaction, View> attempt = tx -> {
            if (last.sent != null) log("A", last.sent.id);
            last.sent = null;
            View view = new View(tx, last.asked);
            body.accept(view);
            view.send(client.path(), isolation, name.startsWith("victim") || random(5) == 0);
            last.asked = view.sent;
            return last.sent = view;
        };
        try {
            if (random(4) > 0) {
                View done = client.store().transact(isolation, attempt);
                done.committed(done.tx().commitTimestamp());
            } else {
                try (Transaction tx = client.store().begin(isolation)) {
                    attempt.apply(tx).committed(tx.commit());
                }
            }
        } catch (CommitUnknownException e) {
            log("U", last.sent.id);
            last.sent.settle(e.handle(), random(2) * random(20_000));
            throw e;
        } catch (StoreException e) {
            if (last.sent != null) log("A", last.sent.id);
            throw e;
        }
    }

    void read(Client client, Consumer<View> body) {
        long asked = now();
        try (Snapshot snapshot = client.store().snapshot()) {
            body.accept(new View(snapshot, asked));
        }
    }

    void update(Client client, List<Key> keys, Supplier<byte @Nullable []> values) {
        transact(client, anyIsolation(), view -> {
            if (random(4) > 0) view.get(keys.subList(0, 1 + random(keys.size())));
            if (random(4) == 0) view.get(some(2, flooding ? this::flooded : this::common));
            keys.forEach(key -> view.write(key, values.get()));
            if (random(8) == 0) view.get(keys);
        });
    }

    /** It stops in its commit as if killed, or stalls there. */
    void die(Consumer<View> body) {
        Client client = client();
        long asked = now();
        try (Transaction tx = client.store().begin()) {
            View view = new View(tx, asked);
            body.accept(view);
            view.start();
            view.send(client.path() + ",dying", Isolation.SNAPSHOT, true);
            try {
                int way = random(4);
                if (way == 3) {
                    long commit = Crashes.stallAtLocks(tx, () -> { sleep(random(2500)); return random(2) == 0; });
                    if (commit == 0) log("A", view.id); else view.committed(commit);
                    return;
                }
                String handle = Crashes.dieAt(tx, Crashes.Stage.values()[way]);
                log(way == 2 ? "C" : "A", view.id, 0, 0);
                if (random(2) == 0) view.settle(handle, random(20_000));
            } catch (CommitUnknownException e) {
                log("U", view.id);
                view.settle(e.handle(), 0);
            } catch (StoreException e) {
                log("A", view.id);
            }
        }
    }

    /** Reads at that timestamp some time later, perhaps after the retention time. */
    void later(Consumer<View> body) {
        long asked = now(), then = client().store().timestamp();
        log("T", then, asked, now());
        aside.execute(() -> attempt("past", () -> {
            nap(random(20_000));
            try (Snapshot snapshot = client().store().snapshotAt(then)) {
                body.accept(new View(snapshot, 0));
            } catch (SnapshotTooOldException e) {
                log("Z", asked, now());
            }
        }));
    }

    void changes(View view, String kind, String table, long since, Stream<Change> changes) {
        String found = changes.map(c -> pair(c.key(), c.value().orElse(null)) + "\t" + c.timestamp()).collect(Collectors.joining());
        log("D", view.start(), kind, table, since + found);
    }

    void scan(View view, String table, String rowPrefix) {
        Scan scan = rowPrefix.isEmpty() ? scanOf(table) : scanOf(table).rowPrefix(rowPrefix);
        int parts = 1 + random(3);
        String found = IntStream.rangeClosed(1, parts).mapToObj(i -> pairs(view.snapshot.scan(scan.part(i, parts)))).collect(Collectors.joining());
        view.range("scan", table + " " + rowPrefix, table + " " + rowPrefix + END, "any", 0, "", found);
    }

    void observe(Transaction tx, Key key) {
        View view = new View(tx, 0);
        view.get(List.of(key));
        log("O", view.id, text(key));
        view.send(release() + ",observer", Isolation.SNAPSHOT, true);
    }

    List<String> allTables() { return List.of("default"); }

    /** Does one step, and returns the mean pause before the next, in milliseconds. */
    int step(String job) {
        switch (job) {
            case "update" -> update(client(), some(1 + random(4), this::common), Worker::anyValue);
            case "row" -> {
                String table = anyTable(), row = commonRow();
                transact(client(), Isolation.values()[random(2)], view -> {
                    view.list(table, random(2) == 0 ? row : commonRow());
                    some(2, () -> key(table, row, "c" + random(8))).forEach(key -> view.write(key, anyValue()));
                });
            }
            case "hot" -> update(client(), List.of(Key.of("hot", "c" + random(2))), () -> value(12));
            case "read" -> {
                read(client(), view -> view.get(some(1 + random(8), this::common)));
                read(client(), view -> view.get(List.of(Key.of("hot", "c" + random(2)))));
                read(client(), view -> view.list(anyTable(), commonRow()));
                if (random(4) == 0) later(view -> view.get(some(6, this::common)));
                return 20;
            }
            case "sleeper" -> {
                // Its store still believes in the leaders and the buckets of some seconds ago.
                List<Key> keys = some(16, this::common);
                if (random(2) == 0) read(own.get(), view -> view.get(keys)); else update(own.get(), keys.subList(0, 2), Worker::anyValue);
                return 2500;
            }
            case "flood", "crowd" -> {
                update(job.equals("crowd") ? own.get() : client(), some(1 + random(3), this::flooded), () -> value(40));
                return 0;
            }
            case "grow" -> {
                update(client(), some(3, () -> key(anyTable(), "t%06d".formatted(grown.incrementAndGet()) + name, "c")), () -> value(3000));
                return 100;
            }
            case "large" -> {
                List<Key> keys = some(2, () -> key(anyTable(), "large" + random(2), "c"));
                update(client(), keys, () -> value(100_000 + random(600_000)));
                return 3000;
            }
            case "wide" -> {
                long began = now();
                transact(clients.get(2 + random(2) * 3), Isolation.SNAPSHOT, view -> IntStream.range(0, 150).forEach(i -> view.write(Key.of("x" + i, "c"), value(12))));
                new File(folder + "/wide/" + began).mkdirs();
                return 500;
            }
            case "die" -> {
                die(view -> some(4, this::common).forEach(key -> view.write(key, anyValue())));
                return 700;
            }
            case "note" -> {
                update(client(), some(2, () -> Key.of("n" + random(random(4) == 0 ? 10 : 100_000), "o")), () -> value(12));
                return 150;
            }
            case "observe" -> {
                try (var _ = patient.observers().run("receipts", 4, this::observe)) {
                    while (!stopped) sleep(200);
                }
            }
            case "changes" -> {
                String table = anyTable();
                long since = client().store().timestamp();
                nap(random(random(6) == 0 ? 14_000 : 1000));
                read(client(), view -> changes(view, "changes", table, since, view.snapshot.changes(since, scanOf(table))));
                return 1000;
            }
            case "scan" -> {
                read(client(), view -> scan(view, anyTable(), random(20) == 0 ? "" : "r" + random(10)));
                return 2000;
            }
            case "define" -> patient.observers().define("receipts", "o");
            case "close" -> {
                try (var _ = patient.observers().run("receipts", 16, this::observe)) {
                    patient.observers().awaitIdle(Duration.ofSeconds(60));
                }
                read(clients.get(0), view -> allTables().forEach(table -> {
                    scan(view, table, "");
                    changes(view, "final", table, 0, view.snapshot.changes(Cursor.EMPTY, scanOf(table)));
                }));
            }
            default -> throw new IllegalArgumentException(job);
        }
        return 60;
    }

    void attempt(String job, Runnable step) {
        long began = now();
        try {
            step.run();
            log("J", job, "ok", now() - began);
        } catch (ConflictException | UnavailableException | SnapshotTooOldException | CommitUnknownException e) {
            log("J", job, e.getClass().getSimpleName(), now() - began);
            if (random(20) == 0 || job.equals("close") || job.equals("outcome")) System.err.println(job + ": " + e);
        } catch (RuntimeException e) {
            e.printStackTrace();
            log("X", job, e.toString().replaceAll("\\s", " "));
        }
    }

    void repeat(String job) {
        do {
            int[] pause = {100};
            if (flooding || !job.matches("flood|crowd|triple")) attempt(job, () -> pause[0] = step(job)); else pause[0] = 500;
            nap(random(2 * pause[0] + 1));
        } while (!stopped);
    }

    void poll() {
        stopped = args[4].startsWith("define") || Files.exists(folder.resolve("stop"));
        flooding = Files.exists(folder.resolve("flood"));
    }

    void run() throws InterruptedException {
        poll();
        List<Thread> threads = new ArrayList<>();
        for (String job : Arrays.asList(args).subList(4, args.length)) {
            String[] parts = job.split("=");
            for (int i = 0; i < Integer.parseInt(parts[1]); i++) threads.add(Thread.startVirtualThread(() -> repeat(parts[0])));
        }
        for (; !stopped; poll()) sleep(200);
        for (Thread thread : threads) thread.join();
        aside.close();
        for (Client client : clients) {
            Statistics seen = client.store().statistics();
            log("F", seen.maxForwards(), seen.forwardsOne(), seen.forwardsTwo(), seen.refusedThird());
        }
        clients.parallelStream().forEach(client -> client.store().close());
        System.exit(0);
    }

    public static void main(String[] args) throws Exception {
        new Worker(args).run();
    }
}
