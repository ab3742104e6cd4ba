package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;

/** The rows in which a combiner keeps its additions. They outlive a drop of its observer, so nodes know of them too. */
public final class CombinerQueues {
    /** Rows are hashed, so the only way to find all queues is to try every number. */
    public static final int MOST = 4096;

    private static final String PREFIX = "combiner:";
    private static final ByteString PREFIX_BYTES = ByteString.copyFromUtf8(PREFIX);

    private CombinerQueues() {}

    public static byte[] row(String combiner, int queue) {
        return (PREFIX + combiner + ":" + queue).getBytes(UTF_8);
    }

    /** Whether a row, or the start of one, is named as a queue is. */
    public static boolean includes(ByteString row) {
        return row.startsWith(PREFIX_BYTES);
    }
}
