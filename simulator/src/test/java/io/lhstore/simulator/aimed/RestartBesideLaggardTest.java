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

    /**
     * The node then hears nothing for seconds at a time. About one run in 50 fails, and ends the test. If it takes long, renew
     * the first seeds.
     */
    @KnownIssue("every bucket serves")
    void soItDoesIfOneValueTakesTwoSecondsOnTheLink() {
        LongStream seeds = LongStream.concat(LongStream.of(1336, 1303, 1313, 1356, 1358), LongStream.range(1400, 1900));
        assertThatCode(() -> seeds.forEach(seed -> RestartBesideLaggard.play(stage(seed), 0.5)))
                .as("every bucket serves")
                .doesNotThrowAnyException();
    }

    private static Stage stage(long seed) {
        return new Stage(new World(AimedRuns.FIRST_SEED + seed, null));
    }
}
