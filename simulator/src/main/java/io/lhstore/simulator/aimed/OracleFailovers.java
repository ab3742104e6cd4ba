package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.TimeCheck;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;

/** Failovers and restores put timestamps ahead, and one machine's clock jumps. The times that are told must stay right. */
final class OracleFailovers {
    private static final long HOUR_MILLIS = 3_600_000;

    private OracleFailovers() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        Cluster cluster = stage.open(dice.between(4, 6), 1, dice.between(1, 3));
        new TimeCheck(cluster).start(Stage.LOAD_TIME);
        Host wrong = dice.pick(cluster.processes());

        for (long end = world.now() + Stage.LOAD_TIME; world.now() < end; ) {
            world.run(dice.scaled(100 * MILLI, 4 * SECOND));
            Host oracle = cluster.leader(Groups.ORACLE).orElse(wrong);
            long jump = dice.scaled(1000, HOUR_MILLIS);
            switch (dice.between(0, 3)) {
                case 0 -> {
                    long ahead = Timestamps.ofMillis(Clock.trueMillis(world) + jump);
                    cluster.admin(oracle, AdminRequest.newBuilder().setAdvanceOracle(ahead));
                }
                case 1 -> {
                    wrong.loops().forEach(loop -> loop.clock().correctWall());
                    world.run(2 * SECOND);
                    long shift = jump * dice.oneOf(-1, 1);
                    world.trace(oracle.name(), () -> "** its clock jumps by " + shift + " ms");
                    wrong = oracle;
                    wrong.loops().forEach(loop -> loop.clock().shiftWall(shift));
                }
                default -> {
                    stage.stop(oracle);
                    world.run(dice.scaled(10 * MILLI, 2 * SECOND));
                    oracle.start();
                }
            }
        }
        stage.close();
    }
}
