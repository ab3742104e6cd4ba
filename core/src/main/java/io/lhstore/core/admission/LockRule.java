package io.lhstore.core.admission;

/**
 * Whose locks a node has memory for, by their starts. 0 stands for no such bound.
 *
 * @param favoured transactions up to this one go on, and the others wait
 * @param cutoff all that are not favoured wait, and those after this one give up their locks
 */
record LockRule(long favoured, long cutoff) {
    static final LockRule OPEN = new LockRule(0, 0);

    boolean admits(long start) {
        return start <= favoured || equals(OPEN);
    }

    /** Whether one that is not admitted may have {@link SmallLocks}. A node that is full favours nobody. */
    boolean admitsSmall(long start) {
        return favoured != 0 && !turnsBack(start);
    }

    boolean turnsBack(long start) {
        return cutoff != 0 && start > cutoff;
    }
}
