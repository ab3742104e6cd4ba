import io.lhstore.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Loads through the public client. As a program, ClientLoad THREADS prints each second's commits, for five minutes. */
public class ClientLoad {
    static Store connect() {
        return connect(30);
    }

    static Store connect(int timeoutSeconds) {
        return Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofSeconds(timeoutSeconds))
                .connect();
    }

    static long now() {
        return System.nanoTime() / 1_000_000;
    }

    static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    static String anyRow() {
        return "r" + ThreadLocalRandom.current().nextInt(1_000_000);
    }

    static <T> T any(List<T> list) {
        return list.get(ThreadLocalRandom.current().nextInt(list.size()));
    }

    static long median(List<Long> list) {
        return list.stream().sorted().toList().get(list.size() / 2);
    }

    /** Reads and overwrites one key. */
    static void update(Store store, Key key) {
        store.transact(tx -> {
            tx.get(key);
            tx.put(key, new byte[100]);
            return null;
        });
    }

    /** Threads that repeat an operation until the loop is closed. */
    static class Loop implements AutoCloseable {
        final LongAdder done = new LongAdder(), failed = new LongAdder();
        final List<Thread> threads = new ArrayList<>();
        volatile boolean closed;

        Loop(int count, Runnable operation) {
            for (int i = 0; i < count; i++)
                threads.add(Thread.startVirtualThread(() -> {
                    while (!closed)
                        try {
                            operation.run();
                            done.increment();
                        } catch (StoreException e) {
                            failed.increment();
                            sleep(10);
                        }
                }));
        }
        /** Operations a second, over the next seconds. */
        long rate(int seconds) {
            long before = done.sum(), start = now();
            sleep(1000L * seconds);
            return (done.sum() - before) * 1000 / (now() - start);
        }

        public void close() {
            closed = true;
            for (Thread t : threads)
                try {
                    t.join();
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
        }
    }

    static Loop updates(Store store, int threads) {
        return new Loop(threads, () -> update(store, Key.of(anyRow())));
    }

    /** For signals to the processes that the script has started. */
    static void shell(String command) throws Exception {
        if (new ProcessBuilder("bash", "-c", command).inheritIO().start().waitFor() != 0)
            throw new IllegalStateException(command);
    }

    public static void main(String[] arguments) throws Exception {
        try (Store store = connect();
                Loop load = updates(store, Integer.parseInt(arguments[0]))) {
            for (int i = 0; i < 300; i++) System.out.println("rate " + load.rate(1));
        }
    }
}
