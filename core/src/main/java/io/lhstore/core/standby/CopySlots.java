package io.lhstore.core.standby;

import io.lhstore.core.replica.Tenure;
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

    private record Turn(Tenure tenure, int slots, Runnable start) {}

    private final Queue<Turn> waiting = new ArrayDeque<>();
    private final List<Turn> running = new ArrayList<>();
    private String trouble = "";
    private long troubleUntil = Long.MIN_VALUE;

    /** A tenure has one turn at a time. */
    void take(Tenure tenure, boolean large, Runnable start) {
        waiting.add(new Turn(tenure, large ? LARGE : 1, start));
        tick();
    }

    void free(Tenure tenure) {
        running.removeIf(turn -> turn.tenure.equals(tenure));
        tick();
    }

    public void tick() {
        running.removeIf(turn -> turn.tenure.isOver());
        while (!waiting.isEmpty() && running.stream().mapToInt(Turn::slots).sum() + waiting.element().slots <= SLOTS) {
            Turn turn = waiting.remove();
            if (!turn.tenure.isOver()) {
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
