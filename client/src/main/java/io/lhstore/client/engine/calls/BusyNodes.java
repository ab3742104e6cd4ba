package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds a transaction for as long as the nodes that it needs have asked. The client measures nothing itself, so its own
 * pauses, its distance and its calls to other nodes hold nothing back.
 */
public final class BusyNodes {
    /** A node's word counts for this long, and half of its delay longer. */
    private static final int MEMORY_MILLIS = 2000;

    private static final int CHECK_MILLIS = 100;
    /** Once a transaction has its snapshot, a wait makes a conflict likelier, so it owes only this share of a delay. */
    private static final double LATER_SHARE = 0.25;

    /** What one transaction has waited. */
    public final class Ticket {
        /** From 0.5 to 1.5, so that transactions that came together do not start together. */
        private double luck;

        private long waitedMillis;
        private boolean begun;

        /** It has waited that long for a busy node in another way. */
        public void credit(long millis) {
            waitedMillis += millis;
        }

        /** Completes when the transaction may send requests for these keys. */
        public CompletableFuture<Void> pass(Collection<ByteString> keys, long deadline) {
            double share = begun ? LATER_SHARE : 1;
            begun |= !keys.isEmpty();
            if (!isAnyBusy()) {
                return Gates.OPEN;
            }
            if (luck == 0) {
                luck = 0.5 + random.nextDouble();
            }
            Set<Peer> nodes = new LinkedHashSet<>();
            for (ByteString key : keys) {
                Peer leader = leaderOf.apply(key);
                if (leader != null) {
                    nodes.add(leader);
                }
            }
            Waiter waiter = new Waiter(this, share * luck, List.copyOf(nodes), deadline);
            review(waiter);
            return waiter.passed;
        }
    }

    private final class Waiter {
        final CompletableFuture<Void> passed = new CompletableFuture<>();
        final long since = timers.now();
        final Ticket ticket;
        final double share;
        final List<Peer> nodes;
        /** It leaves a quarter of the time for the work itself. */
        final long givesUpAt;

        Waiter(Ticket ticket, double share, List<Peer> nodes, long deadline) {
            this.ticket = ticket;
            this.share = share;
            this.nodes = nodes;
            givesUpAt = deadline - (deadline - since) / 4;
        }
    }

    private final Timers timers;
    private final Random random;
    private final Function<ByteString, @Nullable Peer> leaderOf;
    private final Tally tally;
    private final Timers.Chore checker;
    private List<Waiter> waiters = new ArrayList<>();
    private long anyBusyUntil = Long.MIN_VALUE;
    private long anyLineUntil = Long.MIN_VALUE;
    private boolean closed;

    public BusyNodes(Timers timers, Random random, Function<ByteString, @Nullable Peer> leaderOf, Tally tally) {
        this.tally = tally;
        this.timers = timers;
        this.random = random;
        this.leaderOf = leaderOf;
        checker = timers.chore(CHECK_MILLIS, this::check);
    }

    public boolean isAnyBusy() {
        return timers.now() < anyBusyUntil;
    }

    /** Every frame tells its sender's delay. */
    public void heard(Peer node, int delayMillis) {
        long until = timers.now() + MEMORY_MILLIS + delayMillis / 2;
        node.asksForDelay(delayMillis, until);
        if (delayMillis > 0) {
            anyBusyUntil = Math.max(anyBusyUntil, until);
        }
    }

    /** And how long its line for permits is. */
    public void heardOfLine(Peer node, int waitMillis) {
        node.hasLine(waitMillis, timers.now() + MEMORY_MILLIS + waitMillis);
        if (waitMillis >= Limits.LONG_LINE_MILLIS) {
            anyLineUntil = timers.now() + MEMORY_MILLIS;
        }
    }

    /** Whether any node has lately had a long line, or asked for a delay. */
    public boolean isAnyOverloaded() {
        return timers.now() < anyLineUntil || isAnyBusy();
    }

    /** Those that wait go on, to find the store closed. */
    public void close() {
        closed = true;
        check();
    }

    private boolean check() {
        List<Waiter> all = waiters;
        waiters = new ArrayList<>();
        all.forEach(this::review);
        return !waiters.isEmpty();
    }

    private void review(Waiter waiter) {
        Peer busiest = null;
        int delay = 0;
        for (Peer node : waiter.nodes) {
            if (node.startDelayMillis(timers.now()) > delay) {
                busiest = node;
                delay = node.startDelayMillis(timers.now());
            }
        }
        long waited = timers.now() - waiter.since;
        long left = (long) (delay * waiter.share) - waiter.ticket.waitedMillis - waited;
        if (busiest == null || left <= 0 || closed) {
            waiter.ticket.waitedMillis += waited;
            tally.delayedMillis += waited;
            waiter.passed.complete(null);
        } else if (timers.now() >= waiter.givesUpAt) {
            waiter.passed.completeExceptionally(new UnavailableException(
                    "overloaded: " + busiest.address + " asks new transactions to wait " + delay + " ms",
                    Refusal.Reason.START_DELAY.label()));
        } else if (left < CHECK_MILLIS || waiter.givesUpAt - timers.now() < CHECK_MILLIS) {
            timers.after(Math.min(left, waiter.givesUpAt - timers.now()), () -> review(waiter));
        } else {
            waiters.add(waiter);
            checker.wake();
        }
    }
}
