import io.lhstore.client.*;
import io.lhstore.client.recipes.Combiner;
import java.time.Duration;
import java.util.*;

/** "fold WRITES": a listener writes so many keys for each change. "run CONCURRENCY": a worker for one page. */
public class StuckWorkers {
    public static void main(String[] args) {
        int number = Integer.parseInt(args[1]);
        try (Store store = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
            int idle = 1;
            try (var worker = args[0].equals("fold") ? fold(store, number) : run(store, number)) {
                store.observers().awaitIdle(Duration.ofSeconds(args[0].equals("fold") ? 60 : 15));
            } catch (IllegalArgumentException refused) {
                System.out.println("refused: " + refused);
            } catch (UnavailableException e) {
                idle = 0;
                store.observers().status().get(0).failures().forEach(failure -> System.out.println(failure.message()));
            }
            System.out.println("result idle=" + idle);
        }
    }

    static Observers.Worker run(Store store, int concurrency) {
        store.observers().define("parse", "content");
        store.transact(tx -> {
            tx.put(Key.of("page", "content"), new byte[1]);
            return null;
        });
        return store.observers().run("parse", concurrency, (tx, key) -> {});
    }

    static Observers.Worker fold(Store store, int writes) {
        Combiner counts = new Combiner(store, "counts", 1);
        counts.define();
        Map<Key, Long> ones = new HashMap<>();
        for (int i = 0; i < 6000; i++) {
            ones.put(Key.of("word" + i, "count"), 1L);
        }
        store.transact(tx -> {
            counts.add(tx, ones);
            return null;
        });
        return counts.run(
                2,
                (tx, changes) -> changes.forEach(change -> {
                    for (int i = 0; i < writes; i++) {
                        tx.put(Key.of(change.key().row(), new byte[] {(byte) i}), new byte[1]);
                    }
                }));
    }
}
