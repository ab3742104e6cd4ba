import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The load of hot-reads.sh. Arguments: cluster, clients, reads in a snapshot, seconds, and writes a second. */
public class HotReads {
    static final Key HOT = Key.of("hot", "");
    static volatile long acknowledged;
    static volatile long attempted = Long.MAX_VALUE;

    public static void main(String[] args) throws Exception {
        int each = Integer.parseInt(args[2]), seconds = Integer.parseInt(args[3]), writes = Integer.parseInt(args[4]);
        Recorder reads = new Recorder(2), commits = new Recorder(2);
        LongAdder wrong = new LongAdder(), failed = new LongAdder();
        if (writes > 0) {
            Store store = Store.connect(args[0]);
            Thread.ofPlatform().start(() -> {
                for (long next = System.currentTimeMillis(); ; next++) {
                    byte[] value = ByteBuffer.allocate(100).putLong(attempted = next).array();
                    long began = System.nanoTime();
                    store.transact(tx -> {
                        tx.get(HOT);
                        tx.put(HOT, value);
                        return null;
                    });
                    acknowledged = next;
                    commits.recordValue((System.nanoTime() - began) / 1000);
                    java.util.concurrent.locks.LockSupport.parkNanos(began + 1_000_000_000 / writes - System.nanoTime());
                }
            });
        }
        for (int i = Integer.parseInt(args[1]); i > 0; i--) {
            Store store = Store.connect(args[0]);
            Thread.ofVirtual().start(() -> {
                for (long seen = 0; ; ) {
                    long least = Math.max(seen, acknowledged);
                    try (Snapshot view = store.snapshot()) {
                        long most = attempted;
                        for (int j = 0; j < each; j++) {
                            long began = System.nanoTime();
                            seen = view.get(HOT).map(value -> ByteBuffer.wrap(value).getLong()).orElse(0L);
                            reads.recordValue((System.nanoTime() - began) / 1000);
                            wrong.add(seen < least || seen > most ? 1 : 0);
                            least = most = seen;
                        }
                    } catch (StoreException e) {
                        failed.increment();
                    }
                }
            });
        }
        Thread.sleep(1000L * seconds);
        reads.reset();
        commits.reset();
        Thread.sleep(500L * seconds);
        System.out.println(line("reads", reads, seconds) + line("commits", commits, seconds) + wrong + " wrong, " + failed + " failed");
        Thread.sleep(1000);
        Runtime.getRuntime().halt(0);
    }

    static String line(String what, Recorder recorder, int seconds) {
        Histogram all = recorder.getIntervalHistogram();
        return "%d %s/s (p50 %.1f, p99 %.1f ms), ".formatted(
                2 * all.getTotalCount() / seconds, what, all.getValueAtPercentile(50) / 1e3, all.getValueAtPercentile(99) / 1e3);
    }
}
