package io.lhstore.simulator.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.simulator.script.Script;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CheckpointAgeTest extends Script {
    @Test
    void aRestartReplaysUnderAMinuteOfLogHoweverMuchTheMemoryAllows() {
        settings = settings.with(Setting.CHECKPOINT_BYTES, 4_000_000);
        start(3, 1);
        String value = new Random(1)
                .ints(10_000, '!', '~')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
        for (int second = 0; second < 120; second++) {
            put("k/", value);
            seconds(1);
            assertThat(leader(0).inspect().getLogBytes()).isLessThan(60L * value.length());
        }
    }
}
