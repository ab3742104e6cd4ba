import io.lhstore.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.concurrent.atomic.*;

/** ADDRESSES FILE TIMEOUT_SECONDS: each of 200 threads updates a key of its own twice a second. Reports once the file exists. */
public class EveryRow {
    public static void main(String[] args) throws Exception {
        int rows = 200;
        Store store = Store.builder()
                .addresses(args[0])
                .timeout(Duration.ofSeconds(Long.parseLong(args[2])))
                .connect();
        AtomicLongArray wroteAt = new AtomicLongArray(rows);
        AtomicReference<String> error = new AtomicReference<>("");
        for (int i = 0; i < rows; i++) {
            int row = i;
            wroteAt.set(row, System.nanoTime());
            Thread.ofVirtual().start(() -> {
                Key key = Key.of("row" + row, "count");
                for (int round = 0; round < 400; round++) {
                    try {
                        store.transact(tx -> {
                            tx.get(key);
                            tx.put(key, new byte[8]);
                            return null;
                        });
                        wroteAt.set(row, System.nanoTime());
                    } catch (StoreException e) {
                        error.set(e.toString());
                    }
                    java.util.concurrent.locks.LockSupport.parkNanos(500_000_000);
                }
            });
        }
        Thread.sleep(8000);
        System.out.println("ready");
        for (int i = 0; i < 1500 && !Files.exists(Path.of(args[1])); i++) {
            Thread.sleep(100);
        }
        long stuck = 0, worst = 0;
        for (int row = 0; row < rows; row++) {
            long seconds = (System.nanoTime() - wroteAt.get(row)) / 1_000_000_000;
            stuck += seconds >= 30 ? 1 : 0;
            worst = Math.max(worst, seconds);
        }
        System.out.println("last error: " + error);
        System.out.println("result rows=" + rows + " stuck=" + stuck + " worst=" + worst);
        System.exit(0);
    }
}
