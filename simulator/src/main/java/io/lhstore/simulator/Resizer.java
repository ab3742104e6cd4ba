package io.lhstore.simulator;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.World;

/** Changes the number of replicas and some settings under load, often before the last change is done. */
final class Resizer {
    private static final int MOST_REPLICAS = 5;

    private final Cluster cluster;
    private final Scenario scenario;
    private final Dice dice;
    private final long end;
    private int seen;

    Resizer(Cluster cluster, Scenario scenario) {
        this.cluster = cluster;
        this.scenario = scenario;
        dice = cluster.world.newDice();
        end = cluster.world.now() + scenario.duration();
        seen = scenario.replicas();
    }

    void start() {
        cluster.world.after(dice.nextLong(scenario.duration() / 2), () -> {
            if (cluster.layout.version() > 0 && seen != cluster.layout.replicaCount()) {
                cluster.world.note(
                        "operator", seen < cluster.layout.replicaCount() ? "replicas raised" : "replicas lowered");
                seen = cluster.layout.replicaCount();
            }
            if (cluster.world.now() < end) {
                order();
                start();
            }
        });
    }

    private void order() {
        // The faults were drawn for the first number, and with three they include the loss of disks.
        int replicas = dice.between(scenario.replicas() < 3 ? 1 : 3, MOST_REPLICAS);
        cluster.expectReplicas(replicas);
        while (cluster.lacksNodes()) {
            cluster.world.note(cluster.add(Member.Role.ANY).name(), "nodes added");
        }
        AdminRequest.Configure.Builder change = AdminRequest.Configure.newBuilder()
                .setReplicas(replicas)
                .putSet(Setting.REPAIRS_PER_NODE.label(), dice.scaled(2, 16))
                .putSet(Setting.REPAIR_MILLIS.label(), dice.scaled(200, 5000))
                .putSet(Setting.LOCK_EXPIRY_MILLIS.label(), dice.scaled(350, 1500));
        cluster.world.after(
                dice.nextLong(World.SECOND),
                () -> cluster.admin(
                        dice.pick(cluster.hosts()), AdminRequest.newBuilder().setConfigure(change)));
    }
}
