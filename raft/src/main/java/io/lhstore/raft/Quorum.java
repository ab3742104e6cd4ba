package io.lhstore.raft;

/**
 * The restart rule's test, for elections, commits and confirmation rounds alike. A replica that restarted may have an
 * old disk, so until it is proven it never stands in for a missing voter.
 */
final class Quorum {
    private Quorum() {}

    static int majority(int voters) {
        return voters / 2 + 1;
    }

    /** Of the voters, {@code any} agree, and {@code proven} of those were proven when they did. */
    static boolean reached(int voters, int any, int proven) {
        return proven >= majority(voters) || any >= Math.min(voters, majority(voters) + 1);
    }
}
