package io.lhstore.simulator.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.script.Script;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A value that a node accepts may make it slow, but does not end it. A node that throws fails the test. */
class ExtremeSettingsTest extends Script {
    static Stream<Arguments> bounds() {
        return Stream.of(Setting.values())
                .flatMap(one -> Stream.of(Arguments.of(one, one.least()), Arguments.of(one, one.most())));
    }

    @ParameterizedTest
    @MethodSource("bounds")
    void aClusterServes(Setting setting, long value) {
        settings = settings.with(setting, value);
        // A node refuses a timeout that is not above the period which it watches.
        switch (setting) {
            case HEARTBEAT_MILLIS -> settings = settings.with(Setting.ELECTION_MILLIS, 700 + 2 * value);
            case ELECTION_MILLIS -> settings = settings.atMost(Setting.HEARTBEAT_MILLIS, value / 5);
            case REPORT_MILLIS -> settings = settings.with(Setting.DOWN_MILLIS, 3000 + 2 * value);
            case DOWN_MILLIS -> settings = settings.atMost(Setting.REPORT_MILLIS, value / 5);
            default -> {}
        }
        start(3, 2);
        await(write(someone, ".".repeat(20_000), keyIn(0, 2, "a"), keyIn(1, 2, "b")));
        put("k/", "value");
        seconds(3);
        assertThat(get("k/")).isEqualTo("value");
    }
}
