package io.lhstore.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.simulator.cluster.DiskLoss;
import io.lhstore.simulator.cluster.Fault;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import org.junit.jupiter.api.Test;

/** The seeds' faults of disks stay within what is promised. */
class DiskLossTest extends Script {
    @Test
    void noSecondDiskIsLostWhileAMarkTellsAgainstAnOldOne() {
        controlNodes = 3;
        start(3, 1);
        DiskLoss faults = new DiskLoss(cluster);
        faults.beginCopying();
        Host old = followers(0).getFirst();
        Host second = followers(0).getLast();
        seconds(2);
        eventually("it has a copy", () -> faults.strike(Fault.OLD_DISK, old));
        Wires.Tap unmarked = (from, _, frame) -> {
            var bare = frame.toBuilder();
            bare.getPeerBuilderList().stream()
                    .filter(message -> from.equals(old.port()) && message.hasReport())
                    .forEach(message -> message.getReportBuilder().clearMark());
            return bare.build();
        };
        cluster.wires.tap(unmarked);
        old.start();
        awaitRest();
        seconds(3);

        assertThat(faults.strike(Fault.EMPTY_DISK, second)).isFalse();

        cluster.wires.untap(unmarked);
        seconds(4);
        assertThat(faults.strike(Fault.EMPTY_DISK, second)).isTrue();
        second.start();
    }
}
