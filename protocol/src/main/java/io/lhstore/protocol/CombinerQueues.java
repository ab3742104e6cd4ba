package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The rows in which a combiner keeps its additions. They outlive a drop of its observer, so nodes know of them too. */
public final class CombinerQueues {
    /** Rows are hashed, so the only way to find all queues is to try every number. */
    public static final int MOST = 4096;

    private CombinerQueues() {}

    public static byte[] row(String combiner, int queue) {
        return ("combiner:" + combiner + ":" + queue).getBytes(UTF_8);
    }
}
