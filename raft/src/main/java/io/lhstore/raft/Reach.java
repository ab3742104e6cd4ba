package io.lhstore.raft;

/** The highest index or round that one replica has agreed to, in each {@link Standing} or a better one. */
final class Reach {
    long any;
    long counted;
    long intact;
    long proven;

    void raise(long number, Standing standing) {
        any = Math.max(any, number);
        if (standing != Standing.VOID) {
            counted = Math.max(counted, number);
        }
        if (standing.compareTo(Standing.EMPTIED) > 0) {
            intact = Math.max(intact, number);
        }
        if (standing == Standing.PROVEN) {
            proven = Math.max(proven, number);
        }
    }

    void lower(long number) {
        any = Math.min(any, number);
        counted = Math.min(counted, number);
        intact = Math.min(intact, number);
        proven = Math.min(proven, number);
    }
}
