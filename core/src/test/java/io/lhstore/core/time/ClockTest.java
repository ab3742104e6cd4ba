package io.lhstore.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.time.Clock.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockTest {
    private static final long RIGHT = 1_800_000_000_000L;
    private static final long FAST = RIGHT + 600_000;

    private final Clock clock = new Clock(100);

    @Test
    void aMachineHasOneVoteHoweverManyProcessesAndLoopsItRuns() {
        clock.tick(0, RIGHT);
        Reading loop = new Reading("b", "b:1", FAST, 0, 0, 0);
        clock.compare(
                "a",
                List.of(loop, loop, new Reading("b", "b:2", FAST, 0, 0, 0), new Reading("c", "c:1", RIGHT, 0, 0, 0)));

        assertThat(List.of(clock.timeOfDay(), clock.latest())).containsOnly(RIGHT);
    }

    @Test
    void whatWasHeardBeforeAPauseDoesNotHoldTheTimeBack() {
        clock.tick(0, RIGHT);
        clock.tick(20_000, RIGHT + 20_000);
        clock.compare(
                "a",
                List.of(
                        new Reading("b", "b:1", RIGHT, 100, 20_000, 0),
                        new Reading("c", "c:1", RIGHT, 100, 20_000, 0)));

        assertThat(List.of(clock.timeOfDay(), clock.latest())).containsOnly(RIGHT + 20_000);
    }
}
