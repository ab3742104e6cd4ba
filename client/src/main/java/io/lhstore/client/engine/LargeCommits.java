package io.lhstore.client.engine;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.waiting.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Bounds the bytes of the large commits in progress. The others wait here in order, with no lock. Sent all at once, they
 * would be refused and sent again until none got through in time. Small commits never wait.
 */
final class LargeCommits {
    private static final int LARGE_BYTES = 1 << 20;

    /** A commit that is larger still goes alone. */
    private static final int WINDOW_BYTES = 24 << 20;

    /** About what a lock takes on a node beside its key and value. */
    static final int LOCK_BYTES = 320;

    /** A commit that is slower than these allow may be waiting for a lost bucket, and holds up no others any more. */
    private static final int PATIENCE_MILLIS = 1000;

    private static final int SLOWEST_BYTES_PER_MILLI = 4000;

    private static final int CHECK_MILLIS = 100;

    private static final class Entry {
        final CompletableFuture<Void> admitted = new CompletableFuture<>();
        final long bytes;
        /** Of its primary. */
        final int bucket;

        final long deadline;
        long countsUntil;

        Entry(long bytes, int bucket, long deadline) {
            this.bucket = bucket;
            this.bytes = bytes;
            this.deadline = deadline;
        }
    }

    private final Timers timers;
    private final Timers.Chore expiry;
    private final Queue<Entry> waiting = new ArrayDeque<>();
    private final List<Entry> running = new ArrayList<>();
    private final List<Entry> unfinished = new ArrayList<>();

    LargeCommits(Timers timers) {
        this.timers = timers;
        expiry = timers.chore(CHECK_MILLIS, this::expire);
    }

    /** What the commit counts for, or 0 if it is small. */
    static long bytesOf(Commit commit, Writes writes) {
        long bytes = writes.bytes() + (long) LOCK_BYTES * commit.keys();
        return bytes < LARGE_BYTES ? 0 : bytes;
    }

    /** Takes the steps once there is room. The commit counts until it has cleaned up its locks. */
    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<Long> run(
            long bytes,
            int bucket,
            long deadline,
            Supplier<CompletableFuture<?>> cleanedUp,
            Supplier<CompletableFuture<Long>> steps) {
        Entry entry = new Entry(bytes, bucket, deadline);
        waiting.add(entry);
        expiry.wake();
        return entry.admitted.thenCompose(admitted -> steps.get()).whenComplete((timestamp, failure) -> {
            unfinished.remove(entry);
            cleanedUp.get().thenRun(() -> running.remove(entry));
        });
    }

    /** Those for a bucket in which one stands still have a window of their own, so that they hold up only each other. */
    void admit() {
        if (waiting.isEmpty()) {
            return;
        }
        running.removeIf(entry -> entry.countsUntil <= timers.now());
        Set<Integer> stuck = unfinished.stream()
                .filter(entry -> entry.countsUntil <= timers.now())
                .map(entry -> entry.bucket)
                .collect(Collectors.toSet());
        admit(entry -> stuck.contains(entry.bucket));
        admit(entry -> !stuck.contains(entry.bucket));
    }

    private void admit(Predicate<Entry> window) {
        long used =
                running.stream().filter(window).mapToLong(entry -> entry.bytes).sum();
        for (Entry next : waiting.stream().filter(window).toList()) {
            if (used > 0 && used + next.bytes > WINDOW_BYTES) {
                return;
            }
            used += next.bytes;
            waiting.remove(next);
            next.countsUntil = timers.now() + PATIENCE_MILLIS + next.bytes / SLOWEST_BYTES_PER_MILLI;
            running.add(next);
            unfinished.add(next);
            next.admitted.complete(null);
        }
    }

    void close() {
        while (!waiting.isEmpty()) {
            waiting.remove().admitted.completeExceptionally(Calls.closedError());
        }
    }

    private boolean expire() {
        for (Entry entry : List.copyOf(waiting)) {
            if (entry.deadline <= timers.now() && waiting.remove(entry)) {
                entry.admitted.completeExceptionally(
                        new UnavailableException("timed out: it waited for this store's earlier large commits"));
            }
        }
        return !waiting.isEmpty();
    }
}
