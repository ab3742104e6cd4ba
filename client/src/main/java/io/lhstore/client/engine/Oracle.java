package io.lhstore.client.engine;

import io.lhstore.client.RefusedException;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Chain;
import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of the oracle: batches timestamps, and reports the oldest open snapshot. A batch is closed before
 * it is sent, so every timestamp is issued after it was asked for.
 */
final class Oracle {
    private static final int BATCHES_IN_FLIGHT = 8;
    private static final int CHECK_MILLIS = 100;
    private static final int REPORT_MILLIS = Limits.SNAPSHOT_HOLD_MILLIS / 5;

    /** Hears once that its timestamps are issued, or that they won't be. */
    interface Waiter {
        /** This may come a round trip sooner, or never. It means nothing unless the same is then issued. */
        default void previewed(long first) {}

        /** Whether it is the start of a transaction that has writes already, which no standby takes. */
        default boolean isForWrites() {
            return false;
        }

        void issued(long first);

        void failed(Throwable failure);
    }

    private static final class Promise extends CompletableFuture<Long> implements Waiter {
        @Override
        public void issued(long first) {
            complete(first);
        }

        @Override
        public void failed(Throwable failure) {
            completeExceptionally(failure);
        }
    }

    private static final class Wish {
        final Waiter waiter;
        final int count;
        final boolean preview;
        final long deadline;
        private boolean ended;

        Wish(Waiter waiter, int count, boolean preview, long deadline) {
            this.waiter = waiter;
            this.count = count;
            this.preview = preview;
            this.deadline = deadline;
        }

        /** Returns whether its waiter has yet to be told. */
        boolean end() {
            boolean first = !ended;
            ended = true;
            return first;
        }
    }

    private final Timers timers;
    private final Calls calls;
    private final Timers.Chore checker;
    private final List<Round> inFlight = new ArrayList<>();
    private final Queue<Wish> waiting = new ArrayDeque<>();
    private final Chain<Start> open = new Chain<>();

    private long oldestOpen;
    private long newestAtCheck;
    /** No report can keep a snapshot below this, in the generation {@link #fenceOf}. */
    private long fence;

    private long fenceOf;
    private long reported;
    private long reportedAt;
    private @Nullable Round latest;

    Oracle(Timers timers, Calls calls) {
        this.timers = timers;
        this.calls = calls;
        calls.voided.watch(() -> open.toList().stream().map(Start::timestamp).toList());
        this.checker = timers.chore(CHECK_MILLIS, this::check);
    }

    CompletableFuture<Long> timestamp(long deadline) {
        Promise promise = new Promise();
        ask(promise, 1, false, deadline);
        return promise;
    }

    /** For so many timestamps in a row. */
    void ask(Waiter waiter, int count, boolean preview, long deadline) {
        waiting.add(new Wish(waiter, count, preview, deadline));
        checker.wake();
    }

    void hold(Start snapshot) {
        open.add(snapshot);
        keep(snapshot.timestamp());
        checker.wake();
    }

    private void keep(long timestamp) {
        if (canKeep(timestamp)) {
            oldestOpen = oldestOpen == 0 ? timestamp : Math.min(oldestOpen, timestamp);
        }
    }

    /** A report of any other snapshot would only stop clean-up. */
    boolean canKeep(long timestamp) {
        return timestamp >= fence || fenceOf != calls.cluster();
    }

    int openSnapshots() {
        return open.size();
    }

    void release(Start snapshot) {
        open.remove(snapshot);
    }

    void flush() {
        while (!waiting.isEmpty() && inFlight.size() < BATCHES_IN_FLIGHT) {
            Round round = new Round();
            latest = round;
            inFlight.add(round);
            reported = oldestOpen;
            reportedAt = timers.now();
            calls.start(round.call);
        }
        if (isIdle()) {
            oldestOpen = 0;
            checker.rest();
        }
    }

    private boolean isIdle() {
        return open.isEmpty() && waiting.isEmpty() && inFlight.isEmpty();
    }

    /** One request, for as many of the waiting as fit. */
    private final class Round implements Call.Caller {
        final List<Wish> wishes = new ArrayList<>(waiting.size());
        final Call call;
        private int count;

        Round() {
            long deadline = Long.MIN_VALUE;
            boolean preview = false;
            while (!waiting.isEmpty() && count + waiting.element().count <= Limits.TIMESTAMP_BATCH) {
                Wish wish = waiting.remove();
                wishes.add(wish);
                count += wish.count;
                deadline = Math.max(deadline, wish.deadline);
                preview |= wish.preview;
            }
            Request.Timestamps.Builder wanted = Request.Timestamps.newBuilder()
                    .setCount(count)
                    .setOldestOpen(oldestOpen)
                    .setPreview(preview);
            call = new Call(Request.newBuilder().setTimestamps(wanted), deadline, this);
        }

        @Override
        public void answered(Call answered, Response response) {
            switch (response.getCode()) {
                case PREVIEW -> preview(response.getTimestamp());
                case OK -> issue(response);
                default -> failed(new RefusedException("the oracle answered " + response.getCode()));
            }
        }

        @Override
        public boolean waitsOutFirstCopy() {
            for (Wish wish : Stream.concat(wishes.stream(), waiting.stream()).toList()) {
                if (wish.waiter.isForWrites() && wish.end()) {
                    wish.waiter.failed(new RefusedException(StandbyPlans.NO_WRITES));
                }
            }
            return wishes.stream().anyMatch(wish -> !wish.ended);
        }

        private void preview(long first) {
            long next = first;
            for (Wish wish : wishes) {
                if (Plants.isOn("preview-becomes-start") && wish.preview && wish.end()) {
                    wish.waiter.issued(next);
                } else if (wish.preview && !wish.ended) {
                    wish.waiter.previewed(next);
                }
                next += wish.count;
            }
        }

        private void issue(Response response) {
            long next = response.getTimestamp();
            inFlight.remove(this);
            fence = response.getFence();
            fenceOf = calls.cluster();
            for (Wish wish : wishes) {
                if (wish.end()) {
                    wish.waiter.issued(response.getShown() != 0 ? response.getShown() : next);
                }
                next += wish.count;
            }
            // The latest round is kept for its call's sake, and must not keep its waiters' values in memory.
            wishes.clear();
        }

        @Override
        public void failed(StoreException failure) {
            inFlight.remove(this);
            for (Wish wish : wishes) {
                if (wish.end()) {
                    wish.waiter.failed(failure);
                }
            }
            wishes.clear();
        }
    }

    private boolean check() {
        expireWishes();
        long newest = Long.MIN_VALUE;
        oldestOpen = 0;
        for (Start snapshot : open.toList()) {
            keep(snapshot.timestamp());
            newest = canKeep(snapshot.timestamp()) ? Math.max(newest, snapshot.timestamp()) : newest;
        }
        // A snapshot that is gone by the next check needs no report of its own.
        boolean lasting = oldestOpen != 0 && oldestOpen <= newestAtCheck;
        newestAtCheck = newest;
        boolean covered = reported != 0 && reported <= oldestOpen && timers.now() - reportedAt < REPORT_MILLIS;
        if (lasting && !covered && waiting.isEmpty() && !Plants.isOn("snapshot-is-not-reported")) {
            waiting.add(new Wish(new Promise(), 1, false, timers.now() + REPORT_MILLIS));
        }
        return !isIdle();
    }

    /** A batch lasts as long as its most patient waiter, and the others must not wait for that. */
    private void expireWishes() {
        if (latest == null) {
            return;
        }
        List<Wish> all = new ArrayList<>(waiting);
        inFlight.forEach(round -> all.addAll(round.wishes));
        waiting.removeIf(wish -> wish.deadline <= timers.now());
        Call oldest = (inFlight.isEmpty() ? latest : inFlight.get(0)).call;
        for (Wish wish : all) {
            if (wish.deadline <= timers.now() && wish.end()) {
                wish.waiter.failed(Calls.timedOut(oldest));
            }
        }
    }

    /** Forgets the open snapshots, so that a closed engine stops reporting them. */
    void close() {
        open.toList().forEach(open::remove);
    }
}
