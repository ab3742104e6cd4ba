package io.lhstore.simulator.world;

/** Between half and one and a half times the usual microseconds, but with some chance anything up to the worst. */
public record Latency(long usual, double tailChance, long worst) {
    public static Latency steady(long usual) {
        return new Latency(usual, 0, usual);
    }

    long draw(Dice dice) {
        return dice.chance(tailChance) ? dice.scaled(usual, worst) : usual / 2 + dice.nextLong(usual + 1);
    }
}
