package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Accusations;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulator's check that no current disk is taken for an old copy. */
class AccusationsTest extends Script {
    private Host host;

    @BeforeEach
    void threeNodes() {
        start(3, 1);
        host = cluster.host(3);
    }

    @Test
    void aCopyIsCaughtAgainIfACrashTookTheVerdict() {
        host.accusations().expectOne();
        rollBack();
        until("it is caught", () -> counter("old_copies_caught") == 1);
        host.hang(List.of(Lane.values()));
        restart();
        restart();

        assertThat(world.counts()).containsEntry("node old_copies_caught", 2L);
        Accusations.check(world);
    }

    @Test
    void oneRollbackDoesNotExplainTwoVerdicts() {
        host.accusations().expectOne();
        rollBack();
        seconds(5);
        rollBack();
        assertGroundless();
    }

    @Test
    void norOneOnAnotherNode() {
        cluster.host(1).accusations().expectOne();
        rollBack();
        assertGroundless();
    }

    @Test
    void aFlippedBitInTheOnlyBatchIsDamageAndNoRollback() {
        MemoryLog log = new MemoryLog();
        log.append(LogBatch.newBuilder().setSequence(1).build());
        log.flipBit();

        assertThatThrownBy(() -> log.replay(0, _ -> {})).isInstanceOf(DamagedException.class);
    }

    private void assertGroundless() {
        seconds(5);
        restart();
        assertThatThrownBy(() -> Accusations.check(world)).hasMessageContaining("a current disk");
    }

    private void rollBack() {
        Disk copy = host.disk().copy();
        put("k/", "at " + world.now());
        seconds(2);
        host.crash();
        host.replaceDisk(copy);
        host.start();
    }

    private void restart() {
        host.crash();
        host.start();
        seconds(5);
    }
}
