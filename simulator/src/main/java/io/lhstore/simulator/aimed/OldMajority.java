package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Two or three of a bucket's disks come back as copies that no other replica can tell, while the control group's nodes
 * restart. No answer may be wrong, and the true disks must bring all commits back.
 */
final class OldMajority {
    private OldMajority() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        stage.controlNodes = 3;
        if (dice.nextBoolean()) {
            stage.settings = stage.settings.with(Setting.NODES_PER_RELAY, dice.between(2, 5));
        }
        Cluster cluster = stage.open(3, 1, 1);
        List<Host> control = List.copyOf(cluster.hosts().subList(0, 3));
        List<Host> outdated = new ArrayList<>(cluster.hosts().subList(3, 6));
        List<Host> holders = List.copyOf(outdated);
        Collections.shuffle(outdated, dice);
        world.run(dice.nextLong(2 * SECOND));

        if (dice.chance(0.7)) {
            stage.stop(outdated.removeLast());
            world.run(dice.scaled(MILLI, 5 * SECOND));
        }
        List<Disk> old = outdated.stream().map(host -> host.disk().copy()).toList();
        world.run(dice.scaled(4 * SECOND, 6 * SECOND));

        holders.forEach(Host::crash);
        control.stream().filter(_ -> dice.chance(0.7)).forEach(stage::stop);
        List<Disk> current = outdated.stream().map(Host::disk).toList();
        world.note("run", "old disks of a majority");
        outdated.forEach(host -> host.accusations().expectOne());
        Stage.replaceDisks(outdated, old);
        holders.forEach(Host::start);
        for (Host host : control) {
            world.run(dice.scaled(MILLI, 2 * SECOND));
            host.start();
        }
        world.run(dice.scaled(SECOND, 5 * SECOND));

        Stage.replaceDisks(outdated, current);
        stage.close();
    }
}
