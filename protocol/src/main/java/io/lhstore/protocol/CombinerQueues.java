package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows in which a combiner keeps its additions. They outlive a drop of its observer, so nodes know of them too. */
public final class CombinerQueues {
    /** Rows are hashed, so the only way to find all queues is to try every number. */
    public static final int MOST = 4096;

    /**
     * From this feature level on, a bucket takes the trigger of a whole queue even if it has no such observer. It notifies
     * if the definition comes before its commit. Otherwise the definition's search finds the queue.
     */
    public static final int UNDEFINED_TRIGGERS_LEVEL = 4;

    private static final String PREFIX = "combiner:";
    private static final ByteString PREFIX_BYTES = ByteString.copyFromUtf8(PREFIX);
    private static final Pattern QUEUE = Pattern.compile(PREFIX + "(.+):\\d{1,4}");

    private CombinerQueues() {}

    public static byte[] row(String combiner, int queue) {
        return (PREFIX + combiner + ":" + queue).getBytes(UTF_8);
    }

    /** The combiner that has that row as a queue, or null. */
    public static @Nullable String ownerOf(byte[] row) {
        Matcher queue = QUEUE.matcher(new String(row, ISO_8859_1));
        return queue.matches() && Notices.isName(queue.group(1)) ? queue.group(1) : null;
    }

    /** Whether that trigger is for a whole queue of its observer. An addition's is only for its slot. */
    public static boolean isForWholeQueue(ByteString trigger) {
        ByteString subject = Notices.subject(trigger);
        return subject.size() == Keys.HEADER_BYTES + Keys.rowLength(subject)
                && Notices.observer(trigger).equals(ownerOf(Keys.row(subject)));
    }

    /** Whether a row, or the start of one, is named as a queue is. */
    public static boolean includes(ByteString row) {
        return row.startsWith(PREFIX_BYTES);
    }
}
