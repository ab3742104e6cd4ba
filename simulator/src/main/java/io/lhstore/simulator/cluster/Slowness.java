package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;

/**
 * Disks and links that are sound, and steadily slow. That must make commits slow, and nothing more.
 *
 * @param syncMillis of one sync, of which a batch of the log takes two
 * @param nodes how many have it, from the first on
 */
public record Slowness(int syncMillis, int roundTripMillis, int nodes) {
    public static Slowness draw(Dice dice, int nodes) {
        int sync = dice.chance(0.7) ? (int) dice.scaled(100, 2000) : 0;
        int roundTrip = sync == 0 || dice.chance(0.4) ? (int) dice.scaled(200, 1000) : 0;
        return new Slowness(sync, roundTrip, dice.nextBoolean() ? nodes : dice.between(1, nodes));
    }

    /** Returns what ends it. */
    public Runnable afflict(Cluster cluster) {
        List<Runnable> repairs = new ArrayList<>();
        List<Host> hosts = cluster.hosts();
        for (Host host : hosts.subList(0, nodes)) {
            if (syncMillis > 0) {
                repairs.add(host.slowLog(2L * syncMillis * MILLI));
            }
            repairs.add(cluster.wires.delay(host.port(), roundTripMillis * MILLI / 2, 1));
        }
        return () -> repairs.forEach(Runnable::run);
    }
}
