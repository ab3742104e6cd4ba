package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Span;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Values that no replica can read for a while. */
class OnlyCopyTest extends Script {
    @Test
    void aBucketDoesNotLeaveTheDisksThatMayReadItsValueAgain() {
        drainWhileUnreadableOn(3);
    }

    @Test
    void norAFollowersIfTheOtherCopiesAreSpoiled() {
        drainWhileUnreadableOn(1);
    }

    private void drainWhileUnreadableOn(int disks) {
        start(6, 1);
        put("k/", "kept");
        awaitRest();
        seconds(1);
        List<Host> all = cluster.hosts().stream()
                .filter(host -> replica(host, 0).isPresent())
                .sorted(Comparator.comparing(leader(0)::equals))
                .toList();
        List<Host> holders = all.subList(0, disks);
        Span key = Span.of(Recorded.encode("k/"));
        all.stream().skip(disks).forEach(host -> host.disk().rows().rot(key, 1));
        List<Runnable> endings =
                holders.stream().map(host -> host.disk().rows().failToRead(key)).toList();
        all.forEach(host -> host.disk().rows().scrub());
        holders.forEach(this::drain);
        seconds(60);

        endings.forEach(Runnable::run);
        seconds(disks == all.size() ? 5 : 15);
        assertThat(get("k/")).isEqualTo("kept");
    }
}
