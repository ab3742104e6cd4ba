import io.lhstore.client.*;
import java.util.*;
import java.util.concurrent.*;

/** SlowUplink PREFIX PAGES BYTES AT_ONCE: the only client stores each page under a new key of its own, with begin() and commit(). */
public class SlowUplink {
    public static void main(String[] args) throws Exception {
        try (Store store = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
            store.timestamp();
            Map<String, Integer> ends = new ConcurrentSkipListMap<>();
            Semaphore places = new Semaphore(Integer.parseInt(args[3]));
            long began = System.nanoTime();
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < Integer.parseInt(args[1]); i++) {
                    Key key = Key.of(args[0] + i, "content");
                    threads.execute(() -> {
                        byte[] page = new byte[Integer.parseInt(args[2])];
                        new Random().nextBytes(page);
                        places.acquireUninterruptibly();
                        try (Transaction tx = store.begin()) {
                            tx.put(key, page);
                            tx.commit();
                            ends.merge("ok", 1, Integer::sum);
                        } catch (StoreException e) {
                            String text = e.getClass().getSimpleName() + ": "
                                    + e.getMessage().replaceAll("[0-9]+", "N");
                            ends.merge(text.substring(0, Math.min(60, text.length())), 1, Integer::sum);
                        }
                        places.release();
                    });
                }
            }
            System.out.printf(
                    "%s in %.1f s, %d resends%n",
                    ends, (System.nanoTime() - began) / 1e9, store.statistics().retries());
            System.exit(ends.keySet().equals(Set.of("ok")) ? 0 : 1);
        }
    }
}
