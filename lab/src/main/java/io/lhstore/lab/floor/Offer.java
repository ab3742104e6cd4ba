package io.lhstore.lab.floor;

/**
 * What one workers' machine asks of the floor.
 *
 * @param warmUp seconds that don't count
 * @param tracedOneIn how rare the transactions are whose legs are kept
 * @param shunned the storage machine that leads nothing, or {@link Trace#NOBODY}
 */
public record Offer(double perSecond, int warmUp, int seconds, int tracedOneIn, int shunned) {}
