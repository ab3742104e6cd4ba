package io.lhstore.client.driver;

import org.jspecify.annotations.Nullable;

/** The calls that an engine has taken and not ended. They are their own links, so listing one needs no memory. For its thread. */
final class Errands {
    private static final int LOOK_MILLIS = 250;

    /** A second in all, for a commit's last question to its primary. Counted in looks, so that no pause uses it up. */
    private static final int MOST_LOOKS_OVERDUE = 4;

    private @Nullable Errand<?> first;
    private long lookAt;

    void add(Errand<?> errand) {
        errand.next = first;
        if (first != null) {
            first.previous = errand;
        }
        first = errand;
    }

    @SuppressWarnings("ReferenceEquality")
    void remove(Errand<?> errand) {
        if (errand.previous != null) {
            errand.previous.next = errand.next;
        } else if (first == errand) {
            first = errand.next;
        }
        if (errand.next != null) {
            errand.next.previous = errand.previous;
        }
        errand.previous = null;
        errand.next = null;
    }

    /** {@link Long#MAX_VALUE} for never. */
    long nextLook() {
        return first == null ? Long.MAX_VALUE : lookAt;
    }

    /** Whether a call has outlived its deadline, which the engine never lets one do that it still knows of. */
    boolean findsDropped(long nowMillis) {
        if (nowMillis < lookAt) {
            return false;
        }
        lookAt = nowMillis + LOOK_MILLIS;
        for (Errand<?> errand = first; errand != null; errand = errand.next) {
            if (errand.dueAt <= nowMillis && ++errand.looksOverdue > MOST_LOOKS_OVERDUE) {
                return true;
            }
        }
        return false;
    }

    /** Needs no memory. */
    void abandonAwaited() {
        for (Errand<?> errand = first; errand != null; errand = errand.next) {
            if (errand instanceof Errand.Awaited) {
                errand.abandon();
            }
        }
    }

    /** If this throws, another call goes on where it was. */
    void abandonAll() {
        for (Errand<?> errand = first; errand != null; errand = first) {
            errand.abandon();
            remove(errand);
        }
    }
}
