package io.lhstore.client.feed;

import io.lhstore.client.Cursor;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.Driver;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Creates and drops {@linkplain Feed feeds}. Under TLS, all but {@link #list} need the admin certificate. */
public final class Feeds {
    /** A feed that is further behind ends. */
    public static final Duration DEFAULT_LIMIT = FeedStates.DEFAULT_LIMIT;

    private final Driver driver;
    private final Cluster cluster;

    /** Applications call {@code Admin.feeds}. */
    public Feeds(Driver driver) {
        this.driver = driver;
        cluster = new Cluster(driver);
    }

    /**
     * Creates a feed of the changes from now on, with the default limit, and returns its position.
     *
     * @throws RefusedException if the name is taken
     */
    public Cursor create(String name) {
        try (Snapshot now = BlockingTransaction.begin(driver)) {
            create(name, now.cursor(), DEFAULT_LIMIT);
            return now.cursor();
        }
    }

    /**
     * Creates a feed of the changes since a cursor. From {@link Cursor#EMPTY}, it first gives every key.
     *
     * @param limit the lag at which it ends, from a second to a year
     * @throws RefusedException if the name is taken, or the cursor is too old
     */
    public void create(String name, Cursor from, Duration limit) {
        try (Snapshot now = BlockingTransaction.begin(driver)) {
            if (from.timestamp() > now.timestamp()) {
                throw new IllegalArgumentException("timestamp " + from.timestamp() + " is in the future");
            }
            Cursor kept = from.timestamp() == 0 ? now.cursor() : from;
            FeedOrder.Create.Builder create = FeedOrder.Create.newBuilder()
                    .setTimestamp(kept.timestamp())
                    .setNow(now.timestamp())
                    .setFromEmpty(from.timestamp() == 0)
                    .setLimitMillis(TimeUnit.MILLISECONDS.convert(limit));
            cluster.order(AdminRequest.newBuilder()
                    .setFeed(FeedOrder.newBuilder()
                            .setName(name)
                            .setGeneration(kept.generation())
                            .setCreate(create)));
        }
    }

    /** Returns false if there was no such feed. */
    public boolean drop(String name) {
        FeedOrder.Builder drop = FeedOrder.newBuilder().setName(name).setDrop(true);
        return cluster.order(AdminRequest.newBuilder().setFeed(drop)).before().getFeedsList().stream()
                .anyMatch(feed -> feed.getName().equals(name));
    }

    /** By name, with those that have ended. */
    public List<FeedHealth> list() {
        AdminRequest.Builder list = AdminRequest.newBuilder().setFeed(FeedOrder.getDefaultInstance());
        Response answer = Driver.join(cluster.ask(null, Request.newBuilder().setAdmin(list)));
        return FeedHealth.of(answer.getFeedsList(), cluster.nowMillis());
    }
}
