package io.lhstore.checker;

import io.lhstore.checker.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one key. Committed writers of a key never overlap, so the order of their starts is the order of the
 * versions, even where a commit timestamp is unknown.
 */
final class Versions {
    private record Write(
            Attempt writer, Fate fate, @Nullable String value) {}

    private final String key;
    private final NavigableMap<Long, Write> byStart = new TreeMap<>();

    Versions(String key) {
        this.key = key;
    }

    void add(Attempt writer, Fate fate, @Nullable String value) {
        byStart.put(fate.start, new Write(writer, fate, value));
        separate(writer, fate);
    }

    /** First committer wins: keeps a writer apart from its neighbours, as far as the nearest committed ones. */
    void separate(Attempt writer, Fate fate) {
        for (Write earlier : byStart.headMap(fate.start, false).reversed().values()) {
            separate(earlier.writer, earlier.fate, writer, fate);
            if (earlier.fate.committed()) {
                break;
            }
        }
        for (Write later : byStart.tailMap(fate.start, false).values()) {
            separate(writer, fate, later.writer, later.fate);
            if (later.fate.committed()) {
                break;
            }
        }
    }

    private void separate(Attempt first, Fate firstFate, Attempt second, Fate secondFate) {
        if (secondFate.committed()) {
            firstFate.before(secondFate.start, Promise.P3, second + " committed " + key + " too");
        } else if (firstFate.committed() && firstFate.earliest() > secondFate.start) {
            secondFate.cannotCommit(Promise.P3, first + " committed " + key + " after this one started");
        }
    }

    /** Learns what the read says about undecided writers, or returns why no outcome of theirs explains it. */
    @Nullable
    Violation read(Attempt reader, @Nullable String value) {
        long snapshot = reader.start();
        List<Write> sources = new ArrayList<>();
        List<Write> passedOver = new ArrayList<>();
        Write certain = null;
        for (Write write : byStart.headMap(snapshot, false).reversed().values()) {
            boolean must = write.fate.mustBeVisibleAt(snapshot);
            if (must || write.fate.mayBeVisibleAt(snapshot)) {
                if (Objects.equals(write.value, value)) {
                    sources.add(write);
                } else if (sources.isEmpty()) {
                    passedOver.add(write);
                }
            }
            if (must) {
                certain = write;
                break;
            }
        }
        boolean neverWritten = certain == null && value == null;
        if (sources.isEmpty() && !neverWritten) {
            return wrongRead(reader, value, certain);
        }
        for (Write write : passedOver) {
            write.fate.notBefore(snapshot, Promise.P2, reader + " didn't see it in " + key);
        }
        if (sources.size() == 1 && !neverWritten && !sources.getFirst().fate.mustBeVisibleAt(snapshot)) {
            Write source = sources.getFirst();
            String reason = reader + " saw it in " + key;
            source.fate.before(snapshot, Promise.P2, reason);
            source.writer.provenCommitted(reason);
        }
        return null;
    }

    private Violation wrongRead(Attempt reader, @Nullable String value, @Nullable Write due) {
        Write source = byStart.reversed().values().stream()
                .filter(write -> value != null && value.equals(write.value))
                .findFirst()
                .orElse(null);
        boolean lost = due != null
                && due.writer.acknowledgedBefore(reader)
                && (source == null ? value == null : source.fate.committed() && source.fate.start < due.fate.start);
        return new Violation(
                lost ? Promise.P1 : Promise.P2,
                reader + " read " + key + " = " + value + (source == null ? "" : " from " + source.fate) + ", not "
                        + (due == null ? "null" : due.value + " from " + due.fate));
    }

    /** A writer that surely committed between the start and the commit of that one, or null. */
    @Nullable
    Fate committedDuring(Fate other) {
        for (Write write : byStart.headMap(other.earliest(), false).reversed().values()) {
            if (write.fate != other && write.fate.mustBeVisibleAt(other.earliest())) {
                return write.fate.mayBeVisibleAt(other.start) ? null : write.fate;
            }
        }
        return null;
    }

    /** Drops what no snapshot from {@code horizon} on can see. Returns whether nothing is left. */
    boolean forgetBelow(long horizon) {
        for (Write write : byStart.headMap(horizon, false).reversed().values()) {
            if (write.fate.mustBeVisibleAt(horizon)) {
                byStart.headMap(write.fate.start, write.value == null).clear();
                break;
            }
        }
        byStart.headMap(horizon).values().removeIf(write -> !write.fate.mayBeVisibleAt(Long.MAX_VALUE));
        return byStart.isEmpty();
    }

    int size() {
        return byStart.size();
    }
}
