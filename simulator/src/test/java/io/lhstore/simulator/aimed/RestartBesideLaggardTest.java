package io.lhstore.simulator.aimed;

import io.lhstore.simulator.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartBesideLaggardTest {
    /** Each once showed a bench that ended too soon, or an election that waited for the laggard. */
    @ParameterizedTest
    @ValueSource(longs = {3, 104, 106, 113, 268, 379})
    void everyBucketServesSoon(long seed) {
        RestartBesideLaggard.play(stage(seed));
    }

    private static Stage stage(long seed) {
        return new Stage(new World(AimedRuns.FIRST_SEED + seed, null));
    }
}
