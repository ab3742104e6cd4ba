import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Keys;
import java.io.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * Loads a cluster until FOLDER/stop exists, and writes what it sent and got to FOLDER/NAME.rec, whose lines judge.py
 * describes. It writes keys only while FOLDER/write exists, and creates FOLDER/loading-ID when restore ID loads.
 *
 * <p>Usage: java -cp lhstore-client-all.jar Witness.java ADDRESSES FOLDER NAME
 */
public class Witness {
    static final int KEYS = 2000;
    static final List<Long> snapshots = Collections.synchronizedList(new ArrayList<>());
    static final Map<String, Long> handles = new ConcurrentHashMap<>();
    static PrintStream out;
    static Path folder;
    static Store[] stores;

    public static void main(String[] args) throws Exception {
        folder = Path.of(args[1]);
        out = new PrintStream(new FileOutputStream(folder.resolve(args[2] + ".rec").toFile()));
        stores = IntStream.of(2, 5, 20)
                .mapToObj(seconds -> Store.builder().addresses(args[0]).timeout(Duration.ofSeconds(seconds)).connect())
                .toArray(Store[]::new);
        IntStream.range(0, KEYS).forEach(i -> log("K", "k" + i, Long.toUnsignedString(Keys.position(Key.of("k" + i).encoded()))));
        List<Thread> threads = new ArrayList<>();
        BiConsumer<Integer, Runnable> run = (count, job) -> IntStream.range(0, count).forEach(i -> threads.add(new Thread(() -> repeat(job))));
        run.accept(14, () -> transact(random(40) == 0 ? "die" : "commit"));
        run.accept(2, () -> transact("stall"));
        run.accept(3, () -> read(view -> get(view, some(6))));
        run.accept(2, Witness::readOld);
        run.accept(2, () -> read(view -> {
            List<String> keys = some(4);
            for (int i = 0; i < 12 && !exists("stop"); i++) {
                get(view, keys);
                sleep(random(3000));
            }
        }));
        run.accept(1, () -> {
            read(Witness::scan);
            sleep(1500);
        });
        run.accept(1, Witness::askOutcomes);
        if (Boolean.getBoolean("restores")) {
            run.accept(1, Witness::watchRestores);
        }
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }
        askOutcomes();
        try (Snapshot view = open(stores[2]::snapshot)) {
            scan(view);
        }
        System.exit(0);
    }

    static void repeat(Runnable job) {
        while (!exists("stop")) {
            try {
                job.run();
            } catch (StoreException e) {
                log("E", e.getClass().getSimpleName());
            } catch (RuntimeException e) {
                log("X", String.valueOf(e).replace('\n', ' '));
            }
            sleep(random(80));
        }
    }

    static void transact(String how) {
        if (!exists("write")) {
            return;
        }
        long began = now();
        try (Transaction tx = open(store()::begin)) {
            List<String> keys = some(1 + random(4));
            if (random(4) > 0) {
                get(tx, keys);
            }
            StringJoiner writes = new StringJoiner(" ");
            for (String key : keys) {
                if (random(10) == 0) {
                    tx.delete(Key.of(key));
                    writes.add(key + "=-");
                } else {
                    byte[] pad = new byte[random(2000)];
                    ThreadLocalRandom.current().nextBytes(pad);
                    tx.put(Key.of(key), (tx.timestamp() + "|" + HexFormat.of().formatHex(pad)).getBytes(UTF_8));
                    writes.add(key + "=" + tx.timestamp());
                }
            }
            String end = "unknown";
            try {
                if (how.equals("die")) {
                    Crashes.Stage stage = Crashes.Stage.values()[random(3)];
                    String handle = Crashes.dieAt(tx, stage);
                    end = stage == Crashes.Stage.PRIMARY_COMMITTED ? end : "failed";
                    handles.put(handle, tx.timestamp());
                } else {
                    end = "" + (how.equals("commit") ? tx.commit() : Crashes.stallAtLocks(tx, () -> sleep(random(400))));
                }
            } catch (CommitUnknownException e) {
                handles.put(e.handle(), tx.timestamp());
            } catch (StoreException e) {
                end = "failed";
            }
            log("W", tx.timestamp(), began, now(), end, writes);
        }
    }

    static void askOutcomes() {
        handles.forEach((handle, start) -> {
            try {
                log("O", start, stores[0].outcome(handle).commitTimestamp(), now());
                handles.remove(handle);
            } catch (SnapshotTooOldException e) {
                handles.remove(handle);
            } catch (UnavailableException e) {
                // It is asked again.
            }
        });
    }

    static void watchRestores() {
        stores[0].admin().restores().newest().filter(job -> job.getRestore().getTimestamp() != 0).ifPresent(job -> {
            try {
                Files.writeString(folder.resolve("loading-" + job.getId()), "");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    static void read(Consumer<Snapshot> reader) {
        try (Snapshot view = open(store()::snapshot)) {
            reader.accept(view);
        }
    }

    static void readOld() {
        if (!snapshots.isEmpty()) {
            try (Snapshot view = store().snapshotAt(snapshots.get(random(snapshots.size())))) {
                get(view, some(1));
            }
        }
    }

    static <T extends Snapshot> T open(Supplier<T> opener) {
        long asked = now();
        T view = opener.get();
        try {
            log("T", view.timestamp(), asked, now());
        } catch (StoreException e) {
            view.close();
            throw e;
        }
        snapshots.add(view.timestamp());
        return view;
    }

    static void get(Snapshot view, List<String> keys) {
        long began = now();
        Map<Key, byte[]> found = view.getAll(keys.stream().map(Key::of).toList());
        log("R", view.timestamp(), began, now(), show(keys.stream(), found));
    }

    static void scan(Snapshot view) {
        long began = now();
        Map<Key, byte[]> found = view.scan().collect(Collectors.toMap(Entry::key, Entry::value));
        log("R", view.timestamp(), began, now(), show(IntStream.range(0, KEYS).mapToObj(i -> "k" + i), found));
    }

    static String show(Stream<String> keys, Map<Key, byte[]> found) {
        return keys.map(key -> {
                    byte[] value = found.get(Key.of(key));
                    return key + "=" + (value == null ? "-" : new String(value, UTF_8).split("\\|")[0]);
                })
                .collect(Collectors.joining(" "));
    }

    /** A quarter of the draws are of twenty hot keys. */
    static List<String> some(int count) {
        return IntStream.range(0, count).mapToObj(i -> "k" + random(random(4) == 0 ? 20 : KEYS)).distinct().toList();
    }

    static Store store() {
        return stores[random(stores.length)];
    }

    static boolean exists(String file) {
        return Files.exists(folder.resolve(file));
    }

    static int random(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }

    static long now() {
        return Duration.between(Instant.EPOCH, Instant.now()).toNanos() / 1000;
    }

    static boolean sleep(int millis) {
        java.util.concurrent.locks.LockSupport.parkNanos(millis * 1_000_000L);
        return true;
    }

    static void log(Object... fields) {
        out.println(Stream.of(fields).map(String::valueOf).collect(Collectors.joining(" ")));
    }
}
