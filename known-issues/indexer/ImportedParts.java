import io.lhstore.client.*;
import io.lhstore.client.recipes.Combiner;
import java.time.Duration;
import java.util.*;

/** fill: 100 numbers of 10, each with a queued addition of 1. work: folds. sum: waits, and adds them up. */
public class ImportedParts {
    public static void main(String[] args) throws Exception {
        try (Store store = Store.connect(args[1])) {
            Combiner counts = new Combiner(store, "counts");
            counts.define();
            List<Key> keys = new ArrayList<>();
            for (int i = 0; i < 100; i++) keys.add(Key.of("page" + i, "count"));
            if (args[0].equals("fill")) {
                store.transact(tx -> {
                    keys.forEach(key -> counts.add(tx, key, 10));
                    return 0;
                });
                try (var worker = counts.run(4)) {
                    store.observers().awaitIdle(Duration.ofSeconds(30));
                }
                store.transact(tx -> {
                    keys.forEach(key -> counts.add(tx, key, 1));
                    return 0;
                });
                System.out.println("filled");
            } else if (args[0].equals("work")) {
                counts.run(4);
                store.observers().awaitIdle(Duration.ofSeconds(30));
                System.out.println("working");
                Thread.sleep(Long.MAX_VALUE);
            } else {
                store.observers().awaitIdle(Duration.ofSeconds(30));
                try (Snapshot now = store.snapshot()) {
                    System.out.println("result sum="
                            + keys.stream()
                                    .mapToLong(key -> counts.get(now, key))
                                    .sum());
                }
            }
        }
    }
}
