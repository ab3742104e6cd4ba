package io.lhstore.client.driver;

import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Table;
import java.security.SecureRandom;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Counts and settles the notifications that are {@link Parked}. */
final class ParkedNotifications {
    private static final int RUNS_AT_ONCE = 256;
    private static final int PAUSE_MILLIS = 100;

    private final Observers observers;
    private final Driver driver;

    ParkedNotifications(Observers observers, Driver driver) {
        this.observers = observers;
        this.driver = driver;
    }

    /** Waits until no bucket has more to park or to count, for as long as they get on. */
    SortedMap<String, Long> count() {
        Progress last = null;
        for (long changedAt = 0; ; Threads.pause(PAUSE_MILLIS)) {
            Table table = driver.awaitInTime(engine -> new Orders(engine, driver.timeoutMillis()).header());
            if (table.getObservers().getObserversList().stream()
                    .noneMatch(defined -> Parked.isName(defined.getName()))) {
                return new TreeMap<>();
            }
            boolean moreMayCome = Restorations.running(table.getJobsList()) != null;
            List<BucketBacklog> survey = driver.awaitInTime(Backlogs::ofAll);
            SortedMap<String, Long> counts = sum(survey);
            long version = table.getObservers().getVersion();
            if (!moreMayCome
                    && survey.stream().noneMatch(bucket -> bucket.getEstimated() || bucket.getVersion() < version)) {
                return counts;
            }
            Progress progress = new Progress(counts, promoted(survey));
            if (!progress.equals(last)) {
                last = progress;
                changedAt = System.nanoTime();
            } else if (isOverdue(changedAt)) {
                throw new UnavailableException("a recovery or a refill has yet to park all: see `lhstore status`");
            }
        }
    }

    /** A promoted bucket parks only once it has made all its notifications pending, which may take long. */
    private record Progress(SortedMap<String, Long> parked, long promoted) {}

    private static long promoted(List<BucketBacklog> survey) {
        return survey.stream()
                .filter(BucketBacklog::getPromoting)
                .flatMap(bucket -> bucket.getObserversList().stream())
                .mapToLong(BucketBacklog.Observer::getPending)
                .sum();
    }

    private static SortedMap<String, Long> sum(List<BucketBacklog> survey) {
        SortedMap<String, Long> counts = new TreeMap<>();
        survey.stream()
                .flatMap(bucket -> bucket.getObserversList().stream())
                .filter(part -> Parked.isName(part.getDefinition().getName()))
                .forEach(part ->
                        counts.merge(Parked.origin(part.getDefinition().getName()), part.getParked(), Long::sum));
        return counts;
    }

    /** Each run ends a parked notification and triggers the observer in one transaction, so it may be cut short anywhere. */
    void unpark(String name, Predicate<Key> wanted) {
        requireAdmin();
        if (!count().containsKey(name)) {
            return;
        }
        Observers.Worker worker = observers.run(Parked.nameFor(name), RUNS_AT_ONCE, (tx, key) -> {
            if (wanted.test(key)) {
                tx.trigger(name, key);
            }
        });
        try (worker) {
            awaitNone(name);
        }
        observers.drop(Parked.nameFor(name));
    }

    /** Any client may run a worker, and would be refused only at the end. This asks for the jobs, and changes nothing. */
    private void requireAdmin() {
        AdminRequest question =
                AdminRequest.newBuilder().setJob(JobOrder.getDefaultInstance()).build();
        driver.awaitInTime(engine -> new Orders(engine, driver.timeoutMillis()).give(question, new SecureRandom()));
    }

    private void awaitNone(String name) {
        long fewest = Long.MAX_VALUE;
        long fellAt = 0;
        for (long left; (left = count().getOrDefault(name, 0L)) > 0; Threads.pause(PAUSE_MILLIS)) {
            if (left < fewest) {
                fewest = left;
                fellAt = System.nanoTime();
            } else if (isOverdue(fellAt)) {
                throw new UnavailableException(
                        left + " notifications of " + name + " are still parked: `lhstore observers` shows what fails");
            }
        }
    }

    private boolean isOverdue(long since) {
        return System.nanoTime() - since > TimeUnit.MILLISECONDS.toNanos(driver.timeoutMillis());
    }
}
