import io.lhstore.client.*;
import java.time.Duration;

/** Usage: UnknownUser paused|long SECONDS COORDINATED [PIDS of nodes] */
public class UnknownUser {
    static long began;

    static void sh(String c) {
        try {
            new ProcessBuilder("sh", "-c", c).start().waitFor();
        } catch (Exception e) {
            throw new RuntimeException(e);
        }
    }

    public static void main(String[] a) {
        boolean paused = a[0].equals("paused");
        long self = ProcessHandle.current().pid();
        try (Store store = Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .coordinated(Boolean.parseBoolean(a[2]))
                .timeout(Duration.ofSeconds(5))
                .connect()) {
            try {
                store.transact(tx -> {
                    Key k = Key.of("java" + a[2]);
                    tx.get(k);
                    tx.put(k, new byte[1]);
                    if (began == 0)
                        sh(
                                paused
                                        ? "kill -STOP " + self + "; sleep " + a[1] + "; kill -CONT " + self
                                        : "sleep " + a[1] + "; kill -STOP " + a[3]);
                    began = System.currentTimeMillis();
                    return null;
                });
                System.out.println(paused ? "right: committed" : "the commit met no outage");
            } catch (SnapshotTooOldException e) {
                System.out.println("right: SnapshotTooOldException, so it is known not to have committed");
            } catch (CommitUnknownException e) {
                if (!paused) sh("kill -CONT " + a[3] + "; sleep 35");
                try {
                    System.out.println("right: " + store.outcome(e.handle()));
                } catch (SnapshotTooOldException old) {
                    System.out.println(
                            "wrong: CommitUnknownException, and " + (System.currentTimeMillis() - began) / 1000
                                    + " s after the commit began `outcome` says: " + old.getMessage());
                }
            }
        }
    }
}
