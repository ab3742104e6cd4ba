package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that may have the only copy of a key gives up no sector that it can't read. */
class OnlyCopyTest extends Script {
    @ParameterizedTest(name = "it led: {0}, the others return empty: {1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void theLastSurvivorKnowsItThoughTheTableCallsTheOthersUp(boolean led, boolean returnEmpty) {
        start(3, 1);
        put("k/", "value");
        seconds(10);
        Host survivor = led ? leader(0) : followers(0).getFirst();
        List<Host> others =
                cluster.hosts().stream().filter(host -> !host.equals(survivor)).toList();
        assertThat(survivor.isReplicated()).contains(true);

        others.forEach(Host::crash);
        if (returnEmpty) {
            others.forEach(host -> host.replaceDisk(Disk.empty()));
            others.forEach(Host::start);
        }
        for (int second = 0; second < 10 && survivor.isReplicated().orElse(true); second++) {
            seconds(1);
        }

        assertThat(survivor.isReplicated()).contains(false);
        survivor.crash();
        survivor.start();
        for (int second = 0; second < 5; second++) {
            seconds(1);
            assertThat(survivor.isReplicated().orElse(false))
                    .as("after a restart")
                    .isFalse();
        }
        if (returnEmpty) {
            new Rescuer(cluster).recover();
        } else {
            others.forEach(Host::start);
        }
        awaitRest();
        assertThat(survivor.isReplicated()).contains(true);
    }
}
