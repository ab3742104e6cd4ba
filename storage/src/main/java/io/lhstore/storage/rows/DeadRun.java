package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.RowSpan;
import org.jspecify.annotations.Nullable;

/** Follows the keys that one page of a listing passes, and finds the longest run of old deletions among them. */
final class DeadRun {
    /** Shorter runs cost less to pass than to remember. */
    private static final int LEAST_KEYS = 512;

    record Found(ByteString from, ByteString to, int keys) {}

    private ByteString from;
    private @Nullable ByteString lastDead;
    private int keys;
    private @Nullable Found longest;

    /** Whether {@link #from} is a live key, which the run does not include. */
    private boolean afterLive;

    DeadRun(ByteString pageStart) {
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
        if (keys >= (longest == null ? LEAST_KEYS : longest.keys)) {
            longest = new Found(afterLive ? RowSpan.after(from) : from, to, keys);
        }
        keys = 0;
    }
}
