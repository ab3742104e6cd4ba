package io.lhstore.simulator.aimed;

import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;

/** The seeds take the situations in turn. Each draws its own shape, load and timing. */
public final class AimedRuns {
    public static final long FIRST_SEED = 3_000_000_000_000L;

    /** From here on, all have the same. */
    public static final long FIRST_SECOND_FAILURE_SEED = 4_000_000_000_000L;

    /** So do all from here on. */
    public static final long FIRST_OLD_MINORITY_SEED = 4_500_000_000_000L;

    private static final List<Consumer<Stage>> SITUATIONS = List.of(
            ZoneLoss::play,
            LargeNodeLoss::play,
            OldBesideEmptied::play,
            SlowLink::play,
            OracleFailovers::play,
            LateNode::play,
            OldMajority::play,
            RestartBesideLaggard::play);

    private AimedRuns() {}

    public static void play(World world, long seed) {
        Consumer<Stage> situation = seed >= FIRST_OLD_MINORITY_SEED
                ? OldMinority::play
                : seed >= FIRST_SECOND_FAILURE_SEED
                        ? SecondFailure::play
                        : SITUATIONS.get((int) (seed % SITUATIONS.size()));
        situation.accept(new Stage(world));
    }
}
