package io.lhstore.bench.chaos;

import io.lhstore.checker.History;
import io.lhstore.checker.Violation;
import io.lhstore.client.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Workers on clients of every kind, a scanner, and the checker that follows them. */
final class Load implements AutoCloseable {
    private static final int STORES_PER_KIND = 8;
    /** The other stores of a kind have one worker each. */
    private static final int WORKERS_IN_FIRST_STORE = 6;

    /** So near the time of a commit that many end with an unknown outcome. */
    private static final Duration HASTY = Duration.ofMillis(10);

    private static final Duration IMPATIENT = Duration.ofMillis(700);
    private static final Duration PATIENT = Duration.ofSeconds(10);
    private static final Duration SCAN_GAP = Duration.ofSeconds(5);
    private static final int CHECKS_PER_REPORT = 30;

    private final History history;
    private final Journal journal;
    private final KeySpace keys = new KeySpace();
    private final List<Store> stores = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private final List<Worker> oneOfEachStore = new ArrayList<>();
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean stopped;
    private int checks;

    Load(Supplier<Store.Builder> cluster, History history, Journal journal) {
        this.history = history;
        this.journal = journal;
        hire("usual", cluster.get().timeout(PATIENT));
        hire("impatient", cluster.get().timeout(IMPATIENT));
        hire("hasty", cluster.get().timeout(HASTY));
        hire("no-hints", cluster.get().timeout(PATIENT).hints(false));
        hire("frozen", cluster.get().timeout(PATIENT).hints(false).frozenImage(true));
    }

    /** No store chooses its way: so few would never use a coordinator, and the checker must know of those that do. */
    private void hire(String kind, Store.Builder builder) {
        for (int number = 0; number < STORES_PER_KIND; number++) {
            boolean coordinated = number % 2 == 1;
            Store store = builder.coordinated(coordinated).connect();
            stores.add(store);
            for (int i = 0; i < (number == 0 ? WORKERS_IN_FIRST_STORE : 1); i++) {
                workers.add(new Worker(kind + "-" + number + "-" + i, store, coordinated, history, keys, journal));
            }
            oneOfEachStore.add(workers.getLast());
        }
    }

    /** @param rate operations a second, at most */
    void start(int rate) {
        Duration gap = Duration.ofSeconds(workers.size()).dividedBy(rate);
        workers.forEach(worker -> repeat(gap, worker::step));
        repeat(SCAN_GAP, () -> {
            Worker scanner = workers.get(ThreadLocalRandom.current().nextInt(workers.size()));
            scanner.tolerate(scanner::scan);
        });
        repeat(Duration.ofSeconds(1), this::check);
    }

    private void repeat(Duration gap, Runnable step) {
        Runnable loop = () -> {
            try {
                for (Patience.sleep(gap); !stopped && !journal.failed(); Patience.sleep(gap)) {
                    step.run();
                }
            } catch (RuntimeException e) {
                journal.fail(e);
            }
        };
        threads.add(CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start));
    }

    private void check() {
        history.forgetBelow(history.newest() - Worker.PAST);
        report(history.check());
        if (++checks % CHECKS_PER_REPORT == 0) {
            journal.say(summary());
        }
    }

    /** On a healed cluster: every client must commit again, and a last scan must hold all that was committed. */
    void finish(Store patient) {
        stop();
        for (Worker worker : oneOfEachStore) {
            Patience.await("a commit by every client", () -> worker.tolerate(worker::transact) ? null : "none yet");
        }
        stores.forEach(
                store -> history.forwarded("a request", store.statistics().maxForwards()));
        new Worker("last", patient, false, history, keys, journal).scan();
        report(history.finish());
    }

    String summary() {
        return history.readsChecked() + " reads checked; " + journal.counts();
    }

    private void report(List<Violation> violations) {
        violations.forEach(violation -> journal.fail(violation.toString()));
    }

    private void stop() {
        stopped = true;
        threads.forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        stop();
        stores.forEach(Store::close);
    }
}
