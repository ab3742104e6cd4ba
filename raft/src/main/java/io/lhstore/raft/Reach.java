package io.lhstore.raft;

/** The highest index or round that one replica has agreed to, in each {@link Standing} or a better one. */
final class Reach {
    long any;
    long intact;
    long vetted;
    long proven;

    private long boot;

    /** The first number that was given out after {@link #boot} was heard of. Unproven answers count from here on. */
    private long since;

    /** Call before an unproven answer is counted. Returns whether it is the first in a row from that start. */
    boolean meet(long answeringBoot, long nextNumber) {
        if (boot == answeringBoot) {
            return false;
        }
        boot = answeringBoot;
        since = nextNumber;
        return true;
    }

    Standing standingAt(long number) {
        if (number <= proven) {
            return Standing.PROVEN;
        }
        if (number < since || number > any) {
            return Standing.VOID;
        }
        return number <= vetted ? Standing.RESTARTED : number <= intact ? Standing.UNVETTED : Standing.EMPTIED;
    }

    void raise(long number, Standing standing) {
        any = Math.max(any, number);
        if (standing.isIntact()) {
            intact = Math.max(intact, number);
        }
        if (standing.isVetted()) {
            vetted = Math.max(vetted, number);
        }
        if (standing == Standing.PROVEN) {
            proven = Math.max(proven, number);
        }
    }

    void lower(long number) {
        any = Math.min(any, number);
        intact = Math.min(intact, number);
        vetted = Math.min(vetted, number);
        proven = Math.min(proven, number);
    }
}
