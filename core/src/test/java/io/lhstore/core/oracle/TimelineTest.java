package io.lhstore.core.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Ceiling.Mark;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long START = 1_800_000_000_000L;

    private final Timeline timeline = new Timeline(List.of());

    @Test
    void timestampsThatKeepPaceNeedNoMarks() {
        for (long millis = START; millis < START + 600_000; millis += 10) {
            timeline.note(Timestamps.ofMillis(millis), millis);
        }

        assertThat(timeline.from(0)).hasSize(2);
        assertThat(timeline.at(START + 1234).getTimestamp()).isCloseTo(Timestamps.ofMillis(START + 1234), within(9L));
    }

    @Test
    void afterMoreJumpsThanItCanKeepItSaysHowFarOffItMayBe() {
        Random random = new Random(1);
        TreeMap<Long, Long> truth = new TreeMap<>();
        long timestamp = 0;
        for (long millis = START; millis < START + 200_000; millis += 10) {
            long jump = random.nextInt(20) == 0 ? Timestamps.ofMillis(random.nextInt(3000)) : 0;
            timestamp = Math.max(timestamp + Timestamps.ofMillis(70) / 8 + jump, Timestamps.ofMillis(millis));
            timeline.note(timestamp, millis);
            truth.put(timestamp, millis);
        }

        assertThat(timeline.from(0)).hasSize(Timeline.MOST);
        truth.forEach((issued, millis) -> {
            Mark told = timeline.of(issued);
            assertThat(told.getMillis()).isCloseTo(millis, within(12 + told.getDoubtMillis()));
        });
    }
}
