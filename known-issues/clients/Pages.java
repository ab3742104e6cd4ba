import io.lhstore.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;

/** Pages DIR TIMEOUT_MILLIS READERS GOOD_ROW BAD_ROW: lists a row in a loop and notes its longest call, while others read a 900 KB value. */
public class Pages {
    public static void main(String[] a) throws Exception {
        try (Store s = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
            byte[] v = new byte[900_000];
            new Random().nextBytes(v);
            s.transact(tx -> {
                tx.put(Key.of(a[3]), v);
                tx.put(Key.of(a[4], "c"), new byte[1]);
                return 0;
            });
        }
        Store store = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofMillis(Long.parseLong(a[1])))
                .connect();
        Snapshot s = store.snapshot();
        AtomicLong reads = new AtomicLong(), scan = new AtomicLong(), get = new AtomicLong();
        for (int i = 0; i < Integer.parseInt(a[2]); i++)
            loop(
                    () -> {
                        s.get(Key.of(a[3]));
                        reads.incrementAndGet();
                    },
                    new AtomicLong(),
                    null);
        loop(() -> s.list(a[4].getBytes(), new byte[0]).count(), scan, "list");
        loop(() -> s.get(Key.of(a[4], "c")), get, "get");
        Thread.sleep(1500);
        System.out.println("ready");
        Thread.sleep(28000);
        System.out.println("result reads=" + reads + " list=" + scan + " get=" + get);
        Thread.sleep(1 << 30);
    }

    static void loop(Runnable r, AtomicLong longest, String name) {
        AtomicLong began = new AtomicLong(System.nanoTime());
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    longest.accumulateAndGet((System.nanoTime() - began.get()) / 1000000, Math::max);
                    Thread.sleep(20);
                }
            } catch (InterruptedException e) {
            }
        });
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                began.set(System.nanoTime());
                try {
                    r.run();
                } catch (StoreException e) {
                    if (name != null)
                        System.out.println(
                                name + " " + (System.nanoTime() - began.get()) / 1000000 + " " + e.getMessage());
                }
                try {
                    Thread.sleep(20);
                } catch (InterruptedException e) {
                }
            }
        });
    }
}
