package io.lhstore.core.admission;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Lets batch requests in a few at a time while others are at work, so that no turn grows long. Their names take turns.
 * What ends a transaction never waits here.
 */
final class BatchLine {
    /** The work of one turn, if turns come often enough to use up the share. */
    private static final int SLICE = 32;

    private final Queue<Account> names = new ArrayDeque<>();
    private double perTick = Double.POSITIVE_INFINITY;
    private double credit;

    void add(Account account, Claim claim) {
        if (account.held.isEmpty()) {
            names.add(account);
        }
        claim.held = true;
        account.held.add(claim);
    }

    /** @param perTick the work that all batch names may do together, which may be infinite */
    void tick(double perTick, long millis) {
        this.perTick = perTick;
        credit = Double.isInfinite(perTick) ? 0 : Math.min(credit + perTick, 2 * perTick);
        for (Account account : names) {
            account.waitedMillis.count += millis * account.held.size();
        }
    }

    /** The router sends back what has waited too long, and such requests would pile up behind older transactions'. */
    void dropAnswered() {
        names.removeIf(account -> account.held.removeIf(Claim::isAnswered) && account.held.isEmpty());
    }

    /** Once in each turn. */
    void release() {
        double left = Double.isInfinite(perTick) ? perTick : Math.min(credit, Math.max(SLICE, credit - perTick));
        while (left > 0 && !names.isEmpty()) {
            Account account = names.remove();
            Claim claim = account.held.remove();
            if (!account.held.isEmpty()) {
                names.add(account);
            }
            claim.held = false;
            if (!claim.isAnswered()) {
                left -= claim.work();
                credit -= claim.work();
                claim.resume();
            }
        }
    }

    /** For work that showed only in an answer. */
    void charge(long work) {
        credit -= work;
    }
}
