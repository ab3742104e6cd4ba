import io.lhstore.client.*;
import java.time.Duration;

/** ADDRESSES MILLIS_BEFORE_RELEASE */
public class HoldThenSnapshot {
    public static void main(String[] args) throws Exception {
        Key key = Key.of("row", "column");
        int good = 0, old = 0;
        try (Store store = Store.connect(args[0])) {
            for (int round = 0; round < 4; round++) {
                store.transact(tx -> {
                    tx.put(key, new byte[] {1});
                    return null;
                });
                long held = store.admin()
                        .holds()
                        .create("nightly", Duration.ofHours(1))
                        .timestamp();
                // The oracle remembers the snapshots of the last 20 s.
                Thread.sleep(24_000);
                try (Snapshot snapshot = store.snapshotAt(held)) {
                    snapshot.get(key).orElseThrow();
                    Thread.sleep(Long.parseLong(args[1]));
                    store.admin().holds().release("nightly");
                    try {
                        for (int i = 0; i < 30; i++) {
                            snapshot.get(key).orElseThrow();
                            Thread.sleep(100);
                        }
                        good++;
                    } catch (SnapshotTooOldException e) {
                        System.out.println("round " + round + ": " + e.getMessage());
                        old++;
                    }
                }
            }
        }
        System.out.println("result good=" + good + " old=" + old);
    }
}
