import io.lhstore.client.*;
import java.time.Duration;

/** Usage: Steady ADDRESSES. One default store (but for a 5 s timeout) commits for ever, and prints each result with the Unix time. */
public class Steady {
    public static void main(String[] args) throws Exception {
        Store store = Store.builder()
                .addresses(args[0])
                .timeout(Duration.ofSeconds(5))
                .connect();
        for (int i = 0; ; i++) {
            Key key = Key.of("row" + i % 200);
            String result = "ok";
            try {
                store.transact(tx -> {
                    tx.get(key);
                    tx.put(key, new byte[8]);
                    return null;
                });
            } catch (StoreException e) {
                result = "failed " + e;
            }
            System.out.println(System.currentTimeMillis() / 1000 + " " + result);
            Thread.sleep(50);
        }
    }
}
