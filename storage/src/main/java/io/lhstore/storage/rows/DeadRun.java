package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.RowSpan;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows the keys that one page of a listing passes, in either direction, and finds the longest run of deletions among
 * them. A <i>bound</i> lies just below the key with its bytes, as those of a span and a page's resume do.
 */
final class DeadRun {
    /** Shorter runs cost less to pass than to remember. */
    private static final int LEAST_KEYS = 512;
    /** To add to a span takes no more room. */
    private static final int LEAST_MORE_KEYS = 32;

    record Found(ByteString from, ByteString to, DeadSpans.Seen seen) {}

    private final ByteString pageStart;
    private final boolean backwards;
    private final DeadSpans.Jumps jumps;
    private @Nullable ByteString lastLive;
    private @Nullable ByteString firstDead;
    private @Nullable ByteString lastDead;
    private int keys;
    private @Nullable Found longest;

    /** @param pageStart the bound at which the page begins: its upper one if it goes backwards */
    DeadRun(ByteString pageStart, boolean backwards, DeadSpans.Jumps jumps) {
        this.pageStart = pageStart;
        this.backwards = backwards;
        this.jumps = jumps;
    }

    void pass(ByteString key, boolean isDead) {
        if (isDead) {
            firstDead = keys++ == 0 ? key : firstDead;
            lastDead = key;
            return;
        }
        if (keys > 0) {
            end(boundBefore(key));
        }
        lastLive = key;
    }

    /** Takes the bound at which the page ended, or null if the row has no more. */
    @Nullable
    Found longest(@Nullable ByteString resume) {
        if (keys > 0) {
            end(resume != null ? resume : boundBeyond(Objects.requireNonNull(lastDead)));
        }
        return longest;
    }

    private ByteString boundBefore(ByteString key) {
        return backwards ? RowSpan.after(key) : key;
    }

    private ByteString boundBeyond(ByteString key) {
        return backwards ? key : RowSpan.after(key);
    }

    private void end(ByteString ended) {
        ByteString began = lastLive == null ? pageStart : boundBeyond(lastLive);
        ByteString first = Objects.requireNonNull(firstDead);
        ByteString last = Objects.requireNonNull(lastDead);
        Found run = backwards
                ? new Found(ended, began, new DeadSpans.Seen(keys, last, first))
                : new Found(began, ended, new DeadSpans.Seen(keys, first, last));
        if (keys >= (longest == null ? least(run) : longest.seen.keys())) {
            longest = run;
        }
        keys = 0;
    }

    /** One key is enough to join two spans, lest writes among the deletions cut them into more than are kept. */
    private int least(Found run) {
        long spans = jumps.isEmpty() ? 0 : jumps.between(run.from, run.to);
        return spans == 0 ? LEAST_KEYS : spans == 1 ? LEAST_MORE_KEYS : 1;
    }
}
