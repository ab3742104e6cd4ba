package io.lhstore.checker;

import io.lhstore.checker.Violation.Promise;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the outcome of one writer. Replies and reads only ever add to it, so an unknown outcome needs no
 * search: the history is wrong once the writer must have committed and no commit timestamp is left for it.
 */
final class Fate {
    /** If the writer committed, its commit timestamp is on one side of this. */
    private record Bound(long timestamp, Promise promise, String reason) {}

    final long start;
    private final String name;
    private final Consumer<Violation> violations;
    private Bound earliest;
    private Bound latest = new Bound(Long.MAX_VALUE, Promise.P2, "no limit");
    private @Nullable String whyCommitted;
    private @Nullable Bound whyNot;
    private boolean reported;

    Fate(String name, long start, long after, Consumer<Violation> violations) {
        this.name = name;
        this.start = start;
        this.violations = violations;
        earliest = new Bound(after + 1, Promise.P6, "its commit began after " + after + " was issued");
    }

    boolean committed() {
        return whyCommitted != null;
    }

    long earliest() {
        return earliest.timestamp;
    }

    boolean mayBeVisibleAt(long snapshot) {
        return whyNot == null && earliest.timestamp <= latest.timestamp && earliest.timestamp < snapshot;
    }

    boolean mustBeVisibleAt(long snapshot) {
        return committed() && latest.timestamp < snapshot;
    }

    void didCommit(String reason) {
        if (whyCommitted == null) {
            whyCommitted = reason;
        }
        judge();
    }

    void cannotCommit(Promise promise, String reason) {
        if (whyNot == null) {
            whyNot = new Bound(0, promise, reason);
        }
        judge();
    }

    void notBefore(long timestamp, Promise promise, String reason) {
        if (timestamp > earliest.timestamp) {
            earliest = new Bound(timestamp, promise, reason);
            judge(promise);
        }
    }

    void before(long timestamp, Promise promise, String reason) {
        if (timestamp - 1 < latest.timestamp) {
            latest = new Bound(timestamp - 1, promise, reason);
            judge(promise);
        }
    }

    void at(long commit) {
        // The bound that the timestamp breaks names the promise.
        if (commit < earliest.timestamp) {
            before(commit + 1, earliest.promise, "reported");
        } else {
            notBefore(commit, latest.promise, "reported");
            before(commit + 1, Promise.P2, "reported");
        }
    }

    private void judge() {
        judge(latest.promise);
    }

    private void judge(Promise ifNoTimestampFits) {
        if (!reported && committed() && (whyNot != null || earliest.timestamp > latest.timestamp)) {
            reported = true;
            violations.accept(new Violation(whyNot != null ? whyNot.promise : ifNoTimestampFits, toString()));
        }
    }

    @Override
    public String toString() {
        String when = earliest.timestamp == latest.timestamp
                ? "commit " + earliest.timestamp
                : "commit at least %d (%s) and at most %d (%s)"
                        .formatted(earliest.timestamp, earliest.reason, latest.timestamp, latest.reason);
        return name + " [" + (committed() ? "committed (" + whyCommitted + ")" : "not known to have committed")
                + (whyNot != null ? "; can't have committed (" + whyNot.reason + ")" : "; " + when) + "]";
    }
}
