package io.lhstore.core.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.txn.Verdict.Trace;
import io.lhstore.core.txn.view.Records;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Request.Check;
import io.lhstore.protocol.wire.Request.Check.Abort;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row names the bounds that lie above the transaction's start, and what else is so. All other bounds are at or below it. */
class VerdictTest {
    private static final long START = 100;
    private static final long ABOVE = 200;
    private static final List<String> FACTS =
            List.of("safe", "horizon", "fence", "doubt", "cleared", "excused", "listed", "silent", "recent");

    enum Asker {
        /** The owner's decision. */
        COMMITTER,
        /** The owner giving up, or whoever has its handle. */
        OWNER,
        /** A leader with a young lock. */
        WAITER,
        /** A leader with an old lock. */
        RESOLVER,
        /** The same in a rebuilt bucket, which may have missed that lock's end. */
        REBUILT,
        RECOVERY
    }

    @ParameterizedTest(name = "{0} finds {1} with [{2}]: {3}")
    @CsvSource(delimiter = '|', emptyValue = "", textBlock = """
            # A lock is decided by whoever may, however old it is.
            COMMITTER | PRIMARY_LOCK   | ''                          | COMMIT
            COMMITTER | PRIMARY_LOCK   | silent safe fence           | COMMIT
            OWNER     | PRIMARY_LOCK   | ''                          | ROLL_BACK
            RECOVERY  | PRIMARY_LOCK   | fence                       | ROLL_BACK
            WAITER    | PRIMARY_LOCK   | ''                          | UNDECIDED
            RESOLVER  | PRIMARY_LOCK   | ''                          | UNDECIDED
            WAITER    | PRIMARY_LOCK   | silent                      | EXPIRE
            COMMITTER | SECONDARY_LOCK | ''                          | NOT_PRIMARY
            # A missing lock may be late.
            COMMITTER | NONE           | ''                          | ROLL_BACK
            OWNER     | NONE           | ''                          | ROLL_BACK
            OWNER     | NONE           | fence                       | ROLL_BACK
            WAITER    | NONE           | silent                      | UNDECIDED
            RESOLVER  | NONE           | ''                          | UNDECIDED
            RESOLVER  | NONE           | silent                      | ROLL_BACK
            # A record is repeated.
            OWNER     | COMMIT         | safe fence horizon doubt    | TELL
            COMMITTER | ROLLBACK       | safe fence                  | TELL
            # After a recovery, only a commit is sure.
            COMMITTER | PRIMARY_LOCK   | doubt horizon               | IN_DOUBT
            RESOLVER  | PRIMARY_LOCK   | doubt horizon silent        | IN_DOUBT
            OWNER     | ROLLBACK       | doubt horizon               | IN_DOUBT
            COMMITTER | ROLLBACK       | doubt horizon               | IN_DOUBT
            RESOLVER  | ROLLBACK       | doubt horizon               | TELL
            RECOVERY  | ROLLBACK       | doubt horizon               | TELL
            OWNER     | NONE           | doubt                       | IN_DOUBT
            RESOLVER  | NONE           | doubt horizon               | FORGOTTEN
            RECOVERY  | OLDER_VALUE    | doubt safe fence            | FORGOTTEN
            # Below the safe point, no trace proves nothing by itself.
            OWNER     | NONE           | safe fence                  | FORGOTTEN
            COMMITTER | NONE           | safe fence excused          | FORGOTTEN
            RESOLVER  | NONE           | safe fence                  | FORGOTTEN
            REBUILT   | NONE           | safe fence excused          | FORGOTTEN
            RESOLVER  | NONE           | safe fence excused          | NEVER_COMMITS
            OWNER     | NONE           | safe fence recent           | NEVER_COMMITS
            # A deposed or excused leader may lack the fence, and its successor have taken the lock.
            RESOLVER  | NONE           | safe excused                | FORGOTTEN
            OWNER     | NONE           | safe recent                 | FORGOTTEN
            RECOVERY  | NONE           | safe                        | FORGOTTEN
            # Owners have the kept outcomes searched.
            OWNER     | NONE           | safe fence listed           | READ_LIST
            COMMITTER | NONE           | safe fence listed           | READ_LIST
            RESOLVER  | NONE           | safe fence listed           | FORGOTTEN
            OWNER     | NONE           | safe fence listed doubt     | FORGOTTEN
            OWNER     | UNLISTED       | safe fence listed           | NEVER_COMMITS
            OWNER     | UNLISTED       | safe fence                  | FORGOTTEN
            OWNER     | UNLISTED       | safe listed                 | FORGOTTEN
            OWNER     | UNLISTED       | safe fence listed cleared   | FORGOTTEN
            OWNER     | LIST_GONE      | safe fence listed           | FORGOTTEN
            # A recovery tries the key's value before it gives up.
            RECOVERY  | NONE           | safe fence                  | READ_VALUE
            RECOVERY  | OLDER_VALUE    | safe fence                  | NEVER_COMMITS
            RECOVERY  | NO_OLDER_VALUE | safe fence                  | FORGOTTEN
            # A restore, a refill and a promotion raise the horizon. Only an undone one takes records.
            OWNER     | NONE           | horizon                     | NEVER_COMMITS
            COMMITTER | NONE           | horizon                     | NEVER_COMMITS
            OWNER     | NONE           | horizon cleared             | FORGOTTEN
            OWNER     | NONE           | horizon safe                | FORGOTTEN
            OWNER     | NONE           | horizon cleared safe recent | FORGOTTEN
            RESOLVER  | NONE           | horizon cleared             | NEVER_COMMITS
            RECOVERY  | NONE           | horizon cleared             | NEVER_COMMITS
            """)
    void judges(Asker asker, Trace trace, String facts, Verdict expected) {
        List<String> named = facts.isEmpty() ? List.of() : List.of(facts.split(" ", -1));
        assertThat(FACTS).containsAll(named);

        assertThat(verdict(asker, trace, named)).isEqualTo(expected);
    }

    @Test
    void nothingUndoesACommitOrMakesOneWithoutItsLock() {
        for (int chosen = 0; chosen < 1 << FACTS.size(); chosen++) {
            int bits = chosen;
            List<String> facts = FACTS.stream()
                    .filter(fact -> (bits >> FACTS.indexOf(fact) & 1) != 0)
                    .toList();
            for (Asker asker : Asker.values()) {
                for (Trace trace : Trace.values()) {
                    Verdict verdict = verdict(asker, trace, facts);
                    boolean mayCommit = asker == Asker.COMMITTER && trace == Trace.PRIMARY_LOCK;
                    assertThat(verdict == Verdict.COMMIT).isEqualTo(mayCommit && !facts.contains("doubt"));
                    assertThat(trace != Trace.COMMIT || verdict == Verdict.TELL).isTrue();
                    if (facts.contains("doubt")) {
                        assertThat(verdict).isIn(Verdict.TELL, Verdict.IN_DOUBT, Verdict.FORGOTTEN);
                    }
                }
            }
        }
    }

    private static Verdict verdict(Asker asker, Trace trace, List<String> facts) {
        Records records = new Records(
                bound(facts, "safe"),
                bound(facts, "horizon"),
                bound(facts, "fence"),
                bound(facts, "doubt"),
                bound(facts, "cleared"),
                facts.contains("listed") ? START : ABOVE,
                facts.contains("excused") ? START : ABOVE);
        Request.Builder request = Request.newBuilder().setTimestamp(START);
        Check.Builder check = Check.newBuilder().setCommitAbove(bound(facts, "recent"));
        switch (asker) {
            case COMMITTER -> request.getCommitBuilder().setCommit(ABOVE);
            case OWNER -> request.setCheck(check.setAbort(Abort.ALWAYS));
            case WAITER -> request.setCheck(check.setHeld(true));
            case RESOLVER ->
                request.setCheck(check.setAbort(Abort.IF_EXPIRED_OR_ABSENT).setHeld(true));
            case REBUILT -> request.setCheck(check.setAbort(Abort.IF_EXPIRED_OR_ABSENT));
            case RECOVERY -> request.setCheck(check.setAbort(Abort.ALWAYS).setRecovering(true));
        }
        return Verdict.of(request.build(), trace, facts.contains("silent"), records);
    }

    private static long bound(List<String> facts, String name) {
        return facts.contains(name) ? ABOVE : START;
    }
}
