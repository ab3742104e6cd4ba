package io.lhstore.raft;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * The restart rule's test, for elections, commits and confirmation rounds alike. A replica that restarted may have an
 * old disk, so until it is proven it never stands in for a missing voter. One that was emptied is never part of the
 * majority either: all that its word shows is that no voter is missing. Even that is enough only among the
 * present voters: former ones may have any disks.
 */
final class Quorum {
    private Quorum() {}

    static int majority(int voters) {
        return voters / 2 + 1;
    }

    /** Whether voters in these standings are a quorum of so many. */
    static boolean reached(int voters, Collection<Standing> agreeing) {
        int any = agreeing.size() - Collections.frequency(agreeing, Standing.VOID);
        int intact = any - Collections.frequency(agreeing, Standing.EMPTIED);
        return reached(voters, any, intact, Collections.frequency(agreeing, Standing.PROVEN));
    }

    private static boolean reached(int voters, int any, int intact, int proven) {
        int majority = majority(voters);
        return proven >= majority || intact > majority || (any == voters && intact >= majority);
    }

    /** The highest number that a quorum has reached. */
    static long highest(List<Progress> voters, Function<Progress, Reach> reaches) {
        long best = 0;
        for (Progress voter : voters) {
            Reach reach = reaches.apply(voter);
            best = highestIfReached(voters, reaches, best, reach.counted);
            best = highestIfReached(voters, reaches, best, reach.intact);
            best = highestIfReached(voters, reaches, best, reach.proven);
        }
        return best;
    }

    private static long highestIfReached(
            List<Progress> voters, Function<Progress, Reach> reaches, long best, long number) {
        if (number <= best) {
            return best;
        }
        int any = 0;
        int intact = 0;
        int proven = 0;
        for (Progress voter : voters) {
            Reach reach = reaches.apply(voter);
            any += reach.counted >= number ? 1 : 0;
            intact += reach.intact >= number ? 1 : 0;
            proven += reach.proven >= number ? 1 : 0;
        }
        return reached(voters.size(), any, intact, proven) ? number : best;
    }
}
