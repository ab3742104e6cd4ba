import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.*;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** One page makes the parser's regular expression backtrack for ever. With an argument, it blocks for ever instead. */
public class SpinningRun {
    public static void main(String[] args) throws Exception {
        Pattern words = Pattern.compile("(.*a){30}");
        try (Store store = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
            store.observers().define("parse", "content");
            store.observers().run("parse", 64, Duration.ofSeconds(2), (tx, key) -> {
                String page = new String(tx.get(key).orElseThrow(), UTF_8);
                if (args.length > 0 && page.length() > 50) {
                    new CompletableFuture<>().join();
                }
                tx.put(
                        Key.of(key.row(), "parsed".getBytes(UTF_8)),
                        new byte[] {(byte) (words.matcher(page).matches() ? 1 : 0)});
            });
            put(store, "bad", "a".repeat(80) + "!");
            Thread.sleep(15_000);
            for (int i = 0; i < 100; i++) {
                put(store, "good" + i, "text");
            }
            long parsed = 0;
            for (int second = 0; second < 25 && parsed < 100; second++) {
                Thread.sleep(1000);
                try (Snapshot snapshot = store.snapshot()) {
                    parsed = snapshot.scan(Scan.all().columnPrefix("parsed")).count();
                }
            }
            System.out.println("result parsed=" + parsed);
            Runtime.getRuntime().halt(0);
        }
    }

    static void put(Store store, String row, String content) {
        store.transact(tx -> {
            tx.put(Key.of(row, "content"), content.getBytes(UTF_8));
            return null;
        });
    }
}
