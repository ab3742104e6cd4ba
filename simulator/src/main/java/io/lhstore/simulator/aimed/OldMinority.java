package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.protocol.Groups;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * Three of the control group's five commit without the other two. Then two of the three come back as old copies, beside
 * those two. Nothing may go on until the third is back, and then no commit may be missing.
 */
@NullMarked
final class OldMinority {
    private OldMinority() {}

    static void play(Stage stage) {
        World world = stage.world;
        Dice dice = stage.dice;
        stage.controlNodes = dice.oneOf(0, 5);
        Cluster cluster = stage.open(stage.controlNodes == 0 ? 5 : 3, dice.oneOf(1, 3), 1);
        List<Host> seats = new ArrayList<>(cluster.layout.replicas(Groups.CONTROL).stream()
                .map(cluster::host)
                .toList());
        Collections.shuffle(seats, dice);
        List<Host> lagging = seats.subList(0, 2);
        List<Host> outdated = seats.subList(2, 4);
        world.run(dice.nextLong(2 * SECOND));

        List<Runnable> returns = new ArrayList<>();
        for (Host host : lagging) {
            returns.add(stage.fail(host, dice.nextBoolean()));
            world.run(dice.scaled(MILLI, SECOND));
        }
        world.run(dice.scaled(MILLI, 5 * SECOND));
        List<Disk> old = outdated.stream().map(host -> host.disk().copy()).toList();
        world.run(dice.scaled(5 * SECOND, 7 * SECOND));

        // Any other node that runs could tell the copies.
        boolean leavesWitnesses = dice.chance(0.3);
        cluster.hosts().stream()
                .filter(host -> !lagging.contains(host) && (seats.contains(host) || !leavesWitnesses))
                .forEach(stage::stop);
        world.run(SECOND);
        List<Disk> current = outdated.stream().map(Host::disk).toList();
        world.note("run", "old disks of two of the control group");
        outdated.forEach(host -> host.accusations().expectOne());
        Stage.replaceDisks(outdated, old);
        outdated.forEach(Host::start);
        returns.forEach(Runnable::run);
        world.run(dice.scaled(3 * SECOND, 8 * SECOND));
        Violation.unless(
                cluster.leader(Groups.CONTROL).isEmpty()
                        && cluster.leader(Groups.ORACLE).isEmpty(),
                () -> "P7: the control group or the oracle went on without the only disk that has its last commits");

        // A bucket that has both copies needs the true disks.
        boolean keepsCopies = stage.controlNodes > 0 && dice.nextBoolean();
        if (!keepsCopies) {
            Stage.replaceDisks(outdated, current);
        }
        world.after(5 * SECOND, () -> keepTrusting(cluster, keepsCopies ? outdated : List.of()));
        stage.close();
    }

    private static void keepTrusting(Cluster cluster, List<Host> outdated) {
        Advice.trustBesideEmptied(cluster, host -> !outdated.contains(host));
        cluster.world.after(3 * SECOND, () -> keepTrusting(cluster, outdated));
    }
}
