import io.lhstore.client.*;
import io.lhstore.client.recipes.Combiner;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;

/** Usage: SlowUser combiner|observer */
public class SlowUser {
    static final boolean TRIGGER = !System.getenv("TRIGGER").isEmpty();
    static final Store store = Store.connect(System.getenv("LHSTORE_CLUSTER"));

    static void sleep(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            throw new RuntimeException(e);
        }
    }

    static void idle(int seconds) {
        try {
            store.observers().awaitIdle(Duration.ofSeconds(seconds));
        } catch (UnavailableException e) {
        }
    }

    public static void main(String[] a) {
        List<Integer> calls = new Vector<>();
        if (a[0].equals("combiner")) {
            Combiner counts = new Combiner(store, "java", 1);
            counts.define();
            List<Key> keys = IntStream.range(0, 5000)
                    .mapToObj(i -> Key.of("java" + i, "n"))
                    .toList();
            int step = TRIGGER ? 5000 : 1000;
            for (int first = 0; first < 5000; first += step, sleep(1100)) {
                Map<Key, Long> some =
                        keys.subList(first, first + step).stream().collect(Collectors.toMap(k -> k, k -> 1L));
                store.transact(tx -> {
                    counts.add(tx, some);
                    return null;
                });
            }
            counts.run(16, (tx, changes) -> {
                calls.add(changes.size());
                changes.forEach(c -> {
                    sleep(25);
                    tx.put(Key.of(c.key().row()), new byte[1]);
                });
            });
            idle(260);
            int folded = store.snapshot().getAll(keys).size();
            System.out.println((folded > 0 ? "right: " : "wrong: ") + folded + " of 5000 folded; the folds had " + calls
                    + " keys");
        } else {
            store.observers().define("java");
            store.transact(tx -> {
                tx.trigger("java", Key.of("java"));
                return null;
            });
            Thread.startVirtualThread(() -> {
                for (; ; sleep(5000))
                    try {
                        store.transact(tx -> {
                            tx.put(Key.of("java-site"), new byte[1]);
                            return null;
                        });
                    } catch (StoreException e) {
                    }
            });
            store.observers().run("java", 4, Duration.ofMinutes(10), (tx, key) -> {
                calls.add(1);
                sleep(TRIGGER ? 31000 : 25000);
                tx.put(Key.of("java-site"), new byte[2]);
                tx.put(key, new byte[1]);
            });
            idle(130);
            System.out.println((store.snapshot().get(Key.of("java")).isPresent()
                            ? "right: committed"
                            : "wrong: nothing committed in 130 s")
                    + ", with " + calls.size() + " calls");
        }
        System.exit(0);
    }
}
