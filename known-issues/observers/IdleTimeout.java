import io.lhstore.client.*;
import java.nio.file.*;
import java.time.Duration;

/** IdleTimeout DIR: one notification is pending and has no worker, so awaitIdle must throw at its timeout of 2 s. */
public class IdleTimeout {
    public static void main(String[] args) throws Exception {
        Store store = Store.connect(System.getenv("LHSTORE_CLUSTER"));
        store.observers().define("o", "in");
        store.transact(tx -> {
            tx.put(Key.of("r", "in"), new byte[1]);
            return 0;
        });
        System.out.println("ready");
        while (!Files.exists(Path.of(args[0], "go"))) Thread.sleep(100);
        long began = System.nanoTime();
        try {
            store.observers().awaitIdle(Duration.ofSeconds(2));
        } catch (UnavailableException e) {
            System.out.println(e.getMessage());
        }
        System.out.println("result millis=" + (System.nanoTime() - began) / 1_000_000);
        Thread.sleep(1 << 30);
    }
}
