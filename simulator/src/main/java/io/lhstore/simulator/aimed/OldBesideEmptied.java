package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Two nodes of three commit without the third. Then one gets an empty disk and the other an old copy, so that no running
 * node has those commits. No answer may be wrong, and the true disk must bring them all back.
 */
final class OldBesideEmptied {
    private OldBesideEmptied() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        Cluster cluster = stage.open(3, 1, dice.between(1, 2));
        List<Host> nodes = new ArrayList<>(cluster.processes());
        Collections.shuffle(nodes, dice);
        Host lagging = nodes.get(0);
        Host emptied = nodes.get(1);
        Host outdated = nodes.get(2);
        world.run(dice.nextLong(3 * SECOND));

        List<Port> apart = lagging.loops().stream().map(Host::port).toList();
        List<Port> all = cluster.hosts().stream().map(Host::port).toList();
        List<Wires.Cut> cuts = List.of(cluster.wires.cut(apart, all, false), cluster.wires.cut(all, apart, false));
        world.run(dice.scaled(MILLI, 2 * SECOND));
        List<Disk> old = disksOf(outdated);
        world.run(dice.scaled(SECOND / 2, 6 * SECOND));

        emptied.crash();
        outdated.crash();
        List<Disk> current = disksOf(outdated);
        List<Boolean> gained = IntStream.range(0, old.size())
                .mapToObj(i -> current.get(i).log().last() > old.get(i).log().last())
                .toList();
        world.note("run", "old disks beside emptied ones");
        // Once the copy has taken its place, the true disk is an old one too.
        Stream.of(old, current)
                .forEach(
                        _ -> outdated.loops().forEach(loop -> loop.accusations().expectOne()));
        cuts.forEach(Wires.Cut::repair);
        restart(emptied, emptied.loops().stream().map(_ -> Disk.empty()).toList());
        restart(outdated, old);
        world.run(dice.scaled(3 * SECOND, 10 * SECOND));

        // A loop that had logged nothing since its copy has been running on a true disk all along.
        restart(
                outdated,
                IntStream.range(0, old.size())
                        .mapToObj(i -> (gained.get(i) ? current : old).get(i))
                        .toList());
        keepTrusting(cluster);
        stage.close();
    }

    private static List<Disk> disksOf(Host node) {
        return node.loops().stream().map(loop -> loop.disk().copy()).toList();
    }

    private static void restart(Host node, List<Disk> disks) {
        node.crash();
        Iterator<Disk> each = disks.iterator();
        node.loops().forEach(loop -> loop.replaceDisk(each.next()));
        node.start();
    }

    private static void keepTrusting(Cluster cluster) {
        cluster.world.after(3 * SECOND, () -> {
            Advice.trust(cluster, cluster.running());
            keepTrusting(cluster);
        });
    }
}
