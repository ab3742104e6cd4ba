import io.lhstore.client.*;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.testing.Crashes;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** Usage: Small async|prefix|skip|lease */
public class Small {
    static void sleep(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            throw new RuntimeException(e);
        }
    }

    public static void main(String[] a) throws Exception {
        boolean trigger = !System.getenv("TRIGGER").isEmpty();
        try (Store store = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofSeconds(a[0].equals("async") ? 2 : 5))
                .connect()) {
            if (a[0].equals("async")) {
                long began = System.nanoTime();
                IntStream.range(0, 2560)
                        .mapToObj(i -> store.transactAsync(tx -> tx.get(Key.of("k" + i)))
                                .handle((v, e) -> 0))
                        .toList()
                        .forEach(CompletableFuture::join);
                long seconds = (System.nanoTime() - began) / 1_000_000_000;
                System.out.println((seconds > 8 ? "wrong" : "right")
                        + ": with a timeout of 2 s, the last of 2,560 calls ended after " + seconds + " s on Java "
                        + Runtime.version().feature());
                return;
            }
            store.transact(tx -> {
                for (int i = 0; i < 1000; i++) tx.put(Key.of("page:" + i), new byte[1]);
                return null;
            });
            if (a[0].equals("prefix")) {
                Scan narrow = Scan.all().rowPrefix("page:99");
                long keys = store.transact(tx ->
                        tx.scan(trigger ? narrow.rowPrefix("page:") : narrow).count());
                System.out.println(
                        (keys == 11 ? "right: " : "wrong: ") + keys + " keys, of 11 that have both prefixes");
            } else if (a[0].equals("skip")) {
                Transaction slow = store.begin();
                for (int i = 0; i < 20; i++) slow.put(Key.of("page:" + i), new byte[2]);
                Crashes.stallAtLocks(slow, () -> {
                    sleep(trigger ? 0 : 11000);
                    Gaps gaps = new Gaps();
                    long keys = store.transact(
                            tx -> tx.scan(Scan.all().skipUnavailable(gaps)).count());
                    System.out.println((keys == 980 ? "right: " : "wrong: ") + "beside 20 locked keys, the scan gave "
                            + keys + " of 1,000, with " + gaps.list().size() + " gaps");
                    return false;
                });
            } else {
                try (Store patient = Store.connect(System.getenv("LHSTORE_CLUSTER"))) {
                    DueQueue queue = new DueQueue(patient, "frontier");
                    queue.add(new byte[1], java.time.Instant.EPOCH);
                    FutureTask<List<DueQueue.Claim>> first =
                            new FutureTask<>(() -> queue.claim(1, Duration.ofSeconds(15)));
                    Transaction other = patient.begin();
                    for (int i = 0; i < 16; i++) queue.add(other, new byte[2], java.time.Instant.EPOCH);
                    Crashes.stallAtLocks(other, () -> {
                        new Thread(first).start();
                        sleep(trigger ? 16000 : 1000);
                        return false;
                    });
                    int got = first.get().size(),
                            again = queue.claim(1, Duration.ofSeconds(15)).size();
                    System.out.println((got != 1 ? "not reached: " : again == 0 ? "right: " : "wrong: ")
                            + "a claim for 15 s returned the only item, and a claim right after it got " + again);
                }
            }
        }
    }
}
