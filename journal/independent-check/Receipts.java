import io.lhstore.client.*;
import java.time.Duration;

/** Defines an observer and waits for its first notification, or runs it until it is idle. Each run leaves a receipt.
 * Usage: Receipts.java ADDRESSES define|run COLUMN */
public class Receipts {
    public static void main(String[] args) throws InterruptedException {
        try (Store store = Store.builder().addresses(args[0]).connect()) {
            if (args[1].equals("define")) {
                store.observers().define(args[2], args[2]);
                System.out.println("defined");
                while (store.observers().backlog(args[2]) == 0) {
                    Thread.sleep(10);
                }
                return;
            }
            try (var worker = store.observers().run(args[2], 64, (tx, key) -> tx.put(Key.of(key.row(), "receipt".getBytes()), key.column()))) {
                store.observers().awaitIdle(Duration.ofSeconds(100));
            }
        }
    }
}
