package io.lhstore.lab.floor;

import java.util.Arrays;

/**
 * Where one transaction's time went.
 *
 * @param micros for each {@link Leg}
 * @param lastAnswers for each leg, the machine whose answer ended it, or {@link #NOBODY}
 */
@SuppressWarnings({"ArrayRecordComponent", "EnumOrdinal"}) // A run keeps a million, and compares none.
public record Trace(int[] micros, int[] lastAnswers) {
    public static final int NOBODY = -1;

    private static final int LEGS = Leg.values().length;

    public static Trace empty() {
        int[] nobody = new int[LEGS];
        Arrays.fill(nobody, NOBODY);
        return new Trace(new int[LEGS], nobody);
    }

    public void add(Leg leg, long nanos, int lastAnswer) {
        micros[leg.ordinal()] += (int) (nanos / 1000);
        lastAnswers[leg.ordinal()] = lastAnswer;
    }

    public double millis(Leg leg) {
        return micros[leg.ordinal()] / 1000.0;
    }

    public double millis() {
        return Arrays.stream(micros).sum() / 1000.0;
    }

    public int lastAnswer(Leg leg) {
        return lastAnswers[leg.ordinal()];
    }
}
