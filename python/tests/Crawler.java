import static java.nio.charset.StandardCharsets.UTF_8;

import module java.base;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Counter;
import io.lhstore.client.recipes.DueQueue;
import io.lhstore.client.recipes.Index;

/** The Java worker of test_shared_work.py. It does what crawler.py does, until it is killed or its input closes. */
final class Crawler {
    public static void main(String[] args) throws Exception {
        Store store = Store.connect(args[0]);
        DueQueue frontier = new DueQueue(store, "frontier");
        Index pages = new Index(store, "pages").group("site");
        Counter fetched = new Counter(store, "fetched");
        Combiner hosts = new Combiner(store, "hosts");
        hosts.run(2);
        store.observers().run("parse", 4, (tx, key) -> {
            sign(tx, new String(key.row(), UTF_8), "parsed");
            tx.trigger("rank", Key.of(key.row()));
        });
        store.observers().run("rank", 4, (tx, key) -> {
            String url = new String(key.row(), UTF_8);
            sign(tx, url, "ranked");
            hosts.add(tx, Key.of("host:" + url.charAt(url.length() - 1), "pages"), 1);
        });
        Thread.ofPlatform().daemon().start(() -> {
            while (true) {
                try {
                    for (DueQueue.Claim claim : frontier.claim(5, Duration.ofSeconds(3))) {
                        store.transact(Isolation.SERIALIZABLE, tx -> {
                            String url = new String(claim.item(), UTF_8);
                            frontier.finish(tx, claim);
                            sign(tx, url, "content");
                            pages.put(tx, url, new byte[0]);
                            fetched.add(tx, 1);
                            return null;
                        });
                    }
                } catch (StoreException e) {
                    System.out.println(e);
                }
                LockSupport.parkNanos(20_000_000);
            }
        });
        System.in.readAllBytes();
        System.exit(0);
    }

    private static void sign(Transaction tx, String url, String step) {
        tx.put(Key.of(url, step + " " + tx.timestamp()), "java".getBytes(UTF_8));
    }
}
