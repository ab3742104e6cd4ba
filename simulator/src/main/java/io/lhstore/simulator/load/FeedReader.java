package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.client.Cursor;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the store from a feed, as readers would that share it in changing parts, and that often die. Some are
 * paused with their changes in hand, and write them over newer ones when they wake.
 */
final class FeedReader {
    private static final String NAME = "copy";
    private static final long ORDINARY_READER = 1;

    /** Its changes have null for a deletion. */
    private record Paused(Map<ByteString, @Nullable ByteString> changes, FeedOrder acknowledgement) {}

    private final Worker worker;
    private final Client client;
    private final World world;
    private final Dice dice;
    private final boolean mayEnd;
    private final long longestPause;
    private final Map<ByteString, ByteString> copy = new TreeMap<>(Keys.ORDER);
    /** What the copy has taken in, and which of that the cluster has said is acknowledged. */
    private final List<FeedPart> applied = new ArrayList<>();

    private final List<FeedPart> acknowledged = new ArrayList<>();
    private boolean exists;
    private long overlaps;
    private long readers = ORDINARY_READER;
    private @Nullable Paused paused;
    /** That reader has written to the copy, and the cluster may not know yet. */
    private boolean woken;

    FeedReader(Worker worker, boolean mayEnd, long duration) {
        this.worker = worker;
        this.mayEnd = mayEnd;
        client = worker.client;
        world = client.world;
        dice = world.newDice();
        longestPause = Math.max(40 * World.MILLI, duration / 4);
    }

    void start(BooleanSupplier stopped) {
        world.after(dice.scaled(20 * World.MILLI, longestPause), () -> {
            if (stopped.getAsBoolean()) {
                return;
            }
            worker.launch(() -> !exists ? create() : woken ? wake() : round(), _ -> start(stopped));
        });
    }

    private CompletableFuture<?> create() {
        copy.clear();
        applied.clear();
        acknowledged.clear();
        paused = null;
        woken = false;
        return order(FeedOrder.newBuilder().setDrop(true))
                .thenCompose(_ -> atSnapshot(cursor -> {
                    FeedOrder.Builder order = FeedOrder.newBuilder().setGeneration(cursor.generation());
                    order.getCreateBuilder()
                            .setTimestamp(cursor.timestamp())
                            .setFromEmpty(true)
                            .setLimitMillis(TimeUnit.DAYS.toMillis(365));
                    // Clean-up may have passed the snapshot, if this client was cut off.
                    return order(order).handle((_, failure) -> exists = failure == null);
                }));
    }

    private CompletableFuture<?> round() {
        int count = dice.oneOf(1, 2, 3);
        Scan part = Scan.all().part(1 + dice.nextInt(count), count);
        FeedPart bounds = FeedPart.newBuilder()
                .setFirst(Keys.position(part.from()))
                .setLast(part.filter().getLast())
                .build();
        return ask(FeedOrder.newBuilder().setRead(bounds)).thenCompose(answer -> {
            FeedState feed = answer.getFeeds(0);
            if (overlaps != feed.getOverlaps()) {
                overlaps = feed.getOverlaps();
                acknowledged.clear();
            }
            feed.getPartsList().forEach(this::checkPosition);
            return atSnapshot(cursor -> take(
                    feed, bounds.toBuilder().setTimestamp(cursor.timestamp()).build(), cursor));
        });
    }

    private CompletableFuture<?> take(FeedState feed, FeedPart reached, Cursor cursor) {
        if (cursor.generation() != feed.getGeneration()) {
            throw new SnapshotTooOldException("the cluster was recovered");
        }
        boolean pauses = paused == null && client.engine.featureLevel() >= FeedStates.READERS_LEVEL && dice.chance(0.3);
        FeedOrder.Builder done =
                FeedOrder.newBuilder().setGeneration(cursor.generation()).setAcknowledge(reached);
        done.getReadingBuilder()
                .setReader(pauses ? ++readers : ORDINARY_READER)
                .setSeen(FeedStates.lastAcknowledgement(feed.getPartsList()))
                .setUnfinished(pauses && dice.chance(0.5));
        Map<ByteString, @Nullable ByteString> inHand = new TreeMap<>(Keys.ORDER);
        Changes changes = pauses ? inHand::put : into(copy);
        CompletableFuture<?> read = CompletableFuture.completedFuture(null);
        for (FeedPart part : feed.getPartsList()) {
            read = read.thenCompose(_ -> apply(changes, part, part.getTimestamp(), cursor));
            if (part.getTimestamp() == 0) {
                read = read.thenCompose(_ -> apply(changes, part, feed.getKeptFrom(), cursor));
            }
        }
        if (pauses) {
            return read.thenRun(() -> paused = new Paused(inHand, done.build()));
        }
        Map<ByteString, ByteString> scanned = new TreeMap<>(Keys.ORDER);
        return read.thenCompose(_ -> apply(into(scanned), reached, 0, cursor))
                .thenCompose(_ -> atSnapshot(now -> {
                    if (now.generation() != cursor.generation()) {
                        throw new SnapshotTooOldException("the cluster was recovered");
                    }
                    Map<ByteString, ByteString> own = new TreeMap<>(Keys.ORDER);
                    own.putAll(copy);
                    own.keySet().removeIf(key -> !range(reached).contains(Keys.position(key)));
                    Violation.unless(own.equals(scanned), () -> "a feed's copy differs from snapshot " + cursor);
                    world.count("feed rounds", 1);
                    applied.add(reached);
                    boolean dies = dice.chance(0.3);
                    CompletableFuture<Void> other = dice.chance(0.3) ? wake() : CompletableFuture.completedFuture(null);
                    return other.thenCompose(_ -> dies
                                    ? CompletableFuture.completedFuture(null)
                                    : ask(done).thenRun(() -> acknowledged.add(reached)))
                            .<Void>thenCompose(_ -> dice.chance(0.3) ? wake() : other);
                }));
    }

    private CompletableFuture<Void> wake() {
        Paused reader = paused;
        if (reader == null) {
            return CompletableFuture.completedFuture(null);
        }
        woken = true;
        reader.changes.forEach(into(copy)::take);
        applied.add(reader.acknowledgement.getAcknowledge());
        world.count("feed readers woken", 1);
        return ask(reader.acknowledgement.toBuilder()).thenRun(() -> {
            paused = null;
            woken = false;
        });
    }

    private interface Changes {
        void take(ByteString key, @Nullable ByteString value);
    }

    private static Changes into(Map<ByteString, ByteString> keys) {
        return (key, value) -> keys.compute(key, (_, _) -> value);
    }

    private void checkPosition(FeedPart part) {
        long position = part.getTimestamp();
        Violation.unless(position >= newest(acknowledged, part), () -> "a feed has moved back to " + position);
        Violation.unless(position <= newest(applied, part), () -> "a feed has skipped to " + position);
    }

    private static long newest(List<FeedPart> parts, FeedPart within) {
        return parts.stream()
                .filter(part -> range(part).overlaps(range(within)))
                .mapToLong(FeedPart::getTimestamp)
                .max()
                .orElse(0);
    }

    private static Range range(FeedPart part) {
        return new Range(part.getFirst(), part.getLast());
    }

    private CompletableFuture<?> apply(Changes keys, FeedPart part, long since, Cursor to) {
        Request.Builder request =
                Request.newBuilder().setKey(Keys.startOf(part.getFirst())).setTimestamp(to.timestamp());
        request.getChangesBuilder().setSince(since).getFilterBuilder().setLast(part.getLast());
        return apply(keys, range(part), request);
    }

    private CompletableFuture<Void> apply(Changes keys, Range range, Request.Builder request) {
        return call(request).thenCompose(page -> {
            if (page.getCode() != Response.Code.OK) {
                Violation.unless(
                        mayEnd || page.getDetail().startsWith("timestamp " + request.getTimestamp() + " "),
                        () -> "a feed keeps its changes, and yet: " + page.getDetail());
                throw Engine.failure(page);
            }
            for (Response.Entry entry : page.getEntriesList()) {
                keys.take(
                        entry.getKey(), entry.getDeleted() || Sweeping.owns(entry.getKey()) ? null : entry.getValue());
            }
            return page.getResume().isEmpty() || !range.contains(Keys.position(page.getResume()))
                    ? CompletableFuture.completedFuture(null)
                    : apply(keys, range, request.setKey(page.getResume()));
        });
    }

    private CompletableFuture<?> atSnapshot(Function<Cursor, CompletableFuture<?>> work) {
        Txn snapshot = client.engine.begin();
        return snapshot.start()
                .thenCompose(timestamp -> work.apply(new Cursor(timestamp, snapshot.generation())))
                .whenComplete((_, _) -> snapshot.close());
    }

    private CompletableFuture<Response> ask(FeedOrder.Builder order) {
        return call(Request.newBuilder().setAdmin(about(order)))
                .exceptionallyCompose(failure -> Engine.cause(failure) instanceof RefusedException refusal
                        ? CompletableFuture.failedFuture(ended(refusal.toString()))
                        : CompletableFuture.failedFuture(failure))
                .thenApply(answer -> {
                    if (answer.getCode() != Response.Code.OK) {
                        throw ended(answer.getDetail());
                    }
                    return answer;
                });
    }

    /** Only timestamps that jump by an hour leave a paused reader no way back. */
    private boolean wokeAnHourBehind() {
        Paused reader = paused;
        return woken
                && reader != null
                && applied.stream()
                        .mapToLong(part -> part.getTimestamp()
                                - reader.acknowledgement.getAcknowledge().getTimestamp())
                        .anyMatch(lead -> lead >= Timestamps.ofMillis(TimeUnit.HOURS.toMillis(1)));
    }

    private SnapshotTooOldException ended(String why) {
        Violation.unless(
                mayEnd || (wokeAnHourBehind() && why.contains("long passed")),
                () -> "nothing has happened to the feed, and yet: " + why);
        exists = false;
        world.count("feeds ended", 1);
        return new SnapshotTooOldException(why);
    }

    private CompletableFuture<?> order(FeedOrder.Builder order) {
        return new Orders(client.engine, Options.DEFAULT.timeoutMillis()).give(about(order), dice);
    }

    private static AdminRequest about(FeedOrder.Builder order) {
        return AdminRequest.newBuilder().setFeed(order.setName(NAME)).build();
    }

    private CompletableFuture<Response> call(Request.Builder request) {
        return client.engine.call(null, request.build(), Options.DEFAULT.timeoutMillis());
    }
}
