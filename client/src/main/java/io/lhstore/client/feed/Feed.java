package io.lhstore.client.feed;

import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.driver.Gapless;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.FeedFilters;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.FeedFilter;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reader of a feed, or of one part of it. The cluster keeps the position, so this object has no state: it is immutable,
 * and any process may take over with one like it. Changes come again until they are acknowledged. While a batch is open,
 * other readers of its rows wait.
 *
 * <pre>{@code
 * try (Feed.Batch batch = store.feed("search").read()) {
 *     batch.changes().forEach(index::apply);
 *     batch.acknowledge();
 * }
 * }</pre>
 *
 * <p>Calls throw {@link RefusedException} if there is no such feed, and {@link SnapshotTooOldException} if it has ended.
 */
public final class Feed {
    private static final int MOST_PARTS = 1024;
    private static final SecureRandom READERS = new SecureRandom();

    private final Driver driver;
    private final String name;
    private final Scan scan;

    /** Applications call {@code Store.feed}. */
    public Feed(Driver driver, String name) {
        this(driver, name, Scan.all());
    }

    private Feed(Driver driver, String name, Scan scan) {
        this.driver = driver;
        this.name = name;
        this.scan = scan;
    }

    /** One of up to 1,024 {@linkplain Scan#part parts}, with a position of its own. Their count may change at any time. */
    public Feed part(int number, int count) {
        LimitExceededException.check("a feed", count, MOST_PARTS, "parts");
        return new Feed(driver, name, scan.part(number, count));
    }

    /** Reads that table in place of the default one. Once it has acknowledged, the feed refuses readers of others. */
    public Feed table(Table table) {
        return new Feed(driver, name, scan.table(table));
    }

    /** Reads only these rows. Once it has acknowledged, the feed refuses readers of others. */
    public Feed rowPrefix(byte[] prefix) {
        return new Feed(driver, name, scan.rowPrefix(prefix));
    }

    public Feed rowPrefix(String prefix) {
        return rowPrefix(Keys.utf8(prefix));
    }

    /** Reads only these columns. Once it has acknowledged, the feed refuses readers of others. */
    public Feed columnPrefix(byte[] prefix) {
        return new Feed(driver, name, scan.columnPrefix(prefix));
    }

    public Feed columnPrefix(String prefix) {
        return columnPrefix(Keys.utf8(prefix));
    }

    /**
     * All that has changed from the last acknowledgement until now. It may be nothing.
     *
     * @throws UnavailableException if another reader keeps some of the rows until the timeout. One that has died keeps
     *     them for ten seconds
     */
    public Batch read() {
        FeedReading.Builder first = FeedReading.newBuilder().setReader(READERS.nextLong() | 1);
        return open(FeedOrder.newBuilder().setName(name).setRead(bounds()).setReading(first), null);
    }

    private Batch open(FeedOrder.Builder order, @Nullable Batch earlier) {
        // Before the snapshot, so that no position is above it.
        long askedAt = System.nanoTime();
        FeedState state = lease(order);
        if (earlier != null && state.getCreated() != order.getCreated()) {
            throw new RefusedException("the feed " + name + " has been dropped and created anew: read it again");
        }
        order.setCreated(state.getCreated())
                .getReadingBuilder()
                .setSeen(FeedStates.lastAcknowledgement(state.getPartsList()));
        PartLease lease = state.hasLease() ? new PartLease(driver, order.build(), askedAt) : null;
        try {
            if (!FeedFilters.cover(state.getFiltersList(), List.of(filter()))) {
                throw new RefusedException(FeedFilters.refusal(name));
            }
            FeedState from = earlier == null ? state : earlier.reached(state);
            return new Batch(from, positionOf(state), order.build(), lease, BlockingTransaction.begin(driver));
        } catch (RuntimeException e) {
            if (lease != null) {
                lease.release();
            }
            throw e;
        }
    }

    private FeedState lease(FeedOrder.Builder order) {
        try {
            order.getReadingBuilder().setStep(FeedReading.Step.OPEN);
            return ask(order).getFeeds(0);
        } catch (RefusedException e) {
            // One whose certificate may not move the feed only looks, and keeps nobody waiting. Other refusals recur.
            return state();
        }
    }

    /** How far all of this reader's rows have been acknowledged. */
    public Cursor position() {
        return positionOf(state());
    }

    /**
     * As {@link Batch#acknowledge}, for a caller that has only the batch's {@linkplain Batch#cursor cursor}.
     *
     * @throws RefusedException if it is of another feed or part, or of no batch. An earlier one than the feed's position
     *     that is of no batch changes nothing
     */
    public void acknowledge(Cursor cursor) {
        if (cursor.origin().isEmpty()) {
            Cursor position = position();
            if (cursor.generation() == position.generation() && cursor.timestamp() <= position.timestamp()) {
                return;
            }
            throw new RefusedException("the cursor " + cursor + " does not say what was read from the feed " + name
                    + ", so it could skip changes: read it again, and save the batch's whole cursor");
        }
        FeedOrder.Builder order = Origins.acknowledgement(cursor);
        if (!order.getName().equals(name)) {
            throw new RefusedException("the cursor is of the feed " + order.getName() + ", not of " + name);
        } else if (!order.getAcknowledge()
                .equals(bounds().setTimestamp(cursor.timestamp()).build())) {
            throw new RefusedException(
                    "the cursor is of another part of the feed " + name + ": give the part that was read");
        }
        var unused = ask(order);
    }

    /**
     * Moves this reader's rows forward to any snapshot's cursor, for all prefixes. The changes up to there never come,
     * whether or not anybody has read them.
     */
    public void skipTo(Cursor cursor) {
        if (cursor.timestamp() > driver.awaitInTime(Engine::timestamp)) {
            throw new IllegalArgumentException("the cursor " + cursor + " is in the future");
        }
        var unused = ask(FeedOrder.newBuilder()
                .setGeneration(cursor.generation())
                .setSkips(true)
                .setAcknowledge(bounds().setTimestamp(cursor.timestamp())));
    }

    private FeedFilter filter() {
        return FeedFilter.newBuilder()
                .setTable(scan.filter().getTable())
                .setRowPrefix(scan.filter().getRowPrefix())
                .setColumnPrefix(scan.filter().getColumnPrefix())
                .build();
    }

    private FeedState state() {
        return ask(FeedOrder.newBuilder().setRead(bounds())).getFeeds(0);
    }

    private FeedPart.Builder bounds() {
        return FeedPart.newBuilder()
                .setFirst(Keys.position(scan.from()))
                .setLast(scan.filter().getLast());
    }

    private Response ask(FeedOrder.Builder order) {
        return Driver.join(new Cluster(driver).ask(null, request(order.setName(name))));
    }

    static Request.Builder request(FeedOrder.Builder order) {
        return Request.newBuilder().setAdmin(AdminRequest.newBuilder().setFeed(order));
    }

    private static Cursor positionOf(FeedState state) {
        long oldest = state.getPartsList().stream()
                .mapToLong(FeedPart::getTimestamp)
                .min()
                .orElseThrow();
        return new Cursor(oldest, state.getGeneration());
    }

    /**
     * The changes up to one snapshot. Close it once you have applied them: until then it keeps other readers from its
     * rows, and old versions from being cleaned up. Its streams may throw {@link PartLostException}.
     */
    public final class Batch implements AutoCloseable {
        private final FeedState from;
        private final FeedOrder opening;
        /** None below feature level 7, or without the right to move the feed. */
        private final @Nullable PartLease lease;

        private final Snapshot snapshot;
        private final Cursor cursor;
        private final AtomicBoolean closed = new AtomicBoolean();
        /** It has given changes since it was last acknowledged. */
        private volatile boolean unfinished;

        private Batch(
                FeedState from, Cursor position, FeedOrder opening, @Nullable PartLease lease, Snapshot snapshot) {
            this.from = from;
            this.opening = opening;
            this.lease = lease;
            this.snapshot = snapshot;
            if (lease != null) {
                lease.snapshot = snapshot.timestamp();
            }
            FeedOrder.Builder acknowledgement =
                    opening.toBuilder().setAcknowledge(bounds()).addFilters(filter());
            acknowledgement.getReadingBuilder().clearStep().clearBatch().clearSnapshot();
            if (from.getCreated() == 0) {
                // Only its position tells such a feed from a later one of its name.
                acknowledgement.setSince(position.timestamp());
            }
            cursor = Origins.cursor(snapshot.cursor(), acknowledgement.build());
        }

        /** As {@link Snapshot#changes(Cursor, Scan)} gives them. Each call begins again. */
        public Stream<Change> changes() {
            return changes(scan);
        }

        /** Goes on where a stream failed that gave this key last. Some changes may come again. */
        public Stream<Change> changesAfter(Key key) {
            return changes(scan.after(key));
        }

        private Stream<Change> changes(Scan wanted) {
            return Gapless.map(changes(wanted, from.getPartsList()), this::handOut);
        }

        private Change handOut(Change change) {
            if (lease != null) {
                lease.require();
            }
            unfinished = true;
            return change;
        }

        /** Not by flatMap, whose iterator would take a whole part into memory. */
        private Stream<Change> changes(Scan wanted, List<FeedPart> parts) {
            int half = parts.size() / 2;
            if (half > 0) {
                return Stream.concat(
                        changes(wanted, parts.subList(0, half)), changes(wanted, parts.subList(half, parts.size())));
            }
            FeedPart part = parts.get(0);
            Stream<Change> changes = changes(wanted, part, part.getTimestamp());
            // An earlier reader may have taken keys that have been deleted since, and died before it acknowledged them.
            return part.getTimestamp() != 0
                    ? changes
                    : Stream.concat(
                            changes, changes(scan, part, from.getKeptFrom()).filter(Change::isDeletion));
        }

        private Stream<Change> changes(Scan wanted, FeedPart part, long timestamp) {
            return snapshot.changes(
                    new Cursor(timestamp, from.getGeneration()), wanted.positions(part.getFirst(), part.getLast()));
        }

        /** The snapshot that these changes lead to. It also names the feed, the part and the prefixes. */
        public Cursor cursor() {
            return cursor;
        }

        /** What has changed since this batch, whether or not it was acknowledged. Acknowledging that covers both. */
        public Batch next() {
            FeedOrder.Builder order = opening.toBuilder();
            order.getReadingBuilder()
                    .setBatch(opening.getReading().getBatch() + 1)
                    .setSnapshot(cursor.timestamp());
            return open(order, this);
        }

        /** Where the next batch begins. If another reader has had the rows, what the feed gives again comes too. */
        private FeedState reached(FeedState now) {
            FeedState.Builder reached = now.toBuilder();
            if (now.getPartsList().stream().noneMatch(part -> FeedStates.overtakes(part, opening.getReading()))) {
                reached.clearParts().addParts(bounds().setTimestamp(cursor.timestamp()));
            }
            for (FeedPart.Builder part : reached.getPartsBuilderList()) {
                long reachable = FeedStates.reachable(part.build(), opening.getReading());
                part.setTimestamp(Math.max(Math.min(reachable, cursor.timestamp()), part.getSkipped()));
            }
            return reached.build();
        }

        /**
         * Says that all its changes have been dealt with, and returns once that is durable. It may be closed by then. If
         * another reader has acknowledged its rows meanwhile, the changes that either may have overwritten come again.
         */
        public void acknowledge() {
            Feed.this.acknowledge(cursor);
            unfinished = false;
        }

        @Override
        public void close() {
            snapshot.close();
            if (!closed.getAndSet(true) && lease != null && !lease.release() && unfinished) {
                // Those changes may have been applied after another reader's newer ones.
                FeedOrder.Builder order = Origins.acknowledgement(cursor);
                order.getReadingBuilder().setUnfinished(true);
                var unused = ask(order);
            }
        }
    }
}
