package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Transaction;
import io.lhstore.client.engine.Backlogs;
import io.lhstore.client.engine.Feed;
import io.lhstore.protocol.Notices;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/** Runs the user's function, on the user's executor, for each notice that a {@link Feed} brings. */
final class ObserverWorker implements Observers.Worker {
    private final Lanes lanes;
    private final Driver driver;
    private final Executor executor;
    private final String observer;
    private final BiConsumer<Transaction, Key> function;
    private final Feed feed;

    ObserverWorker(
            Lanes lanes, Executor executor, String observer, int concurrency, BiConsumer<Transaction, Key> function) {
        this.lanes = lanes;
        this.driver = lanes.first();
        this.executor = executor;
        this.observer = observer;
        this.function = function;
        feed = driver.await(engine -> CompletableFuture.completedFuture(
                new Feed(engine, observer, ThreadLocalRandom.current().nextLong(), concurrency, this::start)));
        driver.post(engine -> feed.start());
    }

    @Override
    public void close() {
        Driver.join(driver.submitAnyway(engine -> feed.stop()));
    }

    private CompletableFuture<?> start(ByteString notice) {
        CompletableFuture<Void> run;
        try {
            run = CompletableFuture.runAsync(() -> run(notice), executor);
        } catch (RuntimeException refused) {
            run = CompletableFuture.failedFuture(refused);
        }
        return run.whenCompleteAsync((done, failure) -> {}, onEngine -> driver.post(engine -> onEngine.run()));
    }

    private void run(ByteString notice) {
        Key own = Key.decode(notice);
        Transaction committed = BlockingTransaction.transact(lanes.next(), tx -> {
            if (Notices.isPage(notice)) {
                // A large backlog waits on the disk. It comes back as triggers, which find the keys wherever they are
                // now.
                tx.get(own)
                        .ifPresent(page ->
                                Backlogs.noticesIn(page).forEach(spilled -> tx.trigger(observer, subject(spilled))));
                tx.delete(own);
            } else {
                tx.delete(own);
                function.accept(tx, subject(notice));
            }
            return tx;
        });
        // A function that rolled back has failed.
        committed.commitTimestamp();
    }

    private static Key subject(ByteString notice) {
        return Key.decode(Notices.subject(notice));
    }
}
