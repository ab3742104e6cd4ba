import io.lhstore.client.*;
import io.lhstore.client.recipes.Combiner;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One single call of a combiner's listener never returns. All others return at once. */
public class StuckFold {
    public static void main(String[] args) throws Exception {
        boolean heedsInterrupt = args.length > 0;
        try (Store store = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
            Combiner counts = new Combiner(store, "counts");
            counts.define();
            AtomicBoolean first = new AtomicBoolean(true);
            counts.run(8, (tx, changes) -> {
                if (first.getAndSet(false)) {
                    try {
                        CompletableFuture<?> lostReply = new CompletableFuture<>();
                        Object never = heedsInterrupt ? lostReply.get() : lostReply.join();
                    } catch (Exception e) {
                        throw new IllegalStateException(e);
                    }
                }
            });
            Map<Key, Long> ones = new HashMap<>();
            for (int i = 0; i < 40; i++) {
                ones.put(Key.of("hub" + i, "count"), 1L);
            }
            long began = System.nanoTime();
            long added = 0;
            long counted = 0;
            for (int second = 0;
                    second < 145 && (second <= 30 || counted < added);
                    second = (int) ((System.nanoTime() - began) / 1e9)) {
                if (second < 30) {
                    store.transact(tx -> {
                        counts.add(tx, ones);
                        return null;
                    });
                    added += ones.size();
                }
                Thread.sleep(1000);
                try (Snapshot snapshot = store.snapshot()) {
                    counted = ones.keySet().stream()
                            .mapToLong(key -> counts.get(snapshot, key))
                            .sum();
                    if (second % 30 == 29) {
                        System.out.println(second + " s: " + counted + " of " + added
                                + " counted; keys that are complete: "
                                + ones.keySet().stream()
                                        .filter(key -> counts.get(snapshot, key) * ones.size() >= 29 * 40)
                                        .count());
                    }
                }
            }
            System.out.printf(
                    "result added=%d counted=%d seconds=%d%n",
                    added, counted, (System.nanoTime() - began) / 1_000_000_000);
            System.exit(0);
        }
    }
}
