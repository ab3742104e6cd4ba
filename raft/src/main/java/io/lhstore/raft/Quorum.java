package io.lhstore.raft;

import java.util.List;
import java.util.function.ToLongFunction;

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

    /** The highest number that a quorum has reached. */
    static long highest(List<Progress> voters, ToLongFunction<Progress> any, ToLongFunction<Progress> proven) {
        long best = 0;
        for (Progress voter : voters) {
            best = highestIfReached(voters, best, any.applyAsLong(voter), any, proven);
            best = highestIfReached(voters, best, proven.applyAsLong(voter), any, proven);
        }
        return best;
    }

    private static long highestIfReached(
            List<Progress> voters,
            long best,
            long number,
            ToLongFunction<Progress> any,
            ToLongFunction<Progress> proven) {
        if (number <= best) {
            return best;
        }
        int anyCount = 0;
        int provenCount = 0;
        for (Progress voter : voters) {
            anyCount += any.applyAsLong(voter) >= number ? 1 : 0;
            provenCount += proven.applyAsLong(voter) >= number ? 1 : 0;
        }
        return reached(voters.size(), anyCount, provenCount) ? number : best;
    }
}
