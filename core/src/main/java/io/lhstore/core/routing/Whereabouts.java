package io.lhstore.core.routing;

/** Where a call's request is. It begins here, and may be announced several times, but is forwarded only once. */
sealed interface Whereabouts {
    enum Here implements Whereabouts {
        ARRIVED,
        /** It has used up its forwards, and come back unserved. */
        TAKEN_BACK
    }

    /** This node waits for another's answer. */
    sealed interface Away extends Whereabouts {
        Trip trip();
    }

    /** Only word of it has gone, so it can still go to whichever node turns out to lead. */
    record Announced(Trip trip) implements Away {}

    record Forwarded(Trip trip) implements Away {}

    /** It has gone to a sibling, which counts as no forward. */
    record Passed(Trip trip) implements Away {}

    /** The view is the version of the table that it went by. */
    record Trip(int node, long id, long beganAt, long view) {}
}
