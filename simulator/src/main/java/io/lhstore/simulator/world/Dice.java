package io.lhstore.simulator.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator, with the draws that simulations need. */
public final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    public Dice(SplittableRandom random) {
        this.random = random;
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public Dice split() {
        return new Dice(random.split());
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Both ends included. */
    public int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    /** Each order of magnitude between the two positive ends is equally likely. */
    public long scaled(long low, long high) {
        return Math.round(low * StrictMath.pow((double) high / low, random.nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
