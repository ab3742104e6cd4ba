package io.lhstore.client.feed;

import io.lhstore.client.StoreException;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.FeedLease;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedReading;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps other readers from a batch's rows while it is open. The engine's thread renews it. */
final class PartLease {
    private static final long RENEWAL_MILLIS = FeedStates.LEASE_MILLIS / 5;
    /** A little less than the cluster grants, since clocks differ in their rates. */
    private static final long TRUSTED_NANOS = TimeUnit.MILLISECONDS.toNanos(FeedStates.LEASE_MILLIS * 9 / 10);

    private final Driver driver;
    private final FeedOrder order;
    private volatile long askedAt;
    /** The batch's, or 0 until it is taken. The feed goes back to it if this reader dies. */
    volatile long snapshot;

    private volatile FeedLease.Standing standing = FeedLease.Standing.UNBROKEN;
    private volatile boolean ended;

    /** @param askedAt before the order that has been granted was sent. This process may have been paused since */
    PartLease(Driver driver, FeedOrder order, long askedAt) {
        this.askedAt = askedAt;
        this.driver = driver;
        this.order = order;
        var unused = driver.submit(engine -> {
            renewLater(engine);
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Also once the rows are another's: the cluster so learns for how long this reader may still write. */
    private void renewLater(Engine engine) {
        engine.timers.after(RENEWAL_MILLIS, () -> {
            if (!ended) {
                long now = System.nanoTime();
                var unused = engine.call(null, request(FeedReading.Step.GO_ON), RENEWAL_MILLIS)
                        .thenAccept(answer -> hear(answer, now));
                renewLater(engine);
            }
        });
    }

    /** Before a change is handed out. */
    void require() {
        if (standing != FeedLease.Standing.REFUSED && !isFresh()) {
            ask(FeedReading.Step.GO_ON, driver.timeoutMillis());
        }
        if (standing == FeedLease.Standing.REFUSED) {
            throw new PartLostException(order.getName());
        }
    }

    /** Returns whether the rows were this batch's all along. */
    boolean release() {
        ended = true;
        try {
            ask(FeedReading.Step.CLOSE, Math.min(RENEWAL_MILLIS, driver.timeoutMillis()));
        } catch (StoreException | IllegalStateException unanswered) {
            // It runs out by itself.
        }
        return standing == FeedLease.Standing.UNBROKEN && isFresh();
    }

    private boolean isFresh() {
        return System.nanoTime() - askedAt < TRUSTED_NANOS;
    }

    private void ask(FeedReading.Step step, long timeoutMillis) {
        long now = System.nanoTime();
        hear(Driver.join(driver.call(null, request(step), timeoutMillis)), now);
    }

    private synchronized void hear(Response answer, long sentAt) {
        if (answer.getCode() != Response.Code.OK) {
            throw Engine.failure(answer);
        }
        FeedLease.Standing said = answer.getFeeds(0).getLease().getStanding();
        standing = said.compareTo(standing) > 0 ? said : standing;
        askedAt = sentAt - askedAt > 0 ? sentAt : askedAt;
    }

    private Request request(FeedReading.Step step) {
        FeedOrder.Builder next = order.toBuilder();
        next.getReadingBuilder().setStep(step).setSnapshot(snapshot);
        return Feed.request(next).build();
    }
}
