package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeldAnswersTest extends Script {
    @Test
    void noneIsReadAgainForAForwarderThatHasGivenUp() {
        settings = settings.with(Setting.BATCH_BYTES, 8 << 20);
        start(3, 1);
        put("page/", "v".repeat(1 << 20));
        awaitRest();
        seconds(1);
        Request.Builder get = getAt("page/", timestamp());
        var repairs = cluster.running().stream()
                .map(host -> host.slowReads(200 * MILLI))
                .toList();

        for (Host host : cluster.running()) {
            Stream.generate(() -> ask(host, get)).limit(32).toList().forEach(this::await);
            long reads = counter("reads");
            seconds(5);
            assertThat(counter("reads")).isEqualTo(reads);
        }

        assertThat(counter("answers_held")).isGreaterThan(20);
        repairs.forEach(Runnable::run);
    }
}
