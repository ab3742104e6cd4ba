package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.client.process.Strays;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the user's function, on the user's executor if there is one, for each notice that a {@link Feed} brings. */
final class ObserverWorker implements Observers.Worker {
    /** Each run in progress may take a thread, and a process has only so many. */
    private static final int MOST_THREADS = 4096;

    private static final int MOST_RUNS = 1 << 20;

    private record Supply(Session session, Feed feed) {}

    private final Lanes lanes;
    private final @Nullable Executor executor;
    private final String observer;
    private final BiConsumer<Transaction, Key> function;
    private final Isolation isolation;
    private final long deadlineMillis;
    private final Strays strays;
    private final int places;
    private final Set<Run> running = ConcurrentHashMap.newKeySet();
    private final Runnable resumeElsewhere = this::resumeElsewhere;
    private volatile @Nullable Supply supply;
    private volatile boolean closed;

    ObserverWorker(
            Lanes lanes,
            @Nullable Executor executor,
            String observer,
            int concurrency,
            Duration deadline,
            Isolation isolation,
            BiConsumer<Transaction, Key> function) {
        this.lanes = lanes;
        this.executor = executor;
        this.observer = observer;
        this.function = function;
        this.isolation = isolation;
        deadlineMillis = TimeUnit.MILLISECONDS.convert(deadline);
        strays = new Strays(deadlineMillis);
        places = Math.min(concurrency, executor == null ? MOST_THREADS : MOST_RUNS);
        try {
            enlist();
        } catch (Throwable failure) {
            closed = true;
            throw failure;
        }
    }

    private synchronized void enlist() {
        Supply last = supply;
        if (closed || (last != null && !last.session.isLost())) {
            return;
        }
        Session session = lanes.first().session();
        session.awaitInTime(engine -> {
            long worker = ThreadLocalRandom.current().nextLong();
            Feed feed = new Feed(engine, observer, worker, places, notice -> start(session, notice));
            session.whenLost.add(resumeElsewhere);
            supply = new Supply(session, feed);
            feed.start();
            return CompletableFuture.completedFuture(feed);
        });
    }

    private void resumeElsewhere() {
        Threads.RUNS.execute(this::resume);
    }

    /** As a new worker, once the last one's runs have given up their places. */
    private void resume() {
        while (true) {
            try {
                awaitRuns();
                enlist();
                return;
            } catch (IllegalStateException storeClosed) {
                return;
            } catch (UnavailableException | VirtualMachineError shortage) {
                Threads.awaitMemory();
            }
        }
    }

    @Override
    public void close() {
        Supply last;
        synchronized (this) {
            closed = true;
            last = Objects.requireNonNull(supply);
        }
        Errand.Awaited<Void> stop = last.session.beginAnyway(
                engine -> {
                    last.session.whenLost.remove(resumeElsewhere);
                    return last.feed.stop();
                },
                Errand.UNWATCHED);
        if (stop.isAbandoned()) {
            awaitRuns();
        }
    }

    private void awaitRuns() {
        List.copyOf(running)
                .forEach(run -> run.ended.exceptionally(failure -> false).join());
    }

    /** The feed calls this inside a stage of a future, where an error would go unseen. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private CompletableFuture<?> start(Session session, ByteString notice) {
        try {
            Run run = new Run(notice);
            Report report = new Report(session);
            // The time in the executor's queue counts: hung runs may have taken all of its threads.
            Threads.expire(run.ended, deadlineMillis);
            running.add(run);
            run.ended.whenComplete((inTime, failure) -> {
                try {
                    running.remove(run);
                    report.send(failure != null || inTime ? failure : run.abandon());
                } catch (Error unreported) {
                    session.lose(unreported);
                }
            });
            run.begin();
            return report;
        } catch (Error failure) {
            session.lose(failure);
            throw failure;
        }
    }

    /** Tells the feed how a run has ended. */
    private static final class Report extends CompletableFuture<Void> {
        private final Session session;

        Report(Session session) {
            this.session = session;
        }

        void send(@Nullable Throwable failure) {
            session.post(failure == null ? engine -> complete(null) : engine -> completeExceptionally(failure));
        }

        /** An error would leave the feed half-way, and go unseen. */
        @Override
        public CompletableFuture<Void> whenComplete(BiConsumer<? super Void, ? super Throwable> feed) {
            return super.whenComplete((nothing, failure) -> {
                try {
                    feed.accept(null, failure);
                } catch (Error halfWay) {
                    session.lose(halfWay);
                }
            });
        }
    }

    private static Key subject(ByteString notice) {
        return Key.decode(Notices.subject(notice));
    }

    private final class Run {
        /** With whether it was in time. */
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        /** It interrupts its thread only while that is in this run. */
        final FutureTask<Boolean> task = new FutureTask<>(this::run);

        /** An executor may block its caller, or run the task there, so the network thread never calls one. */
        private final FutureTask<Void> handOver = new FutureTask<>(this::handOver, null);

        private final CompletableFuture<Void> returned = new CompletableFuture<>();
        private final ByteString notice;
        private volatile @Nullable Transaction attempt;

        Run(ByteString notice) {
            this.notice = notice;
        }

        void begin() {
            try {
                if (KeyKind.of(notice) != KeyKind.PAGE && !strays.mayRun(subject(notice))) {
                    throw new UnavailableException("its earlier runs passed their deadline, and have not returned");
                }
                Threads.RUNS.execute(handOver);
            } catch (RuntimeException | OutOfMemoryError noThread) {
                ended.completeExceptionally(noThread);
            }
        }

        private void handOver() {
            try {
                if (executor == null) {
                    task.run();
                } else {
                    executor.execute(task);
                }
            } catch (Throwable refused) {
                ended.completeExceptionally(refused);
            }
        }

        /** A function that ignores the interrupt keeps its thread, but holds back neither its key nor clean-up. */
        @SuppressWarnings("FutureReturnValueIgnored")
        UnavailableException abandon() {
            Transaction open = attempt;
            if (open != null) {
                if (KeyKind.of(notice) != KeyKind.PAGE) {
                    if (function instanceof LateStarter own) {
                        own.overdue(subject(notice));
                    }
                    strays.add(subject(notice));
                    returned.thenRun(() -> strays.remove(subject(notice)));
                }
                open.rollback();
            }
            task.cancel(true);
            handOver.cancel(true);
            return new UnavailableException("the run passed its deadline of " + deadlineMillis + " ms");
        }

        private boolean run() {
            try {
                // A function that rolled back has no commit timestamp, and has failed.
                Session session = lanes.next().session();
                BlockingTransaction.transact(session, session.engine.beginRun(), isolation, this::handle)
                        .commitTimestamp();
                return ended.complete(true);
            } catch (Throwable failure) {
                return ended.completeExceptionally(failure);
            } finally {
                returned.complete(null);
            }
        }

        private Transaction handle(Transaction tx) {
            attempt = tx;
            if (ended.isDone()) {
                throw new CancellationException();
            }
            Key own = Key.decode(notice);
            if (KeyKind.of(notice) == KeyKind.PAGE) {
                // A large backlog waits on the disk. It comes back as triggers, which find the keys wherever they are.
                tx.get(own)
                        .ifPresent(page ->
                                Backlogs.noticesIn(page).forEach(spilled -> tx.trigger(observer, subject(spilled))));
                tx.delete(own);
            } else {
                if (!(function instanceof LateStarter)) {
                    // The commit clears what came before the start, which must not wait for the function's first read.
                    tx.timestamp();
                }
                tx.delete(own);
                function.accept(tx, subject(notice));
            }
            return tx;
        }
    }
}
