import io.lhstore.client.*;
import io.lhstore.client.testing.Crashes;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** ADDRESSES: 16 writers die with two locks each, and then all their keys are read. */
public class DeadWriter {
    public static void main(String[] args) throws Exception {
        try (Store store = Store.builder()
                .addresses(args[0])
                .timeout(Duration.ofSeconds(20))
                .connect()) {
            List<Key> keys = new ArrayList<>();
            for (int writer = 0; writer < 16; writer++) {
                Transaction tx = store.begin();
                for (String side : List.of("from", "to")) {
                    keys.add(Key.of(side + writer, "balance"));
                    tx.put(keys.getLast(), new byte[8]);
                }
                Crashes.dieAt(tx, Crashes.Stage.ALL_LOCKS);
            }
            Thread.sleep(10_000);
            List<CompletableFuture<?>> reads = new ArrayList<>();
            keys.forEach(key -> reads.add(store.transactAsync(tx -> tx.get(key))));
            int stuck = 0;
            for (CompletableFuture<?> read : reads) {
                try {
                    read.join();
                } catch (CompletionException e) {
                    if (stuck++ == 0) {
                        System.out.println("first: " + e.getCause());
                    }
                }
            }
            System.out.println("result keys=" + keys.size() + " stuck=" + stuck);
        }
    }
}
