package io.lhstore.simulator.aimed;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Two replicas of a bucket fail one after the other, and one returns, so that the third is released. Then the other returns
 * too, knowing nothing of that, and meets an old copy, an empty disk or a twin of the third.
 */
@NullMarked
final class SecondFailure {
    private static final long LONGEST_STALL = 10 * SECOND;

    private final Stage stage;
    private final World world;
    private final Dice dice;
    private final Cluster cluster;

    /** No bucket splits or moves, so no survivor shares its vote or is leaving its bench. */
    private final boolean isCalm;

    private @Nullable Host outdated;

    private SecondFailure(Stage stage) {
        this.stage = stage;
        world = stage.world;
        dice = stage.dice;
        isCalm = dice.chance(0.3);
        stage.bucketBytes = isCalm ? 1 << 30 : stage.bucketBytes;
        stage.controlNodes = dice.oneOf(0, 3);
        cluster = stage.open(stage.controlNodes == 0 ? dice.between(5, 6) : dice.between(3, 5), 1, 1);
    }

    static void play(Stage stage) {
        new SecondFailure(stage).play();
    }

    private void play() {
        world.run(dice.scaled(SECOND, 3 * SECOND));
        List<Host> replicas = new ArrayList<>(cluster.layout.replicas(dice.nextInt(cluster.layout.buckets())).stream()
                .map(cluster::host)
                .toList());
        Collections.shuffle(replicas, dice);
        Host survivor = replicas.get(2);
        if (!isCalm && dice.nextBoolean()) {
            cluster.add(Member.Role.ANY);
            world.run(dice.nextLong(SECOND));
            Host drained = dice.pick(replicas);
            cluster.admin(
                    drained,
                    AdminRequest.newBuilder()
                            .setDrain(cluster.member(drained).orElseThrow().getId()));
            world.run(dice.scaled(MILLI, SECOND));
        }

        boolean isSilent = dice.nextBoolean();
        Runnable first = stage.fail(replicas.get(0), isSilent);
        world.run(
                isCalm
                        ? (isSilent ? 5 : 1) * SECOND + dice.scaled(1, 3 * SECOND)
                        : dice.scaled(100 * MILLI, 8 * SECOND));
        Disk old = survivor.disk().copy();
        Runnable second = stage.fail(replicas.get(1), dice.nextBoolean());
        world.run(dice.scaled(MILLI, 4 * SECOND));
        boolean firstReturns = dice.chance(0.8);
        (firstReturns ? first : second).run();
        if (isCalm || dice.nextBoolean()) {
            awaitService();
        }
        world.run(dice.scaled(MILLI, 2 * SECOND));

        Runnable partner = dice.nextBoolean() ? stage.fail(replicas.get(firstReturns ? 0 : 1), true) : () -> {};
        Host twin = strike(survivor, old);
        world.run(dice.scaled(MILLI, 2 * SECOND));
        (firstReturns ? second : first).run();
        world.run(dice.scaled(SECOND, 6 * SECOND));
        partner.run();
        world.after(10 * SECOND, this::keepTrusting);
        if (twin == null) {
            stage.close();
        } else {
            // No survey reaches a twin, so the operator can act only once that machine is given up.
            world.run(dice.scaled(SECOND, 5 * SECOND));
            List.of(survivor, twin).forEach(Host::destroy);
            stage.audit();
        }
    }

    private void awaitService() {
        long deadline = world.now() + LONGEST_STALL;
        while (!allAreLed() && world.now() < deadline) {
            world.run(100 * MILLI);
        }
        world.count(allAreLed() ? "second failures served" : "second failures that waited", 1);
        Violation.unless(
                allAreLed() || !isCalm, () -> "two replicas are up, and one has never failed, but a group waits");
    }

    private boolean allAreLed() {
        return IntStream.range(Groups.ORACLE, cluster.layout.buckets())
                .allMatch(group -> cluster.leader(group).isPresent());
    }

    /** Returns its twin, if it gets one. */
    private @Nullable Host strike(Host survivor, Disk old) {
        switch (dice.nextInt(4)) {
            case 0 -> restart(survivor, survivor.disk(), "survivors restarted");
            case 1 -> restart(survivor, Disk.empty(), "survivors emptied");
            case 2 -> {
                outdated = survivor;
                survivor.accusations().expectOne();
                restart(survivor, old, "survivors rolled back");
            }
            default -> {
                world.note(survivor.name(), "survivors twinned");
                Host twin = cluster.twin(survivor);
                // The copy is old as soon as the first process has synced once more.
                twin.accusations().expectOne();
                twin.crash();
                twin.replaceDisk(survivor.disk().copy());
                twin.start();
                world.after(dice.scaled(MILLI, 8 * SECOND), stage.isolate(survivor));
                return twin;
            }
        }
        return null;
    }

    private void restart(Host host, Disk disk, String event) {
        world.note(host.name(), event);
        stage.stop(host);
        host.replaceDisk(disk);
        host.start();
    }

    private void keepTrusting() {
        if (outdated == null) {
            Advice.trust(cluster, cluster.running());
        } else {
            Advice.trustBesideEmptied(cluster, host -> !host.equals(outdated));
        }
        world.after(3 * SECOND, this::keepTrusting);
    }
}
