import io.lhstore.client.*;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.concurrent.atomic.*;

/** Arguments: seconds, then cases "slowWorkers:millis:keys:fastWritersPerKey", run side by side on keys of their own. Default timeout (30 s). */
public class SlowTurns extends ClientLoad {
    static long number(Transaction tx, Key k) {
        Object v = tx.get(k);
        if (v instanceof Optional<?> o) v = o.orElse(null);
        return v == null ? 0 : Long.parseLong(new String((byte[]) v, StandardCharsets.UTF_8));
    }

    public static void main(String[] a) throws Exception {
        long end = now() + 1000 * Long.parseLong(a[0]);
        AtomicInteger failed = new AtomicInteger(), most = new AtomicInteger(), wrong = new AtomicInteger();
        List<Thread> cases = new ArrayList<>();
        for (String c : List.of(a).subList(1, a.length))
            cases.add(Thread.ofPlatform().start(() -> {
                int[] p =
                        Arrays.stream(c.split(":")).mapToInt(Integer::parseInt).toArray();
                List<Key> keys = new ArrayList<>();
                for (int i = 0; i < p[2]; i++) keys.add(Key.of(c + "/hot" + i));
                List<String> log = Collections.synchronizedList(new ArrayList<>());
                AtomicLong adds = new AtomicLong(), fastFailed = new AtomicLong();
                try (Store slow = connect();
                        Store fast = connect()) {
                    AtomicInteger running = new AtomicInteger(p[0]);
                    List<Thread> all = new ArrayList<>();
                    for (Key k : keys)
                        for (int i = 0; i < p[3]; i++)
                            all.add(Thread.startVirtualThread(() -> {
                                while (running.get() > 0)
                                    try {
                                        fast.transact(tx -> {
                                            tx.put(k, ("" + (number(tx, k) + 1)).getBytes());
                                            return null;
                                        });
                                        adds.incrementAndGet();
                                        sleep(100);
                                    } catch (StoreException e) {
                                        fastFailed.incrementAndGet();
                                    }
                            }));
                    for (int i = 0; i < p[0]; i++)
                        all.add(Thread.startVirtualThread(() -> {
                            sleep(new Random().nextInt(p[1]));
                            while (now() < end) {
                                int[] runs = {0};
                                long began = now();
                                try {
                                    slow.transact(tx -> {
                                        runs[0]++;
                                        for (Key k : keys) tx.put(k, ("" + (number(tx, k) + 1)).getBytes());
                                        sleep(p[1]);
                                        return null;
                                    });
                                    adds.addAndGet(keys.size());
                                    log.add(runs[0] + "x/" + (now() - began) / 1000 + "s");
                                } catch (StoreException e) {
                                    failed.incrementAndGet();
                                    log.add("FAILED(" + e.getClass().getSimpleName() + " " + runs[0] + "x/"
                                            + (now() - began) / 1000 + "s)");
                                }
                                most.accumulateAndGet(runs[0], Math::max);
                            }
                            running.decrementAndGet();
                        }));
                    for (Thread t : all) t.join();
                    long sum = slow.transact(
                            tx -> keys.stream().mapToLong(k -> number(tx, k)).sum());
                    if (sum != adds.get()) wrong.incrementAndGet();
                    System.out.println(c + " sum " + sum + "/" + adds + " fastFailed " + fastFailed
                            + " runs/time in order of ending: " + log);
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            }));
        for (Thread t : cases) t.join();
        System.out.println("result failed=" + failed + " most=" + most + " wrong=" + wrong);
    }
}
