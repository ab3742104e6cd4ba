package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Response;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a tenure has lately committed in one phase. Their keys have no cells, and are known only by their hash
 * codes, so this may take another key for one of theirs.
 */
public final class RecentPages {
    /** The answer has its commit. */
    public record Page(long start, IntSet keys, Batch batch, Response answer, long madeAt) {
        long commit() {
            return answer.getTimestamp();
        }
    }

    /** A page that began before a forgotten one committed is refused, and those of many importers wait for seconds. */
    private static final int KEPT_MILLIS = 5000;

    private static final int KEPT_PAGES = 128;

    /** Newest first. */
    private final Deque<Page> pages = new ArrayDeque<>();

    private long newest;
    private long newestForgotten;

    public void add(Page page) {
        pages.addFirst(page);
        newest = Math.max(newest, page.commit());
        forgetOld(page.madeAt);
    }

    public void forgetOld(long now) {
        while (!pages.isEmpty()
                && pages.getLast().batch.written
                && (pages.size() > KEPT_PAGES || now - pages.getLast().madeAt > KEPT_MILLIS)) {
            newestForgotten = Math.max(newestForgotten, pages.removeLast().commit());
        }
    }

    public boolean isEmpty() {
        return pages.isEmpty();
    }

    public @Nullable Page startedAt(long start) {
        return pages.stream().filter(page -> page.start == start).findAny().orElse(null);
    }

    /** Once this is written, the rows show them all. */
    Batch last() {
        return pages.isEmpty() ? Batch.PAST : pages.getFirst().batch;
    }

    /** The last one that the rows lack for a read at this snapshot, of the key or else of any. */
    public @Nullable Batch unwrittenFor(@Nullable ByteString key, long snapshot) {
        if (last().written) {
            return null;
        }
        for (Page page : pages) {
            if (!page.batch.written
                    && page.commit() < snapshot
                    && (key == null || page.keys.contains(key.hashCode()))) {
                return page.batch;
            }
        }
        return null;
    }

    boolean mayHaveChangedSince(ByteString key, long start) {
        if (newest < start) {
            return false;
        }
        // Their commits rise, since the leader takes no page with a lower one.
        for (Page page : pages) {
            if (page.commit() < start || page.keys.contains(key.hashCode())) {
                return page.commit() >= start;
            }
        }
        return newestForgotten >= start;
    }

    public long newestCommit() {
        return newest;
    }
}
