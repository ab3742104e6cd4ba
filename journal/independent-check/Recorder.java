import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import io.lhstore.client.testing.Crashes;
import java.io.*;
import java.nio.file.*;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * Loads a cluster through the public client until FOLDER/stop exists, and writes what it sent and got to FOLDER/NAME.rec.
 * It judges nothing: check.py does, and describes the lines. All recorders of a run must be on one machine.
 *
 * <p>Usage: java -cp lhstore-client-all.jar Recorder.java ADDRESSES FOLDER NAME JOB=THREADS...
 */
public class Recorder {
    /** Sizes around which the store changes its ways: value files, pages, reads from the page cache, early answers. */
    static final int[] SIZES = {0, 30, 30, 30, 30, 200, 200, 200, 1000, 1000, 1500, 1500, 4070, 16_360, 16_360, 65_536};

    /** A version of the same length overwrites its key's entry in a node's cache. */
    static final int[] FIXED_SIZES = {24, 100, 400, 900, 1500, 4000};

    static final String OBSERVER = "receipts";
    static final long FIRST_HOLD = System.nanoTime() + 60_000_000_000L;
    static final int CHURN_KEYS = 80_000;
    static final int SLOWER = Integer.parseInt(System.getenv().getOrDefault("SLOWER", "1"));
    static final ScheduledExecutorService later = Executors.newScheduledThreadPool(8);
    static final AtomicInteger unsettled = new AtomicInteger();
    static final AtomicInteger grown = new AtomicInteger();
    static OutputStream out;
    static String name;
    static Store[] stores;
    static ThreadLocal<Store> sleepers;
    static ThreadLocal<Store> crowd;
    static volatile boolean stopped;

    public static void main(String[] args) throws Exception {
        name = args[2];
        out = new FileOutputStream(Path.of(args[1], name + ".rec").toFile());
        Supplier<Store.Builder> builder = () -> {
            Store.Builder plain = Store.builder().addresses(args[0]).timeout(Duration.ofSeconds(Long.getLong("timeout", 30)));
            return Optional.ofNullable(System.getenv("LHSTORE_TLS")).map(Path::of).map(plain::tls).orElse(plain);
        };
        stores = IntStream.range(0, 12).mapToObj(i -> switch (i) {
            case 1 -> builder.get().timeout(Duration.ofSeconds(1));
            case 4 -> builder.get().timeout(Duration.ofSeconds(1)).coordinated(true);
            case 6 -> builder.get().timeout(Duration.ofSeconds(3)).coordinated(true);
            case 7, 8 -> builder.get().coordinated(true);
            case 2, 5 -> builder.get().hints(false).frozenImage(true).timeout(Duration.ofSeconds(5));
            default -> builder.get();
        }).map(Store.Builder::connect).toArray(Store[]::new);
        sleepers = ThreadLocal.withInitial(() -> builder.get().coordinated(random(2) == 0).connect());
        crowd = ThreadLocal.withInitial(() -> builder.get().timeout(Duration.ofSeconds(random(2) == 0 ? 3 : 30)).connect());
        if (Boolean.getBoolean("define")) {
            stores[0].observers().define(OBSERVER, "o");
            System.exit(0);
        }
        List<Thread> threads = new ArrayList<>();
        for (String job : Arrays.asList(args).subList(3, args.length)) {
            String[] parts = job.split("=");
            for (int i = 0; i < Integer.parseInt(parts[1]); i++) {
                threads.add(new Thread(() -> repeat(parts[0])));
            }
        }
        threads.forEach(Thread::start);
        while (!Files.exists(Path.of(args[1], "stop"))) {
            sleep(200);
        }
        stopped = true;
        for (Thread thread : threads) {
            thread.join();
        }
        for (int i = 0; i < 300 && unsettled.get() > 0; i++) {
            sleep(100);
        }
        for (Store store : stores) {
            Statistics seen = store.statistics();
            log("F", seen.maxForwards(), seen.forwardsOne(), seen.forwardsTwo(), seen.refusedThird());
        }
        System.exit(0);
    }

    static void repeat(String job) {
        do {
            long began = System.nanoTime();
            String result = "ok";
            int pause = 50;
            try {
                pause = run(job);
            } catch (StoreException e) {
                result = e.getClass().getSimpleName();
            } catch (RuntimeException e) {
                e.printStackTrace();
                result = "UNDOCUMENTED";
            }
            log("J", job, result, began, System.nanoTime());
            for (int left = random(2 * pause * SLOWER + 1); left > 0 && !stopped; left -= 200) {
                sleep(Math.min(left, 200));
            }
        } while (!stopped);
    }

    /** Returns the mean pause before the next, in milliseconds. */
    static int run(String job) {
        Store store = stores[random(stores.length)];
        switch (job) {
            case "mix" -> {
                List<Key> keys = some(1 + random(5), Recorder::common);
                long asked = System.nanoTime();
                long commit = transact(store, tx -> {
                    get(tx, some(random(4), Recorder::common));
                    return random(3) == 0 ? keys : get(tx, keys);
                }, Recorder::smallOrNone);
                if (random(2) == 0) {
                    read(stores[random(stores.length)], view -> get(view, keys));
                }
                if (random(4) == 0) {
                    int delay = random(2) == 0 ? 0 : random(16_000);
                    later.schedule(() -> readAt(commit + random(2), asked, keys), delay, TimeUnit.MILLISECONDS);
                }
                return 40;
            }
            case "handed" -> {
                // A commit is handed to a node only if it writes a key of its first read.
                List<Key> keys = some(1 + random(4), () -> Key.of("r" + random(300), "c" + random(12)));
                transact(stores[new int[] {4, 4, 6, 7}[random(4)]], tx -> get(tx, keys), Recorder::uniqueOrNone);
                read(stores[1], view -> get(view, keys));
                return 10;
            }
            case "crowd" -> {
                // With over 128 clients on a node, a store with default settings hands its commits over.
                List<Key> keys = some(1 + random(4), () -> Key.of("r" + random(300), "c" + random(12)));
                transact(crowd.get(), tx -> get(tx, keys), Recorder::uniqueOrNone);
                return 1000;
            }
            case "begun" -> {
                begun(stores[new int[] {4, 4, 6, 7}[random(4)]]);
                return 30;
            }
            case "changes" -> {
                readChanges(random(3) == 0 ? random(55_000) : random(1500));
                return 10;
            }
            case "aged" -> {
                long asked = System.nanoTime();
                long then = issued(store.timestamp(), asked);
                // Open snapshots hold the safe point back, so only the rare older ones can fall behind it.
                int age = random(random(20) == 0 ? 90_000 : 20_000);
                later.schedule(() -> readAt(then, asked, some(8, Recorder::common)), age, TimeUnit.MILLISECONDS);
                return 50;
            }
            case "read" -> {
                read(store, view -> get(view, some(8, () -> random(4) > 0 ? common() : random(2) == 0 ? churned() : old())));
                return 15;
            }
            case "sleeper" -> {
                // It has heard of no election since its last read, so it asks the leaders of a few seconds ago.
                List<Key> keys = some(1 + random(24), () -> Key.of("r" + random(40), "c" + random(12)));
                switch (random(3)) {
                    case 0 -> read(sleepers.get(), view -> get(view, keys));
                    case 1 -> glance(sleepers.get(), keys);
                    default -> transact(sleepers.get(), tx -> get(tx, keys).subList(0, 1), Recorder::smallOrNone);
                }
                return 2500;
            }
            case "glance" -> {
                glance(store, some(6, () -> Key.of("r" + random(8), "c" + random(3))));
                return 10;
            }
            case "race" -> {
                // These keys are read all the time, so reads come between a commit's early timestamp and its locks.
                transact(store, tx -> some(2, () -> Key.of("r" + random(8), "c" + random(3))), () -> value(30));
                return 20;
            }
            case "note" -> {
                // A later change of the same key would hide a lost notification, so most keys change once or twice.
                List<Key> keys = some(1 + random(3), Recorder::observed);
                if (random(12) == 0) {
                    die(store, tx -> get(tx, keys), () -> value(30), 5);
                    return 60;
                }
                transact(store, tx -> get(tx, keys), () -> value(30));
                if (random(3) == 0 && sleep(random(30))) {
                    transact(store, tx -> get(tx, keys), Recorder::uniqueOrNone);
                }
                return 60;
            }
            case "observe", "drain" -> {
                try (var worker = stores[3].observers().run(OBSERVER, 16, Recorder::observe)) {
                    if (job.equals("drain")) {
                        stores[0].observers().awaitIdle(Duration.ofSeconds(100));
                        read(stores[0], view -> log("S", view.timestamp(), text(view.scan())));
                        log("I");
                    }
                    for (int left = random(200); left > 0 && !stopped; left--) {
                        sleep(200);
                    }
                }
                return 500;
            }
            case "parts" -> {
                scanHeldInParts();
                return 45_000;
            }
            case "filter" -> {
                String prefix = "r" + random(10);
                read(store, view -> log("X", view.timestamp(), prefix, text(view.scan(Scan.all().rowPrefix(prefix).columnPrefix("c")))));
                return 8000;
            }
            case "restored" -> {
                // This is another cluster, which must hold what the first one did at the backup's timestamp.
                long backup = Long.getLong("backup");
                Optional.ofNullable(System.getProperty("handle")).ifPresent(Recorder::mustRefuse);
                try (Snapshot view = stores[0].snapshot()) {
                    log("S", backup, text(view.scan()));
                    log("N", backup, view.timestamp(), stores[0].observers().pending(view)
                            .map(pending -> text(pending.key(), null)).collect(Collectors.joining(" ")));
                }
                return 0;
            }
            case "list" -> {
                String row = new String(common().row(), UTF_8);
                String prefix = random(2) == 0 ? "c" : "c1";
                read(store, view -> log("L", view.timestamp(), row + "/" + prefix, text(view.list(row, prefix))));
                return 30;
            }
            case "scan" -> {
                read(stores[0], view -> log("S", view.timestamp(), text(view.scan())));
                return 40_000;
            }
            case "hold" -> {
                read(stores[0], view -> {
                    for (int i = 0; i < 60 && !stopped; i++) {
                        try {
                            get(view, some(8, () -> random(2) == 0 ? common() : churned()));
                        } catch (UnavailableException e) {
                            continue;
                        }
                        sleep(500);
                    }
                });
                return 45_000;
            }
            case "hot" -> {
                transact(stores[0], tx -> get(tx, List.of(Key.of("hot" + random(2), "n"), churned())), () -> value(30));
                return 0;
            }
            case "grow" -> {
                List<Key> keys = some(4, () -> Key.of(name + "-" + grown.incrementAndGet(), "v"));
                transact(store, tx -> get(tx, keys), () -> value(500 + random(2500)));
                return 100;
            }
            case "churn" -> {
                transact(stores[0], tx -> some(40, Recorder::churned), () -> random(30) == 0 ? null : value(1100 + random(600)));
                return 40;
            }
            case "same" -> {
                int size = random(FIXED_SIZES.length);
                transact(stores[0], tx -> some(8, () -> fixed(size)), () -> value(FIXED_SIZES[size]));
                return 10;
            }
            case "peek" -> {
                read(stores[0], view -> get(view, some(32, () -> fixed(random(FIXED_SIZES.length)))));
                return 10;
            }
            case "bulk" -> {
                // The values are too small for the value files and don't compress, so they fill RocksDB's tables.
                int first = 250 * random(800);
                List<Key> keys = IntStream.range(first, first + 250).mapToObj(i -> Key.of("b" + i, "v")).toList();
                transact(stores[0], tx -> keys, () -> random(30) == 0 ? null : value(700 + random(200)));
                read(stores[0], view -> get(view, some(100, () -> Key.of("b" + random(200_000), "v"))));
                return 30;
            }
            case "wide" -> {
                transact(stores[0], tx -> some(200, () -> Key.of("w" + random(2000), "v")), () -> value(20));
                return 300;
            }
            case "big", "huge" -> {
                boolean huge = job.equals("huge");
                List<Key> keys = some(huge && random(6) == 0 ? 7 : 1, () -> Key.of("big" + random(huge ? 40 : 8), "v"));
                transact(stores[0], tx -> keys, () -> value(huge || random(4) == 0 ? 8 << 20 : random(1 << 17 + random(7))));
                read(stores[0], view -> get(view, keys));
                return huge ? 4000 : 2500;
            }
            case "die" -> {
                die(store, tx -> get(tx, some(4, () -> Key.of("r" + random(300), "c" + random(12)))), Recorder::smallOrNone, 5);
                return 400;
            }
            case "long" -> {
                List<Key> keys = longKeys();
                transact(store, tx -> keys, Recorder::uniqueOrNone);
                return 1000;
            }
            case "longdie" -> {
                die(store, tx -> longKeys(), Recorder::uniqueOrNone, 2);
                return 1000;
            }
            case "longread" -> {
                List<Key> keys = longKeys();
                read(stores[0], view -> get(view, some(40, () -> keys.get(random(keys.size())))));
                return 200;
            }
            default -> throw new IllegalArgumentException(job);
        }
    }

    /** The body reads, and returns the keys to write. */
    static long transact(Store store, Function<Transaction, List<Key>> body, Supplier<byte[]> values) {
        var last = new Object() {
            long asked = System.nanoTime();
            long startAsked;
            long start;
        };
        try {
            Transaction done = store.transact(tx -> {
                if (last.start != 0) {
                    log("A", last.start);
                    last.start = 0;
                }
                last.startAsked = last.asked;
                try {
                    // To ask for the timestamp first would keep the first read from going at a preview.
                    write(tx, body.apply(tx), values);
                    issued(tx.timestamp(), last.asked);
                } catch (SnapshotTooOldException e) {
                    log("Z", "open", last.asked, System.nanoTime());
                    throw e;
                }
                last.start = tx.timestamp();
                last.asked = System.nanoTime();
                return tx;
            });
            issued(done.commitTimestamp(), last.asked);
            log("C", last.start, done.commitTimestamp());
            return done.commitTimestamp();
        } catch (CommitUnknownException e) {
            log("U", last.start);
            settle(e.handle(), last.start, last.startAsked, 0);
            throw e;
        } catch (StoreException e) {
            if (last.start != 0) {
                log("A", last.start);
            }
            throw e;
        }
    }

    /** As the job `handed`, but from `begin()`. Some ask for their timestamp first, or write keys that they have not read. */
    static void begun(Store store) {
        long asked = System.nanoTime();
        try (Transaction tx = store.begin()) {
            List<Key> keys = some(1 + random(4), Recorder::common);
            if (random(4) == 0) {
                tx.timestamp();
            }
            get(tx, keys.subList(0, 1 + random(keys.size())));
            write(tx, keys, Recorder::uniqueOrNone);
            long start = issued(tx.timestamp(), asked);
            long sent = System.nanoTime();
            try {
                tx.commit();
                log("C", start, issued(tx.commitTimestamp(), sent));
            } catch (CommitUnknownException e) {
                log("U", start);
                settle(e.handle(), start, asked, 0);
            } catch (StoreException e) {
                log("A", start);
            }
        }
    }

    static void glance(Store store, List<Key> keys) {
        long asked = System.nanoTime();
        issued(store.transact(tx -> {
            get(tx, keys);
            return tx.timestamp();
        }), asked);
    }

    /** Each run leaves a receipt in a column of its own, so only the store can keep two runs from both committing. */
    static void observe(Transaction tx, Key key) {
        String row = new String(key.row(), UTF_8);
        get(tx, List.of(key));
        log("L", tx.timestamp(), row + "/z", text(tx.list(row, "z")));
        log("R", tx.timestamp(), text(key, null));
        if (random(200) == 0) {
            throw new IllegalStateException("a run that fails");
        }
        sleep(random(300) == 0 ? random(4000) : random(10));
        write(tx, List.of(Key.of(row, "z" + tx.timestamp())), () -> value(16));
    }

    /** Only the hold keeps the snapshot, for longer than the retention time. Each part is cut short once, and resumed. */
    static void scanHeldInParts() {
        String hold = name + "-" + random(1 << 30);
        long at = stores[0].admin().holds().create(hold, Duration.ofMinutes(4)).timestamp();
        long deadline = System.nanoTime() + 200_000_000_000L;
        for (int left = 75 + random(75); left > 0 && !stopped; left--) {
            sleep(200);
        }
        StringJoiner found = new StringJoiner(" ");
        int parts = 1 + random(9);
        for (int part = 1; part <= parts; part++) {
            Scan rest = Scan.all().part(part, parts);
            for (long limit = 1 + random(2000); limit > 0; ) {
                try (Snapshot view = stores[random(stores.length)].snapshotAt(at)) {
                    for (Iterator<Entry> entries = view.scan(rest).limit(limit).iterator(); entries.hasNext(); ) {
                        Entry entry = entries.next();
                        found.add(text(entry.key(), entry.value()));
                        rest = Scan.all().part(part, parts).after(entry.key());
                    }
                    limit = limit == Long.MAX_VALUE ? 0 : Long.MAX_VALUE;
                } catch (UnavailableException e) {
                    if (System.nanoTime() > deadline) {
                        throw e;
                    }
                } catch (SnapshotTooOldException e) {
                    log("B", hold, at);
                    throw e;
                }
            }
        }
        log("S", at, found);
        stores[0].admin().holds().release(hold);
    }

    /** After a minute, half of the earlier snapshots have a hold that keeps only deletions. The others may be too old, but never short. */
    static void readChanges(int afterMillis) {
        long asked = System.nanoTime();
        long since = issued(stores[0].timestamp(), asked);
        String hold = random(2) == 0 && asked > FIRST_HOLD ? name + "-" + since : null;
        if (hold != null) {
            stores[0].admin().holds().keepDeletions(hold, since, Duration.ofMinutes(3));
        }
        for (int left = afterMillis; left > 0 && !stopped; left -= 100) {
            sleep(100);
        }
        long opened = System.nanoTime();
        try (Snapshot view = stores[random(stores.length)].snapshot()) {
            int parts = 1 + random(3);
            List<Change> changes = new ArrayList<>();
            for (int part = 1; part <= parts; part++) {
                view.changes(since, Scan.all().part(part, parts)).forEach(changes::add);
            }
            log("G", view.timestamp(), changes.stream().map(c -> text(c.key(), c.value().orElse(null))).collect(Collectors.joining(" ")));
            log("D", since, view.timestamp(), changes.stream().map(c -> text(c.key(), null).split(" ")[0]).collect(Collectors.joining(" ")));
        } catch (SnapshotTooOldException e) {
            log("Z", "past", hold == null ? asked : opened, System.nanoTime());
            throw e;
        } finally {
            if (hold != null) {
                stores[0].admin().holds().release(hold);
            }
        }
    }

    /** A write of column o notifies the observer, and one of column t comes with a trigger. */
    static Key observed() {
        int number = random(10) == 0 ? random(20) : 20 + random(1 << 30);
        return Key.of("n" + number, number % 3 == 0 ? "t" : "o");
    }

    static void die(Store store, Function<Transaction, List<Key>> body, Supplier<byte[]> values, int oneStallIn) {
        long asked = System.nanoTime();
        try (Transaction tx = store.begin()) {
            long start = issued(tx.timestamp(), asked);
            write(tx, body.apply(tx), values);
            try {
                if (random(oneStallIn) == 0) {
                    long commit = Crashes.stallAtLocks(tx, () -> sleep(random(2500)) && random(2) == 0);
                    log(commit == 0 ? "A " + start : "C " + start + " " + commit);
                    return;
                }
                Crashes.Stage stage = Crashes.Stage.values()[random(3)];
                String handle = Crashes.dieAt(tx, stage);
                log(stage == Crashes.Stage.PRIMARY_COMMITTED ? "P" : "A", start);
                settle(handle, start, asked, random(4000));
            } catch (CommitUnknownException e) {
                log("U", start);
                settle(e.handle(), start, asked, 0);
            } catch (StoreException e) {
                log("A", start);
            }
        }
    }

    static void settle(String handle, long start, long asked, int delay) {
        unsettled.incrementAndGet();
        log("H", start, handle.length());
        log("K", handle);
        later.schedule(() -> {
            try {
                mustRefuse(handle.substring(0, random(handle.length())));
                Outcome outcome = stores[1].outcome(handle);
                log(outcome.committed() ? "C " + start + " " + outcome.commitTimestamp() : "A " + start);
            } catch (SnapshotTooOldException e) {
                log("Z", "past", asked, System.nanoTime());
            } catch (UnavailableException e) {
                settle(handle, start, asked, 100);
            } finally {
                unsettled.decrementAndGet();
            }
        }, delay, TimeUnit.MILLISECONDS);
    }

    static void mustRefuse(String handle) {
        try {
            log("E", handle, stores[0].outcome(handle));
        } catch (IllegalArgumentException e) {
            log("J", "bad-handle", "ok", 0, 0);
        }
    }

    static void write(Transaction tx, List<Key> keys, Supplier<byte[]> values) {
        StringJoiner line = new StringJoiner(" ");
        for (Key key : keys) {
            byte[] value = values.get();
            if (value == null) {
                tx.delete(key);
            } else {
                tx.put(key, value);
            }
            if (Arrays.equals(key.column(), new byte[] {'t'})) {
                tx.trigger(OBSERVER, key);
            }
            line.add(text(key, value));
        }
        log("W", tx.timestamp(), line);
        log("Y", tx.timestamp(), text(keys.get(0), tx.get(keys.get(0)).orElse(null)));
    }

    static void read(Store store, Consumer<Snapshot> body) {
        long asked = System.nanoTime();
        try (Snapshot view = store.snapshot()) {
            issued(view.timestamp(), asked);
            body.accept(view);
        } catch (SnapshotTooOldException e) {
            log("Z", "open", asked, System.nanoTime());
            throw e;
        }
    }

    static void readAt(long timestamp, long asked, List<Key> keys) {
        try (Snapshot view = stores[1].snapshotAt(timestamp)) {
            get(view, keys);
            log("J", "past", "ok", asked, System.nanoTime());
        } catch (SnapshotTooOldException e) {
            log("Z", "past", asked, System.nanoTime());
        } catch (RuntimeException e) {
            log("J", "past", e instanceof StoreException ? e.getClass().getSimpleName() : "UNDOCUMENTED", asked, System.nanoTime());
        }
    }

    static List<Key> get(Snapshot view, List<Key> keys) {
        Map<Key, byte[]> found = view.getAll(keys);
        log("G", view.timestamp(), keys.stream().map(key -> text(key, found.get(key))).collect(Collectors.joining(" ")));
        return keys;
    }

    static long issued(long timestamp, long asked) {
        log("T", timestamp, asked, System.nanoTime());
        return timestamp;
    }

    static Key common() {
        return Key.of("r" + random(random(2) == 0 ? 40 : 300), "c" + random(12));
    }

    static Key churned() {
        return Key.of("k" + random(random(8) == 0 ? CHURN_KEYS : CHURN_KEYS / 2), "v");
    }

    /** A few are hot, and the rest are more than a small node's cache holds. */
    static Key fixed(int size) {
        return Key.of("s" + size + "-" + random(random(2) == 0 ? 100 : 8000), "v");
    }

    /** Also keys that are about to be made. */
    static Key old() {
        return Key.of(name + "-" + (grown.get() + 8 - random(random(2) == 0 ? 16 : grown.get() + 1)), "v");
    }

    /** One of 16 sets, each of so many rows of 8 KiB that its transaction gets a short primary of its own. */
    static List<Key> longKeys() {
        int set = random(16);
        return IntStream.range(0, 600)
                .mapToObj(i -> "l" + set + "-" + i)
                .map(row -> Key.of(row + "~".repeat(8192 - row.length()), "v"))
                .toList();
    }

    static byte[] uniqueOrNone() {
        return random(10) == 0 ? null : value(30);
    }

    static List<Key> some(int count, Supplier<Key> keys) {
        return Stream.generate(keys).limit(count).distinct().toList();
    }

    static byte[] smallOrNone() {
        int size = SIZES[random(SIZES.length)];
        return random(6) == 0 ? null : value(size == 0 ? random(3) : size - 10 + random(40));
    }

    /** One in eight is mostly zeros, since the client compresses what it can. */
    static byte[] value(int size) {
        byte[] noise = new byte[random(8) == 0 ? Math.min(size, 20) : size];
        ThreadLocalRandom.current().nextBytes(noise);
        return Arrays.copyOf(noise, size);
    }

    static String text(Stream<Entry> entries) {
        return entries.map(entry -> text(entry.key(), entry.value())).collect(Collectors.joining(" "));
    }

    /** A row that isn't text is in hex, and a row's padding is given by the row's length. */
    static String rowText(byte[] row) {
        String text = row[0] < 0 ? HexFormat.of().formatHex(row) : new String(row, UTF_8);
        return text.contains("~") ? text.substring(0, text.indexOf('~') + 1) + row.length : text;
    }

    static String text(Key key, byte[] value) {
        String prefix = rowText(key.row()) + "/" + new String(key.column(), UTF_8) + " ";
        try {
            return prefix + (value == null ? "-"
                    : value.length + ":" + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(value), 0, 6));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    /** Unbuffered, so that a killed recorder has written down every commit that it sent. */
    static void log(Object... fields) {
        byte[] line = Stream.of(fields).map(Object::toString).collect(Collectors.joining(" ", "", "\n")).getBytes(UTF_8);
        synchronized (Recorder.class) {
            try {
                out.write(line);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    static int random(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }

    static boolean sleep(int millis) {
        java.util.concurrent.locks.LockSupport.parkNanos(millis * 1_000_000L);
        return true;
    }
}
