package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Span;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Values that no replica can read for a while. */
class OnlyCopyTest extends Script {
    @Test
    void aBucketDoesNotLeaveTheDisksThatMayReadItsValueAgain() {
        start(6, 1);
        put("k/", "kept");
        awaitRest();
        seconds(1);
        List<Host> holders = cluster.hosts().stream()
                .filter(host -> replica(host, 0).isPresent())
                .toList();
        List<Runnable> endings = holders.stream()
                .map(host -> host.disk().rows().failToRead(Span.of(Recorded.encode("k/"))))
                .toList();
        holders.forEach(host -> host.disk().rows().scrub());
        holders.forEach(this::drain);
        seconds(60);

        endings.forEach(Runnable::run);
        seconds(5);
        assertThat(get("k/")).isEqualTo("kept");
    }
}
