package io.lhstore.bench.chaos;

import io.lhstore.checker.Attempt;
import io.lhstore.checker.History;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Isolation;
import io.lhstore.client.Outcome;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.testing.Crashes;
import io.lhstore.protocol.Timestamps;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** One client thread, which uses the public API in every way that it can and records all of it. */
final class Worker {
    /** How far back snapshots go in short spells, to race the clean-up. All the time, they would only hold it up. */
    static final long PAST = Timestamps.ofMillis(45_000);

    private static final long RECENT = Timestamps.ofMillis(3000);

    /** Well beyond the retention time and a step of the safe point. */
    private static final int LONGEST_LINGER_SECONDS = 10;

    private record Unsettled(Attempt attempt, String handle) {}

    private final String name;
    private final Store store;
    private final boolean coordinated;
    private final History history;
    private final KeySpace keys;
    private final Journal journal;
    private final Deque<Unsettled> unsettled = new ArrayDeque<>();
    private long lastCommit;

    Worker(String name, Store store, boolean coordinated, History history, KeySpace keys, Journal journal) {
        this.name = name;
        this.store = store;
        this.coordinated = coordinated;
        this.history = history;
        this.keys = keys;
        this.journal = journal;
    }

    void step() {
        int draw = ThreadLocalRandom.current().nextInt(1000);
        if (draw < 400) {
            tolerate(this::transact);
        } else if (draw < 700) {
            tolerate(() -> keepingItsSnapshot(_ -> commitOnce()));
        } else if (draw < 703) {
            tolerate(() -> keepingItsSnapshot(_ -> die()));
        } else if (draw < 800) {
            tolerate(this::readThePast);
        } else if (draw < 820) {
            tolerate(this::settle);
        } else {
            tolerate(() -> keepingItsSnapshot(contact -> readSnapshot(contact, draw == 999)));
        }
    }

    /** Returns whether the action went through. Only the errors that the API names may stop it. */
    boolean tolerate(Runnable action) {
        try {
            action.run();
            return true;
        } catch (ConflictException e) {
            journal.count("conflict");
        } catch (UnavailableException e) {
            journal.count("unavailable");
        } catch (SnapshotTooOldException e) {
            journal.count("too old");
        } catch (CommitUnknownException e) {
            journal.count("unknown");
        }
        return false;
    }

    /** For an action that takes a new snapshot. */
    private static void keepingItsSnapshot(Consumer<Contact> action) {
        Contact contact = new Contact();
        try {
            action.accept(contact);
        } catch (RuntimeException e) {
            throw contact.judge(e);
        }
    }

    /** Each run of the function is an attempt. Its record begins ahead, since the store takes the timestamps. */
    void transact() {
        Deque<Attempt> attempts = new ArrayDeque<>();
        attempts.add(history.begin(name));
        try {
            Isolation isolation = anyIsolation();
            Transaction last = store.transact(isolation, transaction -> {
                if (attempts.size() > 1) {
                    attempts.remove().aborted();
                    journal.count("rerun");
                }
                attempts.add(history.begin(name));
                prepare(transaction, isolation, attempts.element());
                return transaction;
            });
            committed(attempts.element(), last.commitTimestamp());
        } catch (RuntimeException e) {
            failed(attempts.element(), e);
            throw e;
        } finally {
            attempts.forEach(Attempt::close);
        }
    }

    private void commitOnce() {
        Attempt attempt = history.begin(name);
        Isolation isolation = anyIsolation();
        try (Transaction transaction = store.begin(isolation)) {
            prepare(transaction, isolation, attempt);
            committed(attempt, transaction.commit());
        } catch (RuntimeException e) {
            failed(attempt, e);
            throw e;
        }
    }

    private void die() {
        Crashes.Stage[] stages = Crashes.Stage.values();
        Crashes.Stage stage = stages[ThreadLocalRandom.current().nextInt(stages.length)];
        Attempt attempt = history.begin(name);
        Isolation isolation = anyIsolation();
        try (Transaction transaction = store.begin(isolation)) {
            prepare(transaction, isolation, attempt);
            String handle = Crashes.dieAt(transaction, stage);
            attempt.died(stage == Crashes.Stage.PRIMARY_COMMITTED);
            unsettled.add(new Unsettled(attempt, handle));
            journal.count("died");
        } catch (RuntimeException e) {
            failed(attempt, e);
            throw e;
        }
    }

    private static Isolation anyIsolation() {
        return ThreadLocalRandom.current().nextBoolean() ? Isolation.SERIALIZABLE : Isolation.SNAPSHOT;
    }

    private void prepare(Transaction transaction, Isolation isolation, Attempt attempt) {
        if (isolation == Isolation.SERIALIZABLE) {
            attempt.serializable();
        }
        attempt.started(transaction.timestamp());
        new Observer(keys, attempt).readAndWriteSome(transaction);
        attempt.committing();
    }

    private void committed(Attempt attempt, long timestamp) {
        attempt.committed(timestamp);
        lastCommit = timestamp;
        journal.count("committed");
    }

    /** Any error but "unknown" promises that nothing was committed. */
    private void failed(Attempt attempt, RuntimeException error) {
        if (error instanceof CommitUnknownException unknown) {
            if (coordinated) {
                attempt.handedOver();
            }
            attempt.unknown();
            unsettled.add(new Unsettled(attempt, unknown.handle()));
        } else {
            attempt.aborted();
        }
    }

    private void settle() {
        Unsettled oldest = unsettled.poll();
        if (oldest != null) {
            Outcome outcome = store.outcome(oldest.handle);
            if (outcome.committed()) {
                oldest.attempt.committed(outcome.commitTimestamp());
            } else {
                oldest.attempt.aborted();
            }
            journal.count(outcome.committed() ? "settled as committed" : "settled as aborted");
        }
    }

    private void readSnapshot(Contact contact, boolean linger) {
        try (Attempt attempt = history.begin(name);
                Snapshot snapshot = store.snapshot()) {
            attempt.started(snapshot.timestamp());
            Observer observer = new Observer(keys, attempt);
            observer.readSome(snapshot);
            for (int seconds = linger ? ThreadLocalRandom.current().nextInt(LONGEST_LINGER_SECONDS) : 0;
                    seconds > 0;
                    seconds--) {
                Patience.sleep(Duration.ofSeconds(1));
                contact.renew(store::timestamp);
            }
            observer.readSome(snapshot);
        }
    }

    /** At a commit's own timestamp, just above it, or anywhere in the recent past. */
    private void readThePast() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long timestamp;
        Attempt attempt;
        synchronized (history) {
            boolean far = history.newest() % PAST < PAST / 10;
            long earliest = history.newest() - random.nextLong(far ? PAST : RECENT);
            long wanted = random.nextBoolean() ? Math.max(earliest, lastCommit + random.nextInt(2)) : earliest;
            timestamp = Math.max(wanted, Math.max(1, history.oldest()));
            attempt = history.beginAt(name, timestamp);
        }
        try (attempt;
                Snapshot snapshot = store.snapshotAt(timestamp)) {
            new Observer(keys, attempt).readSome(snapshot);
        }
    }

    void scan() {
        try (Attempt attempt = history.begin(name);
                Snapshot snapshot = store.snapshot()) {
            attempt.started(snapshot.timestamp());
            new Observer(keys, attempt).scan(snapshot);
            journal.count("scan");
        }
    }
}
