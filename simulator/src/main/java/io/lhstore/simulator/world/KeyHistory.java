package io.lhstore.simulator.world;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.RollbackMarker;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.protocol.RowMarks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key's versions, newest first, and its markers. Never changed, so copies of a disk can share it. */
record KeyHistory(List<Version> versions, List<RollbackMarker> markers, List<CommitMarker> commits) {
    static final KeyHistory EMPTY = new KeyHistory(List.of(), List.of(), List.of());

    KeyHistory with(Version version) {
        int at = 0;
        while (at < versions.size() && versions.get(at).commit() > version.commit()) {
            at++;
        }
        if (at < versions.size() && versions.get(at).commit() == version.commit()) {
            Version known = versions.get(at);
            Violation.unless(known.equals(version), () -> "two versions share a commit: " + known + ", " + version);
            return this;
        }
        List<Version> more = new ArrayList<>(versions);
        more.add(at, version);
        return new KeyHistory(more, markers, commits);
    }

    KeyHistory withVersions(List<Version> others) {
        return new KeyHistory(others, markers, commits);
    }

    KeyHistory with(RollbackMarker marker) {
        if (markers.contains(marker)) {
            return this;
        }
        List<RollbackMarker> more = new ArrayList<>(markers);
        more.add(marker);
        return new KeyHistory(versions, more, commits);
    }

    KeyHistory with(CommitMarker marker) {
        if (commits.contains(marker)) {
            return this;
        }
        List<CommitMarker> more = new ArrayList<>(commits);
        more.add(marker);
        return new KeyHistory(versions, markers, more);
    }

    @Nullable
    Version read(long before) {
        for (Version version : versions) {
            if (version.commit() < before) {
                return version;
            }
        }
        return null;
    }

    /** Without all that the safe point allows to go. */
    KeyHistory collected(long safePoint, long commitsFrom, long deletionsFrom) {
        if (size() == versions.size()
                && (versions.isEmpty() || versions.getLast().commit() >= safePoint)) {
            return this;
        }
        Version oldestNeeded = read(safePoint);
        List<Version> kept = new ArrayList<>(versions);
        kept.removeIf(version -> version.commit() < safePoint
                && (!version.equals(oldestNeeded)
                        || (version.value() == null
                                && (version.commit() < deletionsFrom || RowMarks.isNeverAskedFor(version.key())))));
        List<RollbackMarker> keptMarkers = new ArrayList<>(markers);
        keptMarkers.removeIf(marker -> marker.start() < safePoint);
        return new KeyHistory(
                kept,
                keptMarkers,
                commits.stream().filter(marker -> marker.start() >= commitsFrom).toList());
    }

    int size() {
        return versions.size() + markers.size() + commits.size();
    }

    List<RowChange> changes() {
        List<RowChange> changes = new ArrayList<>(versions.reversed());
        changes.addAll(markers);
        changes.addAll(commits);
        return changes;
    }

    static int bytes(Version version) {
        return version.key().size()
                + (version.value() == null ? 0 : version.value().size());
    }
}
