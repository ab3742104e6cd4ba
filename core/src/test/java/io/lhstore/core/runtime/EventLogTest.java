package io.lhstore.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.runtime.EventLog.Kind;
import io.lhstore.protocol.Groups;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLogTest {
    private final List<String> lines = new ArrayList<>();
    private long now;
    private final EventLog log = new EventLog(() -> now, lines::add);

    @Test
    void aStormIsCountedAndHidesNeitherTheOracleNorOtherKinds() {
        for (int bucket = 0; bucket < 500; bucket++) {
            log.note(Kind.HAND_OVERS, bucket, () -> "handed over");
        }
        log.note(Kind.HAND_OVERS, Groups.ORACLE, () -> "handed over");
        log.note(Kind.SPLITS, 7, () -> "split");
        now = EventLog.PERIOD_MILLIS;
        log.tick();
        log.note(Kind.HAND_OVERS, 9, () -> "handed over");

        assertThat(lines.subList(EventLog.LINES_PER_PERIOD, lines.size()))
                .containsExactly(
                        Groups.name(Groups.ORACLE) + ": handed over",
                        "bucket 7: split",
                        "left out 480 lines about hand-overs in the last 10 s",
                        "bucket 9: handed over");
    }
}
