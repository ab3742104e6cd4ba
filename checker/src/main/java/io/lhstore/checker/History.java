package io.lhstore.checker;

import io.lhstore.checker.Violation.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks everything that clients did to a set of keys that started out absent: snapshot isolation (write skew is
 * allowed, unless they are serializable), real-time order, atomicity, durability and timestamps. Keys and values are strings of the caller's choice,
 * such as {@code row + "/" + column}. Thread-safe.
 *
 * <p>The check is exact, with one exception: where a read could come from several writes whose outcomes were never
 * learned (two deletions, say), it is accepted without deciding between them.
 */
public final class History {
    private static final int MAX_FORWARDS = 2;
    private static final int MAX_VIOLATIONS = 100;

    private record Abandoned(Fate fate, long at) {}

    private final NavigableMap<String, Versions> keys = new TreeMap<>();
    private final NavigableSet<Long> timestamps = new TreeSet<>();
    private final Set<Attempt> open = new LinkedHashSet<>();
    private final PriorityQueue<Attempt> unchecked =
            new PriorityQueue<>(Comparator.comparingLong(Attempt::start).thenComparingLong(attempt -> attempt.begunAt));
    private final Deque<Abandoned> abandoned = new ArrayDeque<>();
    private final List<Violation> violations = new ArrayList<>();
    final Dependencies dependencies = new Dependencies(this);
    private long events;
    private long newest;
    private long forgotten;
    private long readsChecked;

    /** A client is about to ask for a start timestamp. */
    public synchronized Attempt begin(String client) {
        return open(client, 0);
    }

    /** A client is about to read at a timestamp from {@link #oldest()} to one above {@link #newest()}. */
    public synchronized Attempt beginAt(String client, long timestamp) {
        if (timestamp <= 0 || timestamp < forgotten || timestamp > newest + 1) {
            throw new IllegalArgumentException(timestamp + " is outside " + forgotten + " to " + (newest + 1));
        }
        return open(client, timestamp);
    }

    private Attempt open(String client, long start) {
        Attempt attempt = new Attempt(this, client, tick(), newest, start);
        open.add(attempt);
        return attempt;
    }

    /** A backup was restored, with this commit timestamp, into a cluster that had no key. It may be told at any time. */
    public synchronized void restored(Map<String, String> backup, long commit) {
        Attempt restore = new Attempt(this, "restore", tick(), 0, commit - 1);
        open.add(restore);
        issued(restore, commit - 1);
        restore.scanned(List.of());
        backup.forEach(restore::write);
        restore.committing(commit - 1);
        restore.committed(commit);
    }

    /** A reply said that its request had been forwarded this often. */
    public synchronized void forwarded(String request, long forwards) {
        if (forwards > MAX_FORWARDS) {
            report(new Violation(Promise.P4, request + " took " + forwards + " forwards"));
        }
    }

    /** Checks the reads that no open attempt can affect, and returns the first violations so far. */
    public synchronized List<Violation> check() {
        long settled = settledBelow();
        while (!unchecked.isEmpty() && unchecked.element().start() <= settled) {
            readsChecked += unchecked.remove().checkReads();
        }
        return List.copyOf(violations);
    }

    /** Closes the open attempts and checks everything. A last scan before this shows whether anything was lost. */
    public synchronized List<Violation> finish() {
        List.copyOf(open).forEach(Attempt::close);
        check();
        dependencies.check();
        return List.copyOf(violations);
    }

    /** Checks, and then frees what only snapshots below {@code timestamp} need, so that a long run's memory is level. */
    public synchronized void forgetBelow(long timestamp) {
        check();
        dependencies.check();
        forgotten = Math.max(forgotten, Math.min(timestamp, settledBelow()));
        dependencies.forgetBelow(forgotten);
        timestamps.headSet(forgotten).clear();
        keys.values().removeIf(versions -> versions.forgetBelow(forgotten));
    }

    /** The highest timestamp that any client has received. */
    public synchronized long newest() {
        return newest;
    }

    /** The lowest timestamp at which reads can still be checked. */
    public synchronized long oldest() {
        return forgotten;
    }

    /** Keys whose value or absence has been checked. */
    public synchronized long readsChecked() {
        return readsChecked;
    }

    synchronized int writesRemembered() {
        return keys.values().stream().mapToInt(Versions::size).sum();
    }

    private long settledBelow() {
        return open.stream()
                .mapToLong(attempt -> attempt.start() != 0 ? attempt.start() : attempt.newestAtBegin + 1)
                .min()
                .orElse(newest + 1);
    }

    long tick() {
        return ++events;
    }

    void started(Attempt attempt) {
        if (attempt.start() <= attempt.newestAtBegin) {
            report(new Violation(Promise.P6, attempt + " began after " + attempt.newestAtBegin + " was issued"));
        }
        issued(attempt, attempt.start());
        // A client that has given up takes no more timestamps.
        while (!abandoned.isEmpty() && abandoned.element().at < attempt.begunAt) {
            abandoned.remove().fate.before(attempt.start(), Promise.P6, attempt + " began after it was abandoned");
        }
    }

    void issued(Attempt attempt, long timestamp) {
        if (!timestamps.add(timestamp)) {
            report(new Violation(Promise.P6, attempt + " got " + timestamp + ", which had been issued before"));
        }
        newest = Math.max(newest, timestamp);
    }

    void abandoned(Fate fate) {
        abandoned.add(new Abandoned(fate, tick()));
    }

    boolean isOpen(Attempt attempt) {
        return open.contains(attempt);
    }

    void ended(Attempt attempt) {
        if (open.remove(attempt) && attempt.start() != 0) {
            unchecked.add(attempt);
        }
    }

    Versions versions(String key) {
        return keys.computeIfAbsent(key, Versions::new);
    }

    List<String> keysUnder(String prefix) {
        return keys.tailMap(prefix).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .toList();
    }

    void report(Violation violation) {
        if (violations.size() < MAX_VIOLATIONS) {
            violations.add(violation);
        }
    }
}
