package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import java.util.Collections;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Of nodes with unequal numbers of loops, the one with the most dies. It is only one node, so nobody waits for it. */
final class LargeNodeLoss {
    private LargeNodeLoss() {}

    static void play(Stage stage) {
        Dice dice = stage.dice;
        stage.settings = stage.settings.with(Setting.REPAIR_MILLIS, dice.scaled(200, 5000));
        Cluster cluster = stage.open(dice.between(4, 7), dice.between(1, 3), 4);
        stage.world.run(dice.nextLong(3 * SECOND));

        Host largest = Collections.max(
                cluster.processes(),
                Comparator.comparingInt(host -> host.loops().size()));
        stage.world.note(largest.name(), "largest nodes lost");
        stage.stop(largest);
        stage.world.after(5 * SECOND, stage.workload::stop);
        stage.world.await(
                Cluster.PATIENCE,
                () -> IntStream.range(0, cluster.layout.buckets())
                        .filter(bucket -> cluster.layout.replicas(bucket).stream()
                                .map(cluster::host)
                                .anyMatch(largest.loops()::contains))
                        .mapToObj(bucket -> Groups.name(bucket) + " is not rebuilt without " + largest)
                        .findFirst()
                        .orElse(null));
        stage.audit();
        stage.close();
    }
}
