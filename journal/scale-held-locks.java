import io.lhstore.client.*;
import io.lhstore.client.admin.Location;
import io.lhstore.client.testing.Crashes;
import java.time.Duration;
import java.util.concurrent.*;

/** Arguments: addresses, rows, and the Unix second at which to let go. Holds 300 locks on each row, and checks them. */
void main(String[] args) throws Exception {
    int rows = Integer.parseInt(args[1]);
    long until = Long.parseLong(args[2]) * 1000;
    String name = "held/" + until + "/";
    try (Store store = Store.builder().addresses(args[0]).timeout(Duration.ofMinutes(2)).connect();
            var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        var before = new ArrayList<Location>();
        var owners = new ArrayList<Future<Long>>();
        var release = new CompletableFuture<Void>();
        for (int i = 0; i < rows; i++) {
            int row = i;
            var locked = new CompletableFuture<Void>();
            owners.add(threads.submit(() -> {
                try (Transaction tx = store.begin()) {
                    for (int column = 0; column < 300; column++) {
                        tx.put(Key.of(name + row, "c" + column), new byte[] {(byte) column});
                    }
                    return Crashes.stallAtLocks(tx, () -> {
                        locked.complete(null);
                        release.join();
                        return row % 2 == 0;
                    });
                }
            }));
            locked.get(60, TimeUnit.SECONDS);
        }
        List<Callable<Location>> locate = new ArrayList<>();
        for (int i = 0; i < rows; i++) {
            byte[] row = (name + i).getBytes();
            locate.add(() -> store.admin().locate(row));
        }
        for (var each : locate) before.add(each.call());
        IO.println("all locked, " + (until - System.currentTimeMillis()) / 1000 + " s to go");
        Thread.sleep(Math.max(0, until - System.currentTimeMillis()));
        int split = 0, moved = 0, failed = 0, wrong = 0;
        for (int i = 0; i < rows; i++) {
            Location after = locate.get(i).call();
            split += after.level() > before.get(i).level() ? 1 : 0;
            moved += Set.copyOf(after.replicas()).equals(Set.copyOf(before.get(i).replicas())) ? 0 : 1;
        }
        release.complete(null);
        for (int i = 0; i < rows; i++) {
            boolean committed = false;
            try {
                committed = owners.get(i).get() != 0;
            } catch (ExecutionException e) {
                failed++;
                IO.println(e.getCause());
            }
            try (Snapshot snapshot = store.snapshot()) {
                wrong += snapshot.list((name + i).getBytes(), new byte[0]).count() == (committed ? 300 : 0) ? 0 : 1;
            }
        }
        IO.println("%d rows: %d split and %d moved while locked; %d failed, %d wrong".formatted(rows, split, moved, failed, wrong));
    }
}
