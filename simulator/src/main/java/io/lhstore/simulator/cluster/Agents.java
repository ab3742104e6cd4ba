package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.simulator.world.Agent;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Puts most of a run's clients behind link agents, which die, pause and are cut off if the run has faults. */
public final class Agents {
    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final long calmAt;

    private Agents(Cluster cluster, Scenario scenario) {
        this.cluster = cluster;
        world = cluster.world;
        dice = world.newDice();
        calmAt = world.now() + (scenario.faults().isEmpty() ? 0 : scenario.duration());
    }

    public static void serve(Cluster cluster, Scenario scenario) {
        new Agents(cluster, scenario).start();
    }

    private void start() {
        world.note("run", "runs with link agents");
        List<Agent> all = IntStream.rangeClosed(1, dice.between(1, 2))
                .mapToObj(i -> new Agent(world, cluster.wires, "agent" + i, dice.oneOf(20_000, 1 << 27, 1 << 27)))
                .toList();
        all.forEach(this::afflict);
        cluster.agents = () -> dice.chance(0.85) ? Optional.of(dice.pick(all)) : Optional.empty();
    }

    private void afflict(Agent agent) {
        long calm = dice.nextLong(10 * SECOND);
        long duration = dice.scaled(10 * MILLI, 4 * SECOND);
        if (world.now() + calm + duration < calmAt) {
            world.after(calm, () -> world.after(duration, strike(agent)));
            world.after(calm + duration + 1, () -> afflict(agent));
        }
    }

    /** Returns the repair. */
    private Runnable strike(Agent agent) {
        return switch (dice.between(0, 2)) {
            case 0 -> {
                world.note(agent.name(), "link agents killed");
                agent.kill();
                yield agent::start;
            }
            case 1 -> {
                world.note(agent.name(), "link agents paused");
                agent.loop().pause();
                yield agent.loop()::resume;
            }
            default -> {
                world.note(agent.name(), "link agents cut off");
                yield cluster.wires.cut(List.of(agent.port), cluster.wires.ports(), false)::repair;
            }
        };
    }
}
