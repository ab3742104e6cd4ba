import io.lhstore.client.*;
import java.time.*;
import java.util.*;

/** Fill THREADS MB: commits transactions of so many MB of new keys until one fails. */
public class Fill {
    public static void main(String[] a) throws Exception {
        try (Store s = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofSeconds(8))
                .connect()) {
            List<Thread> ts = new ArrayList<>();
            for (int i = 0; i < Integer.parseInt(a[0]); i++) {
                int t = i;
                ts.add(Thread.ofPlatform().start(() -> {
                    for (int n = 0; ; n++) {
                        int g = n;
                        try {
                            s.transact(tx -> {
                                for (int k = 0; k < Integer.parseInt(a[1]); k++) {
                                    byte[] b = new byte[1000000];
                                    new SplittableRandom().nextBytes(b);
                                    tx.put(Key.of("big" + t + "-" + g + "-" + k, "c"), b);
                                }
                                return null;
                            });
                        } catch (StoreException e) {
                            System.out.println("after " + g + ": " + e);
                            return;
                        }
                    }
                }));
            }
            for (Thread t : ts) t.join();
            System.out.println("ended");
        }
    }
}
