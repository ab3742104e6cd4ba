package io.lhstore.core.txn.view;

/**
 * How far back a bucket's records of transactions go. Each bound is compared with a transaction's start.
 *
 * @param safePoint clean-up may have taken versions and markers below it
 * @param horizon no snapshot is answered below it, and no lock taken
 * @param fence no lock is taken below it, as of the last applied entry
 * @param doubt below it, a commit may have been lost with a majority of the replicas
 * @param wholeFrom below it, a commit may have been cleared with an undone restore
 * @param listedFrom from it on, a commit is among the kept outcomes
 * @param excusedFrom from it on, a commit that may have a lock in an excused bucket has a marker
 */
public record Records(
        long safePoint, long horizon, long fence, long doubt, long wholeFrom, long listedFrom, long excusedFrom) {
    public long oldest() {
        return Math.max(safePoint, horizon);
    }

    /** Whether it can get no lock any more, which even a deposed leader knows from its log, and no commit of it was cleared. */
    public boolean areFinal(long start) {
        return start < Math.max(fence, horizon) && start >= wholeFrom;
    }
}
