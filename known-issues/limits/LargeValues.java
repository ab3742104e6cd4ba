import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Arguments: writers, seconds. Each has a store, and writes a value of 8 MiB to a key of its own, again and again. */
public class LargeValues {
    public static void main(String[] arguments) throws InterruptedException {
        byte[] value = new byte[8 << 20];
        new Random(1).nextBytes(value);
        AtomicInteger committed = new AtomicInteger();
        AtomicInteger failed = new AtomicInteger();
        List<Store> stores = Stream.generate(() -> Store.builder()
                        .addresses(System.getenv("LHSTORE_CLUSTER"))
                        .timeout(Duration.ofSeconds(20))
                        .connect())
                .limit(Integer.parseInt(arguments[0]))
                .toList();
        try {
            long end = System.nanoTime()
                    + Duration.ofSeconds(Long.parseLong(arguments[1])).toNanos();
            List<Thread> writers = IntStream.range(0, stores.size())
                    .mapToObj(writer -> Thread.startVirtualThread(() -> {
                        while (System.nanoTime() < end) {
                            try {
                                stores.get(writer).transact(tx -> {
                                    tx.put(Key.of("page" + writer, "content"), value);
                                    return null;
                                });
                                committed.incrementAndGet();
                            } catch (StoreException e) {
                                System.out.println(e);
                                failed.incrementAndGet();
                            }
                        }
                    }))
                    .toList();
            for (Thread writer : writers) {
                writer.join();
            }
        } finally {
            stores.forEach(Store::close);
        }
        System.out.println("result committed=" + committed + " failed=" + failed);
    }
}
