package io.lhstore.lab.floor;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Tally;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Runs direct commits: a start with a preview, three reads, five prewrites with a commit timestamp beside them, the primary's
 * commit, and the secondaries' with no answer. One request asks the oracle for all who need it in a turn.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Worker extends Peer {
    /** The keys are a page, a score, three links and a policy. The policy is only read. */
    private static final int KEYS = 6;

    private static final int PAGE_KEY = 0;
    private static final int PRIMARY = 1;
    private static final int POLICY = 5;
    private static final int MOST_AT_ONCE = 1 << 16;
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final int DRAIN_SECONDS = 30;

    private final SplittableRandom random = new SplittableRandom();
    private final @Nullable Transaction[] running = new Transaction[MOST_AT_ONCE];
    private final ArrayDeque<List<Transaction>> unpreviewed = new ArrayDeque<>();
    private final ArrayDeque<List<Transaction>> unstamped = new ArrayDeque<>();
    private List<Transaction> asking = new ArrayList<>();
    private int nextSlot;

    Worker(Floor.Layout layout, int me) {
        super(layout, me);
    }

    static int valueBytes(int key) {
        return key == PAGE_KEY ? PAGE : key == PRIMARY ? NUMBER : SMALL;
    }

    CompletableFuture<Traced> offer(Offer offer) {
        return connected.thenComposeAsync(_ -> new Arrivals(offer).start(), loop);
    }

    @Override
    void receive(int from, Message message, int a, int b, ByteBuf in, int at, int length) {
        switch (message) {
            case PREVIEW -> unpreviewed.remove().forEach(Transaction::previewed);
            case STAMPED -> unstamped.remove().forEach(Transaction::stamped);
            case GOT, DONE -> {
                Transaction transaction = running[a];
                if (transaction != null) {
                    transaction.answered(from);
                }
            }
            default -> throw new IllegalStateException("a worker got " + message);
        }
    }

    @Override
    void endTurn() {
        if (!asking.isEmpty()) {
            unpreviewed.add(asking);
            unstamped.add(asking);
            asking = new ArrayList<>();
            send(0, Message.STAMP, 0, 0, NUMBER);
        }
    }

    private final class Transaction {
        final Arrivals arrivals;
        final int slot;
        final long due;
        final @Nullable Trace trace;
        final int[] leaders = new int[KEYS];
        Leg leg = Leg.START;
        long legBegan;
        int owed;
        boolean hasStamp;

        Transaction(Arrivals arrivals, int slot, long due, @Nullable Trace trace) {
            this.arrivals = arrivals;
            this.slot = slot;
            this.due = due;
            this.trace = trace;
            legBegan = due;
            Arrays.setAll(leaders, _ -> arrivals.leaders[random.nextInt(arrivals.leaders.length)]);
        }

        void previewed() {
            if (leg == Leg.START) {
                enter(Leg.READ, 0);
                ask(PAGE_KEY, Message.GET, KEY + 2 * NUMBER);
                ask(PRIMARY, Message.GET, KEY + 2 * NUMBER);
                ask(POLICY, Message.GET, KEY + 2 * NUMBER);
            }
        }

        void stamped() {
            hasStamp = true;
            goOn();
        }

        void answered(int from) {
            if (--owed > 0) {
                return;
            }
            if (leg == Leg.DECISION) {
                end(from);
            } else {
                enter(leg == Leg.READ ? Leg.FUNCTION : Leg.STAMP, from);
                goOn();
            }
        }

        private void goOn() {
            if (hasStamp && leg == Leg.FUNCTION) {
                enter(Leg.LOCK, 0);
                hasStamp = false;
                asking.add(this);
                for (int key = 0; key < POLICY; key++) {
                    ask(key, Message.PREWRITE, 2 * KEY + NUMBER + valueBytes(key));
                }
            } else if (hasStamp && leg == Leg.STAMP) {
                enter(Leg.DECISION, 0);
                ask(PRIMARY, Message.DECIDE, KEY + NUMBER);
            }
        }

        private void end(int from) {
            enter(Leg.DECISION, from);
            for (int key = 0; key < POLICY; key++) {
                if (key != PRIMARY) {
                    send(leaders[key], Message.SECONDARY, slot, key, KEY + NUMBER);
                }
            }
            running[slot] = null;
            arrivals.ended(this);
        }

        private void ask(int key, Message message, int bytes) {
            owed++;
            send(leaders[key], message, slot, key, bytes);
        }

        private void enter(Leg next, int lastAnswer) {
            if (trace != null) {
                long now = System.nanoTime();
                trace.add(leg, now - legBegan, layout.places().get(lastAnswer).machine());
                legBegan = now;
            }
            leg = next;
        }
    }

    /** Transactions come at random times, however many are unfinished. Each is timed from when it was due. */
    private final class Arrivals {
        final Offer offer;
        final int[] leaders;
        final long countsFrom;
        final long endsAt;

        /** For each second, and then for the drain. */
        final List<Histogram> micros;

        final List<Trace> traces = new ArrayList<>();
        final CompletableFuture<Traced> result = new CompletableFuture<>();
        long due = System.nanoTime();
        long unfinished;
        long dropped;

        Arrivals(Offer offer) {
            this.offer = offer;
            leaders = IntStream.range(Floor.ORACLES, layout.firstWorker())
                    .filter(peer -> layout.places().get(peer).machine() != offer.shunned())
                    .toArray();
            countsFrom = due + offer.warmUp() * SECOND;
            endsAt = countsFrom + offer.seconds() * SECOND;
            micros = Stream.generate(() -> new Histogram(2))
                    .limit(offer.seconds() + 1)
                    .toList();
        }

        CompletableFuture<Traced> start() {
            loop.schedule(this::finish, offer.warmUp() + offer.seconds() + DRAIN_SECONDS, TimeUnit.SECONDS);
            arrive();
            return result;
        }

        private void arrive() {
            long now = System.nanoTime();
            for (; due <= now && due < endsAt; due += (long) (random.nextExponential() * SECOND / offer.perSecond())) {
                if (running[nextSlot] == null) {
                    boolean traced = due >= countsFrom && random.nextInt(offer.tracedOneIn()) == 0;
                    var transaction = new Transaction(this, nextSlot, due, traced ? Trace.empty() : null);
                    running[nextSlot] = transaction;
                    asking.add(transaction);
                    unfinished++;
                    nextSlot = (nextSlot + 1) % MOST_AT_ONCE;
                } else {
                    dropped++;
                }
            }
            wantTurn();
            if (due < endsAt) {
                loop.schedule(this::arrive, due - now, TimeUnit.NANOSECONDS);
            } else if (unfinished == 0) {
                finish();
            }
        }

        void ended(Transaction transaction) {
            long now = System.nanoTime();
            if (now >= countsFrom) {
                micros.get((int) Math.min((now - countsFrom) / SECOND, offer.seconds()))
                        .recordValue((now - transaction.due) / 1000);
            }
            if (transaction.trace != null) {
                traces.add(transaction.trace);
            }
            if (--unfinished == 0 && due >= endsAt) {
                finish();
            }
        }

        private void finish() {
            if (!result.isDone()) {
                List<Tally> seconds = micros.stream()
                        .limit(offer.seconds())
                        .map(second -> new Tally(second, 0, 0, 0, 0, 0))
                        .toList();
                var drain = new Tally(micros.getLast().copy(), unfinished, dropped, 0, 0, 0);
                result.complete(new Traced(
                        new Measurement(seconds, drain, unfinished > 0 ? "no answer" : null), List.copyOf(traces)));
            }
        }
    }
}
