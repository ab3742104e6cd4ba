package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * One node in ten or more is sent no table, while buckets split and move. The control group goes on without it, and no
 * request may need a third forward for that.
 */
final class LateNode {
    private LateNode() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        stage.settings = stage.settings.with(Setting.LEADERS_PER_NODE, 0);
        Cluster cluster = stage.open(dice.between(10, 12), 1, 1);
        List<Host> others = new ArrayList<>(cluster.hosts());
        cluster.layout.replicas(Groups.CONTROL).forEach(id -> others.remove(cluster.host(id)));
        Host late = dice.pick(others);
        Runnable cure = new Limps(cluster).withholdTables(late, _ -> true);

        for (int drains = 0; drains < 6; drains++) {
            Host drained = cluster.leader(0).orElse(late);
            if (!drained.equals(late)) {
                int id = cluster.member(drained).orElseThrow().getId();
                cluster.admin(drained, AdminRequest.newBuilder().setDrain(id));
            }
            for (int asks = dice.between(50, 300); asks > 0; asks--) {
                Request.Builder get = Request.newBuilder()
                        .setKey(Recorded.encode("absent" + dice.nextInt(1000) + "/"))
                        .setTimestamp(Timestamps.ofMillis(Clock.trueMillis(world) - 1000))
                        .setGet(Request.Get.getDefaultInstance());
                cluster.probe.ask(late, get, _ -> {});
                world.run(10 * MILLI);
            }
        }
        cure.run();
        stage.close();
        Violation.unless(
                world.counts().getOrDefault("node forwards_refused_third", 0L) == 0,
                () -> "P4: a third forward was refused beside a late node");
    }
}
