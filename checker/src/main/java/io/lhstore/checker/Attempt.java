package io.lhstore.checker;

import io.lhstore.checker.Violation.Promise;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The record of one snapshot, or of one attempt at a transaction. Report a request before it is sent and a reply after
 * it arrives: the order of the calls is the real-time order. A null value is an absent or deleted key.
 *
 * <p>Every attempt must end, by {@link #committed}, {@link #aborted}, {@link #unknown}, {@link #died} or {@link #close};
 * later snapshots aren't checked until it has.
 */
public final class Attempt implements AutoCloseable {
    private record Read(String key, @Nullable String value) {}

    /** Every key under the prefix that is within the bounds is absent, except these. */
    private record Absence(String prefix, Predicate<String> bounds, Set<String> except) {}

    private final History history;
    private final String name;
    final long begunAt;
    final long newestAtBegin;
    private final List<Read> reads = new ArrayList<>();
    private final List<Absence> absences = new ArrayList<>();
    private final NavigableMap<String, @Nullable String> writes = new TreeMap<>();
    private long start;
    private long commit;
    private boolean handedOver;
    private boolean serializable;
    private @Nullable Fate fate;
    private long acknowledgedAt = Long.MAX_VALUE;

    Attempt(History history, String name, long begunAt, long newestAtBegin, long start) {
        this.history = history;
        this.name = name;
        this.begunAt = begunAt;
        this.newestAtBegin = newestAtBegin;
        this.start = start;
    }

    /** The client has asked for a serializable transaction. */
    public void serializable() {
        synchronized (history) {
            serializable = true;
        }
    }

    /** The oracle's answer arrived. */
    public void started(long timestamp) {
        synchronized (history) {
            start = timestamp;
            history.started(this);
        }
    }

    public void read(String key, @Nullable String value) {
        synchronized (history) {
            if (!writes.containsKey(key)) {
                reads.add(new Read(key, value));
            } else if (!Objects.equals(writes.get(key), value)) {
                wrong("read " + key + " = " + value + " after it wrote " + writes.get(key));
            }
        }
    }

    /** A whole listing of the keys that start with {@code prefix}, which must come in order. */
    public void listed(String prefix, List<Map.Entry<String, String>> entries) {
        listed(prefix, _ -> true, entries);
    }

    /** The same for those of the keys that are within some bounds. */
    public void listed(String prefix, Predicate<String> bounds, List<Map.Entry<String, String>> entries) {
        synchronized (history) {
            for (int i = 1; i < entries.size(); i++) {
                if (entries.get(i - 1).getKey().compareTo(entries.get(i).getKey()) > 0) {
                    wrong("listed " + entries.get(i - 1).getKey() + " before "
                            + entries.get(i).getKey());
                }
            }
            complete(prefix, bounds, entries);
        }
    }

    /** A whole scan, in any order. Report the entries of a scan or listing that broke off as single reads. */
    public void scanned(List<Map.Entry<String, String>> entries) {
        synchronized (history) {
            complete("", _ -> true, entries);
        }
    }

    private void complete(String prefix, Predicate<String> bounds, List<Map.Entry<String, String>> entries) {
        Set<String> seen = new HashSet<>();
        for (Map.Entry<String, String> entry : entries) {
            if (!seen.add(entry.getKey())) {
                wrong("got " + entry.getKey() + " twice");
            }
            if (!entry.getKey().startsWith(prefix) || !bounds.test(entry.getKey())) {
                wrong("got " + entry.getKey() + " in a listing of " + prefix);
            }
            read(entry.getKey(), entry.getValue());
        }
        for (String own : writes.keySet()) {
            if (own.startsWith(prefix) && bounds.test(own) && seen.add(own)) {
                read(own, null);
            }
        }
        absences.add(new Absence(prefix, bounds, seen));
    }

    /** A buffered put or deletion. Reads say most about unknown outcomes when no two puts of a key are equal. */
    public void write(String key, @Nullable String value) {
        synchronized (history) {
            writes.put(key, value);
        }
    }

    /** The commit is about to begin. */
    public void committing() {
        synchronized (history) {
            committing(history.newest());
        }
    }

    void committing(long after) {
        synchronized (history) {
            Fate pending = new Fate(toString(), start, after, history::report);
            fate = pending;
            writes.forEach((key, value) -> history.versions(key).add(this, pending, value));
        }
    }

    /** A node may take the commit's timestamp, and so do that even after the client has given up. */
    public void handedOver() {
        synchronized (history) {
            handedOver = true;
        }
    }

    /** The commit was acknowledged, at once or through its handle. Without writes, the timestamp means nothing. */
    public void committed(long timestamp) {
        synchronized (history) {
            if (!writes.isEmpty()) {
                if (commit != timestamp) {
                    commit = timestamp;
                    history.issued(this, timestamp);
                }
                fate().at(timestamp);
                acknowledge();
            }
            history.ended(this);
        }
    }

    /** The client was told, at once or through the handle, that this did not and will not commit. */
    public void aborted() {
        synchronized (history) {
            if (fate != null) {
                fate.cannotCommit(Promise.P2, "reported as aborted");
            }
            history.ended(this);
        }
    }

    /** The client gave up or crashed in mid-commit. {@link #committed} or {@link #aborted} may follow at any time. */
    public void unknown() {
        synchronized (history) {
            if (!handedOver) {
                history.abandoned(fate());
            }
            history.ended(this);
        }
    }

    /** The client stopped on purpose: before it sent the primary's commit, or after that was acknowledged. */
    public void died(boolean primaryCommitted) {
        synchronized (history) {
            if (primaryCommitted) {
                unknown();
                acknowledge();
            } else {
                aborted();
            }
        }
    }

    /** Ends the attempt if nothing else has. A commit that has begun counts as unknown. */
    @Override
    public void close() {
        synchronized (history) {
            if (fate != null && history.isOpen(this)) {
                unknown();
            }
            history.ended(this);
        }
    }

    private void acknowledge() {
        acknowledgedAt = Math.min(acknowledgedAt, history.tick());
        provenCommitted("acknowledged");
    }

    void provenCommitted(String reason) {
        Fate proven = fate();
        if (!proven.committed()) {
            proven.didCommit(reason);
            writes.keySet().forEach(key -> history.versions(key).separate(this, proven));
        }
    }

    boolean acknowledgedBefore(Attempt reader) {
        return acknowledgedAt < reader.begunAt;
    }

    /** Call once every writer that started earlier has ended. Returns the number of keys checked. */
    int checkReads() {
        for (Absence absence : absences) {
            for (String key : history.keysUnder(absence.prefix)) {
                if (absence.bounds.test(key) && !absence.except.contains(key)) {
                    reads.add(new Read(key, null));
                }
            }
        }
        int checked = reads.size();
        for (Read read : reads) {
            Violation violation = history.versions(read.key).read(this, read.value);
            if (violation != null) {
                history.report(violation);
            }
        }
        if (serializable && (writes.isEmpty() || fate != null)) {
            history.dependencies.add(this, writes.isEmpty() ? null : fate, keysRead(), writes.keySet());
        }
        reads.clear();
        absences.clear();
        return checked;
    }

    private Supplier<Set<String>> keysRead() {
        List<String> got = reads.stream().map(Read::key).toList();
        List<Absence> listings = List.copyOf(absences);
        return () -> {
            Set<String> keys = new TreeSet<>(got);
            listings.forEach(listing -> history.keysUnder(listing.prefix).stream()
                    .filter(listing.bounds)
                    .forEach(keys::add));
            return keys;
        };
    }

    /** 0 until the oracle has answered. */
    long start() {
        return start;
    }

    private Fate fate() {
        return Objects.requireNonNull(fate, "committing() comes before an outcome");
    }

    private void wrong(String what) {
        history.report(new Violation(Promise.P2, this + " " + what));
    }

    @Override
    public String toString() {
        return name + "@" + start;
    }
}
