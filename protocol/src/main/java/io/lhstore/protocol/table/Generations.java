package io.lhstore.protocol.table;

/**
 * A group that is rebuilt after the loss of its majority starts a generation: its indexes and terms jump beyond any that
 * the old history can reach. To Raft, a replica of that history is then merely far behind.
 */
public final class Generations {
    private static final int INDEX_BITS = 40;

    /** The highest that keeps indexes positive. */
    public static final int LAST = of(Long.MAX_VALUE) - 1;

    private Generations() {}

    public static int of(long index) {
        return (int) (index >>> INDEX_BITS);
    }

    /** Its first index and term, and the first table version if it rebuilds the control group. */
    public static long first(int generation) {
        return (long) generation << INDEX_BITS;
    }

    /** The first index of the generation that this one is in. */
    public static long origin(long index) {
        return first(of(index));
    }

    /** Whether the first index belongs to a history that the second's has replaced. */
    public static boolean isReplaced(long index, long by) {
        return of(index) < of(by);
    }
}
