package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.settings.Settings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingBoundsTest {
    @ParameterizedTest
    @CsvSource({
        "early-split-bytes, 0",
        "recent-write-slots, 0",
        "recent-write-slots, 1000",
        "heartbeat-millis, 0",
        "heartbeat-millis, 700",
        "report-millis, 3000",
        "batch-bytes, 4GiB",
        "batch-bytes, 0",
        "ceiling-millis, 0",
        "snapshot-limit-millis, 9223372036854775807"
    })
    void aValueThatNoNodeCanRunWithIsRefusedByName(String name, String value) {
        assertThatThrownBy(() -> NodeCommand.changed(Settings.DEFAULTS, Map.of(name, value)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(name);
    }
}
