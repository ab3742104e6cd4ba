package io.lhstore.simulator.world;

import static io.lhstore.simulator.world.World.MILLI;

/** How long a machine takes over each lane's work, and how long inputs gather before its loop takes them. */
public record Hardware(Latency log, Latency write, Latency read, Latency bulk, Latency loop) {
    public static final Hardware STEADY = new Hardware(
            Latency.steady(500), Latency.steady(100), Latency.steady(100), Latency.steady(MILLI), Latency.steady(20));

    /** Any lane may be the slow one, so that each race is won by either side in some run. */
    public static Hardware draw(Dice dice, long worst) {
        return new Hardware(
                latency(dice, 5 * MILLI, worst),
                latency(dice, 10 * MILLI, worst),
                latency(dice, 5 * MILLI, worst),
                latency(dice, 20 * MILLI, worst),
                Latency.steady(dice.scaled(2, MILLI)));
    }

    private static Latency latency(Dice dice, long slowest, long worst) {
        return new Latency(dice.scaled(20, slowest), dice.oneOf(0, 1, 5) / 100.0, worst);
    }
}
