package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.List;

/**
 * One node's log hangs, or it is a minute behind on a slow link, since it fell behind or was down. Then another node
 * restarts. Every bucket must serve soon, and so without the first.
 */
final class RestartBesideLaggard {
    private static final int SECONDS_BEHIND = 60;
    private static final long LONGEST_STALL = 15 * SECOND;

    /** How many of the values that are written the slow link can carry. */
    private static final int PAGES_PER_SECOND = 4;

    private RestartBesideLaggard() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        long bytesPerSecond = dice.scaled(50_000, 100_000);
        stage.settings = stage.settings.with(Setting.BATCH_BYTES, dice.scaled(10_000, 100_000));
        stage.bucketBytes = 1 << 30;
        Cluster cluster = stage.open(dice.oneOf(3, 5), 1, 1);
        Host laggard = dice.pick(cluster.hosts());
        List<Host> others =
                cluster.hosts().stream().filter(host -> !host.equals(laggard)).toList();
        world.run(dice.scaled(SECOND, 5 * SECOND));

        if (dice.chance(0.3)) {
            world.note(laggard.name(), "hangs before a restart");
            laggard.hang(List.of(Lane.LOG));
            writePages(stage, 8, 10);
            world.run(dice.scaled(4 * SECOND, 20 * SECOND));
        } else {
            boolean returns = dice.nextBoolean();
            world.note(laggard.name(), returns ? "returns behind before a restart" : "lags before a restart");
            cluster.wires.throttleTogether(others.stream().map(Host::port).toList(), laggard.port(), bytesPerSecond);
            if (returns) {
                laggard.kill();
                world.run(5 * SECOND);
            }
            writePages(stage, SECONDS_BEHIND * PAGES_PER_SECOND, (int) (bytesPerSecond / PAGES_PER_SECOND));
            laggard.start();
            world.run(returns ? dice.scaled(SECOND / 10, 20 * SECOND) : dice.scaled(15 * SECOND, 25 * SECOND));
        }

        Host restarting = dice.pick(others);
        stage.stop(restarting);
        world.run(dice.scaled(SECOND / 100, 2 * SECOND));
        restarting.start();
        long began = world.now();
        stage.audit();
        long stall = world.now() - began;
        Violation.unless(
                stall <= LONGEST_STALL,
                () -> "a restart beside " + laggard + " stopped buckets for " + stall / SECOND + " s");

        laggard.hang(List.of());
        world.await(4 * Cluster.PATIENCE, () -> new Health(cluster).unrest());
        stage.close();
    }

    private static void writePages(Stage stage, int pages, int bytes) {
        for (int i = 0; i < pages; i++) {
            stage.workload.put("page" + i % 8 + "/", i + ".".repeat(bytes));
        }
    }
}
