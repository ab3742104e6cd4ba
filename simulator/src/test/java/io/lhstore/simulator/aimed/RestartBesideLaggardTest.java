package io.lhstore.simulator.aimed;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.simulator.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartBesideLaggardTest {
    /** Each once showed a bench that ended too soon, or an election that waited for the laggard. */
    @ParameterizedTest
    @ValueSource(longs = {3, 104, 106, 113, 268, 379})
    void everyBucketServesSoon(long seed) {
        RestartBesideLaggard.play(stage(seed));
    }

    /** The node then hears nothing for seconds at a time. About one run in 35 fails, and the first that does ends the test. */
    @KnownIssue("every bucket serves")
    void soItDoesIfOneValueTakesTwoSecondsOnTheLink() {
        assertThatCode(() -> LongStream.range(1120, 1720).forEach(seed -> RestartBesideLaggard.play(stage(seed), 0.5)))
                .as("every bucket serves")
                .doesNotThrowAnyException();
    }

    private static Stage stage(long seed) {
        return new Stage(new World(AimedRuns.FIRST_SEED + seed, null));
    }
}
