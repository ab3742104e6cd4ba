package io.lhstore.core.control.jobs;

import io.lhstore.protocol.wire.CopyProgress;
import java.util.HashMap;
import java.util.Map;

/** Tells a standby that is slow from one that is stuck, which must not hold up its source's clean-up. */
final class StandbyProgress {

    /** The source is asked once a second. Time in which the sites are apart does not count. */
    private static final int ANSWERS_UNTIL_STUCK = 30;

    private final Map<Integer, Integer> digests = new HashMap<>();
    private int answers;

    void hear(int bucket, CopyProgress copy) {
        // A message's own hash differs from run to run.
        Integer digest = copy.toByteString().hashCode();
        if (!digest.equals(digests.put(bucket, digest))) {
            answers = 0;
        }
    }

    /** Returns whether no bucket has got any further for long, though the source keeps answering. */
    boolean isStuckAtAnswer() {
        answers = Math.min(answers + 1, ANSWERS_UNTIL_STUCK);
        return answers == ANSWERS_UNTIL_STUCK;
    }
}
