package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the store by reading only its changes. After each round, the history checker takes the copy for a scan
 * of that round's snapshot.
 */
public final class Mirror {
    /** What may replace keys and leave no record of it. */
    public enum Upheaval {
        NONE,
        RESTORE,
        /** The history is not checked then, so the copy is compared with a real scan. */
        RECOVERY
    }

    private final Cluster cluster;
    private final Worker worker;
    private final Client client;
    private final World world;
    private final Dice dice;
    private final Upheaval upheaval;
    private final long longestPause;
    private final double holdShare;

    private Map<String, String> copy = new TreeMap<>();
    private long since;

    /** Of the hold that keeps the deletions from {@code since} or earlier, or 0. */
    private long held;

    /** Which of its two names that hold has. */
    private int turn;

    /** Kept open beside a recovery, as the manual asks. */
    private @Nullable Recorded earlier;

    Mirror(Cluster cluster, Worker worker, Upheaval upheaval, long duration) {
        this.cluster = cluster;
        this.worker = worker;
        this.upheaval = upheaval;
        client = worker.client;
        world = client.world;
        dice = world.newDice();
        longestPause = dice.scaled(duration / 10, duration);
        holdShare = dice.oneOf(0, 30, 100) / 100.0;
    }

    void start(BooleanSupplier stopped) {
        world.after(dice.scaled(20 * MILLI, longestPause), () -> {
            if (!stopped.getAsBoolean()) {
                worker.launch(this::round, _ -> start(stopped));
            } else if (earlier != null) {
                client.submit(earlier::close);
            }
        });
    }

    private CompletableFuture<?> round() {
        Recorded snapshot = Recorded.begin(client, false);
        Map<String, String> next = new TreeMap<>(copy);
        return snapshot.start()
                .thenCompose(timestamp -> Stretches.read(client, (from, last) -> apply(next, timestamp, from, last))
                        .thenCompose(_ -> check(snapshot, next))
                        .thenRun(() -> advance(next, timestamp)))
                .whenComplete((_, failure) -> {
                    Recorded ended = snapshot;
                    if (failure == null && upheaval == Upheaval.RECOVERY) {
                        ended = earlier;
                        earlier = snapshot;
                    }
                    if (ended != null) {
                        ended.close();
                    }
                })
                .thenCompose(_ -> dice.chance(holdShare) ? moveHold() : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> apply(Map<String, String> next, long timestamp, ByteString from, long last) {
        if (upheaval == Upheaval.RECOVERY && since > timestamp) {
            beginAgain();
            throw new SnapshotTooOldException("an oracle that was given up was ahead of the new one");
        }
        Request.Scan.Builder changes = Request.Scan.newBuilder().setSince(since).setLimit(dice.oneOf(1, 3, 100));
        return call(Request.newBuilder().setKey(from).setTimestamp(timestamp).setChanges(changes))
                .thenCompose(page -> {
                    if (page.getCode() != Response.Code.OK) {
                        throw refused(page, timestamp);
                    }
                    page.getEntriesList().stream()
                            .filter(entry -> Stretches.isThrough(entry.getKey(), last))
                            .forEach(entry -> apply(next, timestamp, entry));
                    return page.getResume().isEmpty() || !Stretches.isThrough(page.getResume(), last)
                            ? CompletableFuture.completedFuture(null)
                            : apply(next, timestamp, page.getResume(), last);
                });
    }

    private void apply(Map<String, String> next, long timestamp, Response.Entry entry) {
        String key = FrameText.key(entry.getKey());
        Violation.unless(
                entry.getCommit() >= since && entry.getCommit() < timestamp,
                () -> key + " at " + entry.getCommit() + " is no change from " + since + " to " + timestamp);
        if (entry.getDeleted()) {
            next.remove(key);
            world.count("mirrored deletions", 1);
        } else if (!Sweeping.owns(entry.getKey())) {
            next.put(key, entry.getValue().toStringUtf8());
        }
    }

    /** Unless it is the later snapshot that is too old, the copy begins again. */
    private RuntimeException refused(Response answer, long timestamp) {
        String detail = answer.getDetail();
        if (detail.startsWith("timestamp " + timestamp + " ")) {
            return Engine.failure(answer);
        }
        Violation.unless(
                held == 0 || upheaval != Upheaval.NONE,
                () -> "the deletions from " + held + " are held, and yet: " + detail);
        beginAgain();
        return Engine.failure(answer);
    }

    private void beginAgain() {
        since = 0;
        copy = new TreeMap<>();
        world.count("mirrors begun again", 1);
    }

    private CompletableFuture<?> check(Recorded snapshot, Map<String, String> next) {
        if (upheaval != Upheaval.RECOVERY) {
            snapshot.saw(next);
            return CompletableFuture.completedFuture(null);
        }
        return snapshot.scan(100).thenAccept(entries -> {
            Map<String, String> scanned = new TreeMap<>();
            entries.forEach(entry -> scanned.put(entry.getKey(), entry.getValue()));
            Violation.unless(
                    scanned.equals(next), () -> "the changes from " + since + " give " + next + ", not " + scanned);
        });
    }

    private void advance(Map<String, String> next, long timestamp) {
        boolean belowSafePoint = since != 0 && since < cluster.layout.safePoint();
        world.count(belowSafePoint ? "mirror rounds from below the safe point" : "mirror rounds", 1);
        copy = next;
        since = timestamp;
    }

    private CompletableFuture<?> moveHold() {
        return new Orders(client.engine, timeoutMillis())
                .header()
                .thenCompose(table -> table.getVersion() == 0 ? moveHoldToANewName() : moveHoldInTurn())
                // Clean-up may have passed it already.
                .exceptionallyCompose(failure -> Engine.cause(failure) instanceof RefusedException
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Until orders have stamps, one may come again late. A hold that is left over does no harm. */
    private CompletableFuture<Void> moveHoldToANewName() {
        long timestamp = since;
        long before = held;
        return order(holding("mirror-" + timestamp, timestamp))
                .thenCompose(_ -> {
                    held = timestamp;
                    return order(HoldOrder.newBuilder().setName("mirror-" + before));
                })
                .thenAccept(_ -> {});
    }

    private static HoldOrder.Builder holding(String name, long timestamp) {
        return HoldOrder.newBuilder()
                .setName(name)
                .setTimestamp(timestamp)
                .setDeletionsOnly(true)
                .setMillis(TimeUnit.DAYS.toMillis(300));
    }

    /** Two names take turns, so a late copy of a release would end the hold that the copy relies on. */
    private CompletableFuture<Void> moveHoldInTurn() {
        long timestamp = since;
        String next = "mirror-" + client.name() + "-" + (1 - turn);
        String last = "mirror-" + client.name() + "-" + turn;
        // An earlier try may have left a hold of that name.
        return order(HoldOrder.newBuilder().setName(next))
                .thenCompose(_ -> order(holding(next, timestamp)))
                .thenCompose(_ -> {
                    held = timestamp;
                    turn = 1 - turn;
                    return order(HoldOrder.newBuilder().setName(last));
                })
                .thenAccept(released -> Violation.unless(
                        upheaval == Upheaval.RECOVERY
                                || ownHolds(released.response()).equals(List.of(timestamp)),
                        () -> "the last orders leave only a hold at " + timestamp + ", not "
                                + ownHolds(released.response())));
    }

    private List<Long> ownHolds(Response answer) {
        return answer.getHoldsList().stream()
                .filter(hold -> hold.getName().startsWith("mirror-" + client.name() + "-"))
                .map(NamedHold::getTimestamp)
                .toList();
    }

    private CompletableFuture<Orders.Answer> order(HoldOrder.Builder order) {
        return new Orders(client.engine, timeoutMillis())
                .give(AdminRequest.newBuilder().setHold(order).build(), dice);
    }

    private CompletableFuture<Response> call(Request.Builder request) {
        return client.engine.call(null, request.build(), timeoutMillis());
    }

    private long timeoutMillis() {
        // A restore keeps its buckets closed for as long as its carrier sleeps, and the other clients wait this long.
        return upheaval == Upheaval.RESTORE ? Options.DEFAULT.timeoutMillis() : TimeUnit.SECONDS.toMillis(10);
    }
}
