package io.lhstore.core.txn;

import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Response.Code;
import org.jspecify.annotations.NullMarked;

/**
 * Refuses a commit timestamp that is far ahead of the oracle. A node cleans up nothing that it wrote after such a
 * version until the safe point has passed it. The clock only spares the question, and never causes a refusal.
 */
@NullMarked
final class CommitCheck {
    private static final long MOST_AHEAD = Timestamps.ofMillis(600_000);

    private final Tenure tenure;
    private final OracleWatch oracle;

    CommitCheck(Tenure tenure, OracleWatch oracle) {
        this.tenure = tenure;
        this.oracle = oracle;
    }

    boolean isPlausible(long commit) {
        long least = commit - MOST_AHEAD;
        return least <= oracle.newest()
                || least <= Timestamps.ofMillis(tenure.context().clock.wall());
    }

    /** If true, the call is refused once the oracle has answered, or else {@code again} runs. */
    boolean putsOff(Call call, Runnable again) {
        long commit = call.request().getCommit().getCommit();
        if (isPlausible(commit)) {
            return false;
        }
        oracle.fresh(tenure, _ -> {
            if (call.isAnswered()) {
                return;
            } else if (commit - MOST_AHEAD > oracle.newest()) {
                call.reply(Code.INVALID, "the oracle has not issued the commit timestamp");
            } else {
                again.run();
            }
        });
        return true;
    }
}
