package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** One of three equal zones is lost at a step of a move, and stays away. The others must serve unaided. */
final class ZoneLoss {
    private ZoneLoss() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        Cluster cluster = stage.open(dice.oneOf(6, 6, 9), 3, dice.between(1, 3));
        world.run(dice.nextLong(3 * SECOND));

        Set<Configuration> steps = new HashSet<>();
        cluster.wires.tap((_, _, frame) -> {
            frame.getRaftList().stream()
                    .flatMap(message -> message.getEntriesList().stream())
                    .filter(LogEntry::hasConfiguration)
                    .forEach(entry -> steps.add(entry.getConfiguration()));
            return frame;
        });
        Host drained = dice.pick(cluster.processes());
        int id = cluster.member(drained).orElseThrow().getId();
        cluster.admin(drained, AdminRequest.newBuilder().setDrain(id));
        int wanted = dice.between(1, 10);
        if (world.runUntil(() -> steps.size() >= wanted, 5 * SECOND)) {
            world.count("zones lost during a move", 1);
        }
        world.run(dice.scaled(1, 10 * MILLI));

        String zone = (dice.nextBoolean() ? drained : dice.pick(cluster.processes()))
                .self()
                .getZone();
        world.trace("run", () -> "** " + zone + " is lost while " + drained + " drains");
        cluster.processes().stream()
                .filter(host -> host.self().getZone().equals(zone))
                .forEach(stage::stop);
        world.run(dice.nextLong(5 * SECOND));
        world.await(
                Cluster.PATIENCE / 3,
                () -> IntStream.range(Groups.ORACLE, cluster.layout.buckets())
                        .filter(group -> cluster.leader(group).isEmpty())
                        .mapToObj(group -> Groups.name(group) + " has no leader without " + zone)
                        .findFirst()
                        .orElse(null));
        stage.audit();
        stage.close();
    }
}
