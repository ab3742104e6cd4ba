import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import io.lhstore.client.admin.Location;
import io.lhstore.client.testing.Crashes;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** What the recover-* scripts can't do with the command line. It uses only the public client. */
public class Recover {
    public static void main(String[] a) throws Exception {
        try (Store store = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofMillis(Long.parseLong(System.getenv().getOrDefault("TIMEOUT_MILLIS", "30000"))))
                .connect()) {
            switch (a[0]) {
                case "rows" -> rows(store);
                case "die-beside-observer" -> dieBesideObserver(store, a[1]);
                case "increment" -> increment(store, a[1], Path.of(a[2]));
                case "stall" -> stall(store, Path.of(a[1]), Arrays.copyOfRange(a, 2, a.length));
                default -> throw new IllegalArgumentException(a[0]);
            }
        }
    }

    /** For each bucket: a row, the leader and the other nodes. */
    static void rows(Store store) {
        Set<Integer> seen = new HashSet<>();
        for (int i = 1; i <= 200; i++) {
            Location at = store.admin().locate(bytes("k" + i));
            if (at.leader() != 0 && seen.add(at.bucket())) {
                StringBuilder line = new StringBuilder("k" + i + " " + at.leader());
                at.replicas().stream().filter(r -> r.id() != at.leader()).forEach(r -> line.append(" " + r.id()));
                System.out.println(line);
            }
        }
    }

    /** A transaction starts just below an observed commit, writes two columns, and dies having locked one. */
    static void dieBesideObserver(Store store, String row) {
        store.observers().define("watch", "watched");
        for (int i = 0; i < 500; i++) {
            Transaction other = store.begin();
            other.timestamp();
            other.put(Key.of("page" + i, "watched"), bytes("x"));
            Transaction doomed = store.begin();
            long start = doomed.timestamp();
            if (other.commit() == start + 1) {
                try (var worker = store.observers().run("watch", 4, (tx, key) -> tx.get(key))) {
                    store.observers().awaitIdle(Duration.ofSeconds(30));
                }
                doomed.put(Key.of(row, "a"), bytes("uncommitted"));
                doomed.put(Key.of(row, "bb"), bytes("uncommitted"));
                Crashes.dieAt(doomed, Crashes.Stage.SOME_LOCKS);
                System.out.println(start);
                return;
            }
            doomed.close();
        }
        throw new IllegalStateException("no two timestamps were adjacent");
    }

    /** Adds 1 to the row's counter until the file exists, and prints each value that was acknowledged. */
    static void increment(Store store, String row, Path end) {
        Key counter = Key.of(row, "counter");
        while (!Files.exists(end)) {
            try {
                long value = store.transact(tx -> {
                    long next = tx.get(counter)
                                    .map(v -> Long.parseLong(new String(v, UTF_8)))
                                    .orElse(0L)
                            + 1;
                    tx.put(counter, bytes(Long.toString(next)));
                    return next;
                });
                System.out.println(value);
            } catch (StoreException e) {
                System.err.println(e);
            }
            LockSupport.parkNanos(50_000_000);
        }
    }

    /** Locks each ROW:COLUMN with the value "new", prints "locked START", and commits once the file exists. */
    static void stall(Store store, Path go, String[] keys) {
        try (Transaction tx = store.begin()) {
            long start = tx.timestamp();
            for (String key : keys) {
                tx.put(Key.of(key.split(":")[0], key.split(":")[1]), bytes("new"));
            }
            System.out.println("committed "
                    + Crashes.stallAtLocks(tx, () -> {
                        System.out.println("locked " + start);
                        while (!Files.exists(go)) {
                            LockSupport.parkNanos(2_000_000);
                        }
                        return true;
                    }));
        } catch (CommitUnknownException e) {
            System.out.println("unknown " + e.handle());
        } catch (StoreException e) {
            System.out.println("refused " + e);
        }
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
