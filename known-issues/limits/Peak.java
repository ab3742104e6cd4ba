import io.lhstore.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/** load WORKERS KEYS SIZE PAD ROWS SECONDS TAG | define N | read WORKERS SECONDS | check FILE */
public class Peak {
    static Store open(int s) {
        return Store.builder()
                .addresses(System.getenv("LHSTORE_CLUSTER"))
                .timeout(Duration.ofSeconds(s))
                .connect();
    }

    public static void main(String[] a) throws Exception {
        if (a[0].equals("define")) {
            try (Store s = open(60)) {
                for (int i = 0; i < Integer.parseInt(a[1]); i++) s.observers().define("o" + i, "link:");
            }
            return;
        }
        if (a[0].equals("check")) {
            Map<String, Integer> seen = new HashMap<>();
            int bad = 0, acked = 0;
            try (Store s = open(60);
                    var snap = s.snapshot()) {
                snap.scan().forEach(e -> seen.merge(new String(e.key().row()).split("/")[0], 1, Integer::sum));
            }
            for (String line : Files.readAllLines(Path.of(a[1]))) {
                String[] p = line.split(" ");
                if (!p[0].equals("T")) continue;
                int n = seen.getOrDefault(p[1], 0), all = Integer.parseInt(p[2]);
                boolean ok;
                if (p[3].equals("committed")) {
                    acked++;
                    ok = n == all;
                } else if (p[3].equals("began") || p[3].contains("Unknown")) ok = n == 0 || n == all;
                else ok = n == 0;
                if (!ok) {
                    bad++;
                    System.out.println("BAD " + n + " keys of " + line);
                }
            }
            System.out.println("checked acked=" + acked + " bad=" + bad);
            System.exit(bad > 0 ? 1 : 0);
        }
        int workers = Integer.parseInt(a[1]),
                keys = Integer.parseInt(a[2]),
                size = Integer.parseInt(a[3]),
                pad = Integer.parseInt(a[4]),
                rows = Integer.parseInt(a[5]);
        long end = System.nanoTime() + Long.parseLong(a[6]) * 1_000_000_000L;
        byte[] value = new byte[size];
        new Random().nextBytes(value);
        StringBuilder b = new StringBuilder();
        Random r = new Random();
        for (int i = 0; i < pad; i++) b.append((char) ('a' + r.nextInt(26)));
        String padding = b.toString();
        List<Thread> ts = new ArrayList<>();
        for (int w = 0; w < workers; w++) {
            int me = w;
            ts.add(Thread.ofPlatform().start(() -> {
                try (Store s = open(30)) {
                    for (int round = 0; round < Integer.getInteger("rounds", 3) && System.nanoTime() < end; round++) {
                        String id = a[7] + me + "-" + round, how = "committed";
                        System.out.println("T " + id + " " + keys + " began");
                        try {
                            s.transact(tx -> {
                                for (int k = 0; k < keys; k++)
                                    tx.put(Key.of(id + "/" + k % rows, "link:" + k + padding), value);
                                return null;
                            });
                        } catch (StoreException e) {
                            how = e.getClass().getSimpleName() + " " + e.getMessage();
                        }
                        System.out.println("T " + id + " " + keys + " " + how);
                    }
                }
            }));
        }
        for (Thread t : ts) t.join();
    }
}
