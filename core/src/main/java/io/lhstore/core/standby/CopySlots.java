package io.lhstore.core.standby;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Bounds the pages that a node's buckets have between the source and their rows. They take turns. */
public final class CopySlots {
    /** Enough to hide a long round trip, while pages are small. */
    private static final int SLOTS = 32;
    /** What a page takes that is likely to be full. */
    private static final int LARGE = 8;

    private static final long TROUBLE_MILLIS = 15_000;

    /** A bucket's leader, for one tenure. */
    interface Taker {
        boolean isOver();
    }

    private record Turn(Taker taker, int slots, Runnable start) {}

    private final Queue<Turn> waiting = new ArrayDeque<>();
    private final List<Turn> running = new ArrayList<>();
    private final long mostPages;
    private String trouble = "";
    private long troubleUntil = Long.MIN_VALUE;

    /** Any page may turn out to have a value of 8 MiB, which is copied twice on its way into the log. */
    public CopySlots(long backlogBytes) {
        // The backlog may be a twelfth of the heap, so they take under half of that heap.
        mostPages = Math.max(1, backlogBytes / (4 << 20) - 2);
    }

    /** A taker has one turn at a time. */
    void take(Taker taker, boolean large, Runnable start) {
        waiting.add(new Turn(taker, large ? LARGE : 1, start));
        tick();
    }

    void free(Taker taker) {
        running.removeIf(turn -> turn.taker.equals(taker));
        tick();
    }

    public void tick() {
        running.removeIf(turn -> turn.taker.isOver());
        while (!waiting.isEmpty()
                && running.size() < mostPages
                && running.stream().mapToInt(Turn::slots).sum() + waiting.element().slots <= SLOTS) {
            Turn turn = waiting.remove();
            if (!turn.taker.isOver()) {
                running.add(turn);
                turn.start.run();
            }
        }
    }

    void noteTrouble(String cause, long now) {
        trouble = cause;
        troubleUntil = now + TROUBLE_MILLIS;
    }

    public List<String> warnings(long now) {
        return now < troubleUntil ? List.of("its work for the standby is held up: " + trouble) : List.of();
    }
}
