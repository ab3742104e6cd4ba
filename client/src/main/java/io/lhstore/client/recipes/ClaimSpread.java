package io.lhstore.client.recipes;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Where a queue's claims look, so that they keep to the due order and out of each other's way. No promise rests on it. */
final class ClaimSpread {
    /** The rows take turns, but one claim in so many goes to the row that was furthest behind. */
    private static final int CATCH_UP_ONE_IN = 4;

    private static final int WIDEST = 32;
    private static final int MOST_LISTED = 1024;
    /** Against a doubling for each conflict, this leaves about one claim in seven with a conflict. */
    private static final double NARROWING = 0.9;

    /** For each row, the due time that it had reached. The largest stands for one that is empty or being claimed from. */
    private final long[] reached;

    private int turn;
    private int claims;
    private double width = 1;

    ClaimSpread(int rows) {
        reached = new long[rows];
        Arrays.fill(reached, Long.MAX_VALUE);
        turn = ThreadLocalRandom.current().nextInt(rows);
    }

    synchronized int nextRow() {
        int row = turn;
        if (++claims % CATCH_UP_ONE_IN == 0 && reached[turn] != Long.MAX_VALUE) {
            for (int i = 0; i < reached.length; i++) {
                row = reached[i] < reached[row] ? i : row;
            }
        }
        turn = row == turn ? (turn + 1) % reached.length : turn;
        reached[row] = Long.MAX_VALUE;
        return row;
    }

    synchronized void saw(int row, long due) {
        reached[row] = due;
    }

    /** Among how many of the earliest items a claim for so many should choose. */
    synchronized int window(int items, boolean afterConflict) {
        width = afterConflict ? Math.min(2 * width, WIDEST) : Math.max(1, NARROWING * width);
        return items * Math.min((int) Math.round(width), Math.max(2, MOST_LISTED / items));
    }

    /** One of the runs of that length into which the items divide. Two claims then take the same items or none in common. */
    static <T> List<T> share(List<T> found, int items) {
        if (found.size() <= items) {
            return found;
        }
        int first = items * ThreadLocalRandom.current().nextInt(found.size() / items);
        return found.subList(first, first + items);
    }
}
