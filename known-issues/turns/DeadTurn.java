import io.lhstore.client.*;
import java.nio.file.*;
import java.util.concurrent.atomic.*;

/** DeadTurn FOLDER: the fast writers. With a second argument: the worker, whose function takes 0.3 s. */
public class DeadTurn extends ClientLoad {
    public static void main(String[] a) throws Exception {
        Key key = Key.of("hot");
        if (a.length > 1)
            try (Store store = connect(120)) {
                int[] runs = {0};
                store.transact(tx -> {
                    tx.get(key);
                    // The signals land in the middle of the function.
                    String signal = ++runs[0] == 2 ? a[1] : runs[0] == 3 ? "KILL" : null;
                    System.out.println("run " + runs[0]);
                    if (signal != null)
                        try {
                            shell("kill -" + signal + " "
                                    + ProcessHandle.current().pid());
                        } catch (Exception e) {
                            throw new IllegalStateException(e);
                        }
                    sleep(300);
                    tx.put(key, new byte[1]);
                    return null;
                });
                return;
            }
        AtomicLong last = new AtomicLong(), gap = new AtomicLong();
        try (Store store = connect();
                Loop load = new Loop(2, () -> {
                    update(store, key);
                    long now = now(), before = last.getAndSet(now);
                    if (before != 0) gap.accumulateAndGet(now - before, Math::max);
                    sleep(50);
                })) {
            sleep(2000);
            System.out.println("ready");
            while (!Files.exists(Path.of(a[0], "stop"))) sleep(100);
            for (long done = load.done.sum(); load.done.sum() < done + 10; ) sleep(100);
            System.out.println("result failed=" + load.failed.sum() + " gap=" + gap);
        }
    }
}
