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

    private static final long DAY = 86_400_000;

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
    void aThinnedOneNeverSaysThatATimestampWasReachedBeforeItWas() {
        Timeline ages = new Timeline(List.of(), Ages.MOST_MARKS, 500);
        Random random = new Random(1);
        TreeMap<Long, Long> truth = new TreeMap<>();
        long timestamp = Timestamps.ofMillis(START);
        // A year, with ten failovers a day, and a clock that jumps up to 100 days ahead once a month.
        for (long millis = 0; millis < 365 * DAY; millis += 60_000) {
            long jump = random.nextInt(43_200) == 0 ? random.nextLong(100 * DAY) : random.nextInt(144) == 0 ? 3000 : 0;
            timestamp = Math.max(timestamp + Timestamps.ofMillis(52_500 + jump), Timestamps.ofMillis(START + millis));
            ages.note(timestamp, millis);
            truth.put(timestamp, millis);
        }

        assertThat(ages.from(0)).hasSize(Ages.MOST_MARKS);
        long worst = 0;
        for (long millis = DAY; millis < 365 * DAY; millis += 600_000) {
            long late = millis - truth.ceilingEntry(ages.reachedBy(millis)).getValue();
            assertThat(late).isNotNegative();
            worst = Math.max(worst, late);
        }
        assertThat(worst).isLessThan(600_000);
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
