package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.RowSpan;
import org.jspecify.annotations.Nullable;

/** Follows the keys that one page of a listing passes, and finds the longest run of deletions among them. */
final class DeadRun {
    /** Shorter runs cost less to pass than to remember. */
    private static final int LEAST_KEYS = 512;
    /** To add to a span takes no more room. */
    private static final int LEAST_MORE_KEYS = 32;

    record Found(ByteString from, ByteString to, int keys) {}

    private final DeadSpans.Jumps jumps;
    private ByteString from;
    private @Nullable ByteString lastDead;
    private int keys;
    private @Nullable Found longest;

    /** Whether {@link #from} is a live key, which the run does not include. */
    private boolean afterLive;

    DeadRun(ByteString pageStart, DeadSpans.Jumps jumps) {
        this.jumps = jumps;
        from = pageStart;
    }

    void pass(ByteString key, boolean isDead) {
        if (isDead) {
            lastDead = key;
            keys++;
        } else {
            end(key);
            from = key;
            afterLive = true;
        }
    }

    /** Takes the first key that the page did not pass, or null if the row has no more. */
    @Nullable
    Found longest(@Nullable ByteString next) {
        if (lastDead != null) {
            end(next != null ? next : RowSpan.after(lastDead));
        }
        return longest;
    }

    private void end(ByteString to) {
        if (keys > 0 && keys >= (longest == null ? least(to) : longest.keys)) {
            longest = new Found(afterLive ? RowSpan.after(from) : from, to, keys);
        }
        keys = 0;
    }

    /** One key is enough to join two spans, lest writes among the deletions cut them into more than are kept. */
    private int least(ByteString to) {
        long spans = jumps.isEmpty() ? 0 : jumps.between(from, to);
        return spans == 0 ? LEAST_KEYS : spans == 1 ? LEAST_MORE_KEYS : 1;
    }
}
