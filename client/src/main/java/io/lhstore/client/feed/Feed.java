package io.lhstore.client.feed;

import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.FeedFilters;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.FeedFilter;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedState;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.stream.Stream;

/**
 * A reader of a feed, or of one part of it. The cluster keeps the position, so this object has no state: it is immutable,
 * and any process may take over with one like it. Changes come again until they are acknowledged.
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

    private final Driver driver;
    private final String name;
    private final Scan scan;
    /** It was given prefixes, even empty ones. Otherwise a cursor that it acknowledges may come from any reader. */
    private final boolean namesKeys;

    /** Applications call {@code Store.feed}. */
    public Feed(Driver driver, String name) {
        this(driver, name, Scan.all(), false);
    }

    private Feed(Driver driver, String name, Scan scan, boolean namesKeys) {
        this.namesKeys = namesKeys;
        this.driver = driver;
        this.name = name;
        this.scan = scan;
    }

    /** One of up to 1,024 {@linkplain Scan#part parts}, with a position of its own. Their count may change at any time. */
    public Feed part(int number, int count) {
        LimitExceededException.check("a feed", count, MOST_PARTS, "parts");
        return new Feed(driver, name, scan.part(number, count), namesKeys);
    }

    /** Reads only these rows. Once it has acknowledged, the feed refuses readers of others. */
    public Feed rowPrefix(byte[] prefix) {
        return new Feed(driver, name, scan.rowPrefix(prefix), true);
    }

    public Feed rowPrefix(String prefix) {
        return rowPrefix(Keys.utf8(prefix));
    }

    /** Reads only these columns. Once it has acknowledged, the feed refuses readers of others. */
    public Feed columnPrefix(byte[] prefix) {
        return new Feed(driver, name, scan.columnPrefix(prefix), true);
    }

    public Feed columnPrefix(String prefix) {
        return columnPrefix(Keys.utf8(prefix));
    }

    /** All that has changed from the last acknowledgement until now. It may be nothing. */
    public Batch read() {
        // In this order, so that no position is above the snapshot.
        FeedState state = state();
        if (!FeedFilters.cover(state.getFiltersList(), List.of(filter()))) {
            throw new RefusedException(FeedFilters.refusal(name));
        }
        return open(state, positionOf(state).timestamp());
    }

    private Batch open(FeedState from, long since) {
        Batch batch = new Batch(from, since, BlockingTransaction.begin(driver));
        try {
            // After the snapshot, so that no cursor of this feed is as new as another feed of its name.
            if (state().getCreated() != from.getCreated()) {
                throw new RefusedException("the feed " + name + " has been dropped and created anew: read it again");
            }
            return batch;
        } catch (RuntimeException e) {
            batch.close();
            throw e;
        }
    }

    /** How far all of this reader's rows have been acknowledged. */
    public Cursor position() {
        return positionOf(state());
    }

    /**
     * Says that all changes up to that cursor have been dealt with, for a caller that no longer has their batch. It
     * returns once that is durable. An earlier cursor than the feed's changes nothing. Any other from before the
     * feed was created is refused.
     */
    public void acknowledge(Cursor cursor) {
        if (cursor.timestamp() > driver.awaitInTime(Engine::timestamp)) {
            throw new IllegalArgumentException("the cursor " + cursor + " is in the future");
        }
        FeedOrder.Builder order = FeedOrder.newBuilder();
        acknowledge(namesKeys ? order.addFilters(filter()) : order, cursor);
    }

    private void acknowledge(FeedOrder.Builder order, Cursor cursor) {
        var unused =
                ask(order.setGeneration(cursor.generation()).setAcknowledge(bounds().setTimestamp(cursor.timestamp())));
    }

    private FeedFilter filter() {
        return FeedFilter.newBuilder()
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
        AdminRequest.Builder request = AdminRequest.newBuilder().setFeed(order.setName(name));
        return Driver.join(new Cluster(driver).ask(null, Request.newBuilder().setAdmin(request)));
    }

    private static Cursor positionOf(FeedState state) {
        long oldest = state.getPartsList().stream()
                .mapToLong(FeedPart::getTimestamp)
                .min()
                .orElseThrow();
        return new Cursor(oldest, state.getGeneration());
    }

    /** The changes up to one snapshot. Close it, since it keeps old versions from being cleaned up. */
    public final class Batch implements AutoCloseable {
        private final FeedState from;
        /** Where the feed was when it was last asked. */
        private final long since;

        private final Snapshot snapshot;
        private final Cursor cursor;

        private Batch(FeedState from, long since, Snapshot snapshot) {
            this.since = since;
            this.from = from;
            this.snapshot = snapshot;
            cursor = snapshot.cursor();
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
            return changes(wanted, from.getPartsList());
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

        /** The snapshot that these changes lead to. */
        public Cursor cursor() {
            return cursor;
        }

        /** What has changed since this batch, whether or not it was acknowledged. Acknowledging that covers both. */
        public Batch next() {
            FeedState.Builder reached =
                    from.toBuilder().clearParts().addParts(bounds().setTimestamp(cursor.timestamp()));
            return open(reached.build(), since);
        }

        /** Says that all its changes have been dealt with, and returns once that is durable. It may be closed by then. */
        public void acknowledge() {
            Feed.this.acknowledge(
                    FeedOrder.newBuilder()
                            .setSince(since)
                            .setCreated(from.getCreated())
                            .addFilters(filter()),
                    cursor);
        }

        @Override
        public void close() {
            snapshot.close();
        }
    }
}
