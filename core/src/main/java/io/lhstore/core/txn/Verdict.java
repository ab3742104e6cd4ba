package io.lhstore.core.txn;

import io.lhstore.core.txn.view.Records;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Request.Check.Abort;

/** What a primary does about a commit or a check. {@link #of} is the only place that judges a transaction's outcome. */
enum Verdict {
    /** Logs the commit. */
    COMMIT,
    /** Logs a rollback, as it was asked to or because the lock never came. */
    ROLL_BACK,
    /** Logs the rollback of a lock whose owner is silent. */
    EXPIRE,
    /** Repeats the commit or the rollback that it has found. */
    TELL,
    /** Says "rolled back" and leaves no marker: the question may be late, and about a commit that needed no remembering. */
    NEVER_COMMITS,
    UNDECIDED,
    /** Judges again once it knows whether the key has an {@link Trace#OLDER_VALUE}. */
    READ_VALUE,
    /** Judges again once it has searched the kept outcomes. */
    READ_LIST,
    /** It may have committed, and its record be gone. */
    FORGOTTEN,
    /** It began before its bucket was recovered, and a commit may have been lost with the disks. */
    IN_DOUBT,
    NOT_PRIMARY;

    /** What the key shows of the transaction, in the leader's memory and in the rows. */
    enum Trace {
        PRIMARY_LOCK,
        SECONDARY_LOCK,
        COMMIT,
        ROLLBACK,
        NONE,
        /** None, and the key's newest version is a value from before its start. A commit would have replaced that. */
        OLDER_VALUE,
        /** None, and not that either. */
        NO_OLDER_VALUE,
        /** None, nor is it among the kept outcomes, which are whole. */
        UNLISTED,
        /** None, and some of the kept outcomes are gone. */
        LIST_GONE
    }

    /** @param isSilent whether the owner has not been heard for the expiry time */
    static Verdict of(Request request, Trace trace, boolean isSilent, Records records) {
        boolean inDoubt = request.getTimestamp() < records.doubt();
        return switch (trace) {
            case COMMIT -> TELL;
            // The rollback may be the recovery's, of a commit that was acknowledged.
            case ROLLBACK ->
                inDoubt && isFromOwner(request) && !Plants.isOn("recovery-rollback-told-to-owner") ? IN_DOUBT : TELL;
            case PRIMARY_LOCK, SECONDARY_LOCK -> {
                Verdict ofCommit = ofCommit(trace, request.getTimestamp(), records.doubt());
                yield ofCommit != COMMIT || request.hasCommit() ? ofCommit : ofCheck(request, isSilent);
            }
            case NONE, OLDER_VALUE, NO_OLDER_VALUE, UNLISTED, LIST_GONE ->
                request.getTimestamp() < records.oldest()
                        ? ofOld(request, trace, records)
                        : inDoubt ? IN_DOUBT : ofMissingLock(request, isSilent);
        };
    }

    /** The part of that which is about a commit that finds its transaction's lock. */
    static Verdict ofCommit(Trace lock, long start, long doubt) {
        return start < doubt ? IN_DOUBT : lock == Trace.PRIMARY_LOCK ? COMMIT : NOT_PRIMARY;
    }

    private static Verdict ofCheck(Request request, boolean isSilent) {
        return request.getCheck().getAbort() == Abort.ALWAYS ? ROLL_BACK : isSilent ? EXPIRE : UNDECIDED;
    }

    /** Prewrites go out in parallel, so it may only be late. */
    private static Verdict ofMissingLock(Request request, boolean isSilent) {
        Abort rule = request.hasCommit() ? Abort.ALWAYS : request.getCheck().getAbort();
        return rule == Abort.ALWAYS || (rule == Abort.IF_EXPIRED_OR_ABSENT && isSilent) ? ROLL_BACK : UNDECIDED;
    }

    /** Of one that has left no trace, and whose trace might be gone. */
    private static Verdict ofOld(Request request, Trace trace, Records records) {
        long start = request.getTimestamp();
        if (start < records.doubt()) {
            return FORGOTTEN;
        } else if (isRuledOutByLock(request, records) || isRuledOutByRecords(request, records)) {
            return NEVER_COMMITS;
        } else if (isFromOwner(request)) {
            return ofListed(request, trace, records);
        } else if (!request.getCheck().getRecovering() || start >= Math.min(records.safePoint(), records.fence())) {
            return FORGOTTEN;
        } else if (trace == Trace.NONE) {
            return READ_VALUE;
        }
        return trace == Trace.OLDER_VALUE && !Plants.isOn("recovery-ignores-older-primary") ? NEVER_COMMITS : FORGOTTEN;
    }

    /** Nodes have their locks to go by, and must not wait for other buckets. */
    private static Verdict ofListed(Request request, Trace trace, Records records) {
        long start = request.getTimestamp();
        if (start < records.listedFrom() || !KeyKind.of(request.getKey()).keepsOutcome()) {
            return FORGOTTEN;
        } else if (trace == Trace.NONE) {
            return READ_LIST;
        }
        return trace == Trace.UNLISTED && records.areFinal(start) ? NEVER_COMMITS : FORGOTTEN;
    }

    /**
     * Clean-up keeps a commit for as long as it has a lock anywhere, and none had one when a restore cleared the bucket. A
     * recovery asks about locks that may have ended long ago, so it counts on clean-up alone.
     */
    private static boolean isRuledOutByLock(Request request, Records records) {
        long start = request.getTimestamp();
        boolean isWhole = start >= records.safePoint();
        boolean hasLock = request.getCheck().getHeld()
                || (request.getCheck().getRecovering() && isWhole)
                || Plants.isOn("excuse-rules-out-for-clients");
        return hasLock
                && (isWhole || (start >= records.excusedFrom() && start < records.fence()))
                && (start >= records.horizon() || !Plants.isOn("refill-strands-locks"));
    }

    /** Its commit would still be here. Clean-up goes by commits, and not by starts. */
    private static boolean isRuledOutByRecords(Request request, Records records) {
        long start = request.getTimestamp();
        long commitAbove = request.getCheck().getCommitAbove();
        boolean isKept = Math.max(start, commitAbove) >= records.safePoint()
                || (commitAbove != 0 && Plants.isOn("outcome-trusts-old-bound"));
        return isKept && records.areFinal(start);
    }

    /** Or from whoever holds its handle. Nodes ask only in order to end their locks. */
    private static boolean isFromOwner(Request request) {
        Request.Check check = request.getCheck();
        return request.hasCommit() || (check.getAbort() == Abort.ALWAYS && !check.getRecovering());
    }
}
