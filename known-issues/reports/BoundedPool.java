import io.lhstore.client.Key;
import io.lhstore.client.Store;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** For caller-runs-executor-deadlocks.sh. */
public class BoundedPool {
    static final byte[] INDEXED = "indexed".getBytes();

    public static void main(String[] args) throws Exception {
        var pool = new ThreadPoolExecutor(8, 8, 1, TimeUnit.MINUTES, new ArrayBlockingQueue<>(16));
        if (System.getenv("CONTROL_RUN") == null) {
            pool.setRejectedExecutionHandler(new ThreadPoolExecutor.CallerRunsPolicy());
        }
        Store store = Store.builder()
                .addresses(args[0])
                .timeout(Duration.ofSeconds(5))
                .executor(pool)
                .connect();
        store.observers().define("index", "content");
        store.transact(tx -> {
            for (int i = 0; i < 200; i++) {
                tx.put(Key.of("page" + i, "content"), new byte[] {1});
            }
            return null;
        });
        store.observers()
                .run(
                        "index",
                        64,
                        Duration.ofSeconds(5),
                        (tx, key) ->
                                tx.put(Key.of(key.row(), INDEXED), tx.get(key).orElseThrow()));
        Thread.sleep(3000);
        try {
            CompletableFuture.supplyAsync(() -> store.transact(tx -> tx.get(Key.of("page0", "content"))))
                    .get(60, TimeUnit.SECONDS);
            store.observers().awaitIdle(Duration.ofSeconds(90));
            System.out.println("0 the Store answered, and all 200 pages had their runs");
        } catch (TimeoutException e) {
            Thread.getAllStackTraces().forEach((thread, stack) -> {
                if (thread.getName().startsWith("lhstore-client")
                        && Arrays.toString(stack).contains("Driver.join")) {
                    System.out.println("the network thread " + thread.getName() + " waits in Driver.join");
                }
            });
            System.out.println("1 a read with a timeout of 5 s has not ended after 60 s, on a healthy node");
        } finally {
            System.out.flush();
            Runtime.getRuntime().halt(0);
        }
    }
}
