import io.lhstore.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/**
 * Keys ADDRESSES COMMAND ARGUMENT... Key number i has a row of KEY_BYTES and a value of VALUE_BYTES that follow from i.
 *
 * <pre>
 * put FROM TO KEY_BYTES VALUE_BYTES        puts until TO or a failure, and prints the number below which all are stored
 * delete FROM TO KEY_BYTES                 the same for deletions
 * check FROM TO KEY_BYTES VALUE_BYTES      prints how many are right, absent and wrong
 * </pre>
 */
public class Keys {
    static byte[] noise(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    static Key key(long i, int length) {
        byte[] row = noise(2 * i, length);
        for (int at = 0; at < length; at++) row[at] = (byte) ('0' + (row[at] & 63));
        row[0] = 'k';
        return Key.of(row);
    }

    public static void main(String[] args) throws Exception {
        long[] n = Arrays.stream(args).skip(2).mapToLong(Long::parseLong).toArray();
        try (Store store = Store.builder()
                .addresses(args[0])
                .timeout(Duration.ofSeconds(10))
                .connect()) {
            switch (args[1]) {
                case "put" ->
                    System.out.println(inBatches(
                            n[0],
                            n[1],
                            n[2] + n[3],
                            (from, to) -> store.transact(tx -> {
                                for (long i = from; i < to; i++)
                                    tx.put(key(i, (int) n[2]), noise(2 * i + 1, (int) n[3]));
                                return null;
                            })));
                case "delete" ->
                    System.out.println(inBatches(
                            n[0],
                            n[1],
                            n[2],
                            (from, to) -> store.transact(tx -> {
                                for (long i = from; i < to; i++) tx.delete(key(i, (int) n[2]));
                                return null;
                            })));
                case "check" -> check(store, n);
                default -> throw new IllegalArgumentException(args[1]);
            }
        }
    }

    static void check(Store store, long[] n) throws Exception {
        AtomicLong right = new AtomicLong(), absent = new AtomicLong(), wrong = new AtomicLong();
        inBatches(n[0], n[1], n[2] + n[3], (from, to) -> {
            List<Key> keys = new ArrayList<>();
            for (long i = from; i < to; i++) keys.add(key(i, (int) n[2]));
            try (Snapshot snapshot = store.snapshot()) {
                Map<Key, byte[]> found = snapshot.getAll(keys);
                for (long i = from; i < to; i++) {
                    byte[] value = found.get(keys.get((int) (i - from)));
                    (value == null ? absent : Arrays.equals(value, noise(2 * i + 1, (int) n[3])) ? right : wrong)
                            .incrementAndGet();
                }
            }
        });
        System.out.println(right + " " + absent + " " + wrong);
    }

    static long inBatches(long from, long to, long bytesEach, BiConsumer<Long, Long> batch) throws Exception {
        long size = Math.max(1, Math.min(500, (256 << 10) / bytesEach));
        AtomicLong next = new AtomicLong(from), done = new AtomicLong(to);
        inThreads(4, thread -> {
            for (long at; (at = next.getAndAdd(size)) < done.get(); ) {
                try {
                    batch.accept(at, Math.min(to, at + size));
                } catch (StoreException e) {
                    System.err.println(e);
                    done.accumulateAndGet(at, Math::min);
                }
            }
        });
        return done.get();
    }

    static void inThreads(int count, IntConsumer work) throws Exception {
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int number = i;
            threads.add(new Thread(() -> work.accept(number)));
            threads.get(i).start();
        }
        for (Thread thread : threads) thread.join();
    }
}
