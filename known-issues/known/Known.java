import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import io.lhstore.client.admin.*;
import io.lhstore.client.testing.Crashes;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.Stream;

/** What the scripts here can't do with the command line. It uses only the public client. */
public class Known {
    static final boolean TRIGGER =
            System.getenv().getOrDefault("CONTROL_RUN", "").isEmpty();
    static Store store;

    public static void main(String[] a) throws Exception {
        try (Store opened = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
            store = opened;
            switch (a[0]) {
                case "define" -> store.observers().define("index", "content");
                case "pages" -> pages(Integer.parseInt(a[1]), Integer.parseInt(a[2]), Integer.parseInt(a[3]));
                case "drain" -> drain(Set.of(a[1].split(",")));
                case "commit-and-kill" -> {
                    put(Key.of(a[1], ""), "acknowledged");
                    ProcessHandle.of(Long.parseLong(a[2])).orElseThrow().destroyForcibly();
                }
                case "late" -> late(a[1], Path.of(a[2]), a[3]);
                case "coordinated" -> coordinated(Path.of(a[1]));
                case "die-and-kill" -> dieAndKill(a[1], a[2], Long.parseLong(a[3]));
                default -> throw new IllegalArgumentException(a[0]);
            }
        }
    }

    static void pages(int first, int count, int bytes) {
        Random random = new Random(first);
        for (int from = first; from < first + count; from += 500) {
            int start = from;
            store.transact(tx -> {
                for (int i = start; i < Math.min(start + 500, first + count); i++) {
                    byte[] value = new byte[bytes];
                    random.nextBytes(value);
                    tx.put(Key.of("page" + i, "content"), value);
                }
                return null;
            });
        }
    }

    /** Runs the observer until it is idle. Prints the pages, those with no run, and how many of 200 such are outside those buckets. */
    static void drain(Set<String> lost) {
        try (var worker = store.observers()
                .run("index", 128, (tx, key) -> tx.put(Key.of(text(key.row()), "seen"), new byte[] {1}))) {
            store.observers().awaitIdle(Duration.ofSeconds(100));
        }
        Set<String> pages = new HashSet<>(), seen = new HashSet<>();
        try (Snapshot now = store.snapshot();
                Stream<Entry> all = now.scan()) {
            all.forEach(entry -> (text(entry.key().column()).equals("seen") ? seen : pages)
                    .add(text(entry.key().row())));
        }
        List<String> unseen =
                pages.stream().filter(page -> !seen.contains(page)).toList();
        long healthy = unseen.stream()
                .limit(200)
                .filter(page -> !lost.contains(
                        "" + store.admin().locate(page.getBytes(UTF_8)).bucket()))
                .count();
        System.out.println(pages.size() + " " + unseen.size() + " " + healthy);
    }

    /** Gives an order, whose first copy the proxy delays by 6 s, and then the opposite one. */
    static void late(String order, Path delay, String pattern) throws Exception {
        Admin admin = store.admin();
        Key key = Key.of("page", "title");
        put(key, "old");
        admin.configuration();
        if (TRIGGER) {
            Files.move(Files.writeString(Path.of(delay + ".new"), pattern), delay);
        }
        long began = System.nanoTime();
        switch (order) {
            case "hold" -> {
                admin.holds().create("short-lived", Duration.ofDays(365));
                admin.holds().release("short-lived");
            }
            case "retention" -> {
                admin.configure(Duration.ofMillis(2345), null);
                admin.configure(Duration.ofDays(1), null);
            }
            case "maintenance" -> {
                admin.maintenance(Duration.ofDays(1));
                admin.maintenance(Duration.ZERO);
            }
            case "drain" -> {
                admin.drain(4);
                admin.undrain(4);
            }
            default -> throw new IllegalArgumentException(order);
        }
        long millis = (System.nanoTime() - began) / 1_000_000;
        long at = store.timestamp();
        put(key, "new");
        System.out.println(Files.exists(delay) || millis > 5500 ? "missed" : "overtaken " + at + " " + millis);
        Thread.sleep(9000);
    }

    /** Two writers die with a primary in one row and a lock in the other, the first after its commit. Then that process is killed. */
    static void dieAndKill(String primary, String secondary, long pid) {
        put(Key.of(primary, "warm"), "");
        put(Key.of(secondary, "warm"), "");
        for (int i = 1; i <= 2; i++) {
            Transaction tx = store.begin();
            tx.put(Key.of(primary, "p" + i), "new".getBytes(UTF_8));
            tx.put(Key.of(secondary, "secondary" + i), "new".getBytes(UTF_8));
            Crashes.dieAt(tx, i == 1 ? Crashes.Stage.PRIMARY_COMMITTED : Crashes.Stage.ALL_LOCKS);
        }
        ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    }

    /** Has a node coordinate one transaction, once the file exists, and prints what it was told. */
    static void coordinated(Path go) throws Exception {
        try (Store delegating = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .coordinated(true)
                .timeout(Duration.ofSeconds(100))
                .connect()) {
            for (int i = 0; i < 20; i++) {
                delegating.transact(tx -> {
                    tx.get(Key.of("warm", "c"));
                    tx.put(Key.of("warm", "c"), new byte[1]);
                    tx.put(Key.of("warmer", "c"), new byte[1]);
                    return null;
                });
            }
            int[] runs = {0};
            try {
                delegating.transact(tx -> {
                    tx.get(Key.of("a", "c"));
                    tx.put(Key.of("a", "c"), "new".getBytes(UTF_8));
                    tx.put(Key.of("other", "c"), "new".getBytes(UTF_8));
                    if (++runs[0] == 1) {
                        System.out.println("begun");
                    }
                    while (!Files.exists(go)) {
                        java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
                    }
                    return null;
                });
                System.out.println(
                        runs[0] == 1
                                ? "committed"
                                : "not committed, so transact ran its function " + runs[0] + " times");
            } catch (CommitUnknownException e) {
                System.out.println("unknown");
            } catch (StoreException e) {
                System.out.println("not committed: " + e);
            }
        }
    }

    static void put(Key key, String value) {
        store.transact(tx -> {
            tx.put(key, value.getBytes(UTF_8));
            return null;
        });
    }

    static String text(byte[] bytes) {
        return new String(bytes, UTF_8);
    }
}
