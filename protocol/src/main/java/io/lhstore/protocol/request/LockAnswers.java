package io.lhstore.protocol.request;

import io.lhstore.protocol.Plants;

/** What the answers to one commit's prewrites add up to. */
public final class LockAnswers {
    /** No key that is locked so far was read at a higher snapshot. */
    private long highestRead;

    private long excusal = Long.MAX_VALUE;

    /** For the key with this index, which is 0 for the primary. */
    public void add(int index, long readMark, long excusalOfLock) {
        // A leader that can't tell says nothing.
        long read = readMark == 0 && !Plants.isOn("early-commit-trusts-silence") ? Long.MAX_VALUE : readMark;
        highestRead = Math.max(highestRead, index > 0 && Plants.isOn("early-commit-checks-primary") ? 0 : read);
        excusal = Plants.isOn("excuse-takes-highest")
                ? Math.max(excusal % Long.MAX_VALUE, excusalOfLock)
                : Math.min(excusal, excusalOfLock);
    }

    public boolean isEmpty() {
        return highestRead == 0;
    }

    /** Once every key is locked: whether it may commit at a timestamp that it asked for before. */
    public boolean allowEarly(long commit) {
        return commit > highestRead || Plants.isOn("early-commit-unchecked");
    }

    /** For the decision. */
    public long excusal() {
        return Plants.isOn("excuse-marks-all") ? 0 : excusal;
    }
}
