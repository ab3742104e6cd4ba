import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import java.time.Duration;
import java.util.stream.IntStream;

/** For hidden-node-stops-observers.sh. */
public class ObservedPages {
    static final int PAGES = 300;

    public static void main(String[] args) throws Exception {
        try (Store store = Store.connect(args[0])) {
            store.observers().define("index", "content");
            for (int i = 0; i < PAGES; i++) {
                Key key = Key.of("page" + i, "content");
                store.transact(tx -> {
                    tx.put(key, new byte[] {1});
                    return null;
                });
            }
            byte[] indexed = "indexed".getBytes();
            try (var worker =
                    store.observers().run("index", 8, (tx, key) -> tx.put(Key.of(key.row(), indexed), indexed))) {
                store.observers().awaitIdle(Duration.ofSeconds(90));
            } catch (UnavailableException e) {
                System.out.println(e.getMessage());
            }
            try (Snapshot snapshot = store.snapshot()) {
                long done = IntStream.range(0, PAGES)
                        .filter(i -> snapshot.get(Key.of("page" + i, "indexed")).isPresent())
                        .count();
                System.out.printf(
                        "%d all %d pages were written and read, and %d had no run within 90 s%n",
                        done == PAGES ? 0 : 1, PAGES, PAGES - done);
            }
        }
    }
}
