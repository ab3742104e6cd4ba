package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.simulator.script.CopyScript;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Folders as 0.5.0 left them, with no id and no history. */
class UnmarkedFoldersTest extends CopyScript {
    @Test
    void theirFirstStartAccusesNobodyAndCopiesOfThemAreCaughtLater() {
        start(3, 1);
        put(KEY, "old");
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(host -> host.disk().log().strip(LogRecord.ChangeCase.FOLDERS));
        List<Host> pair = cluster.hosts().subList(0, 2);
        List<Disk> copies = copiesOf(pair);
        seconds(1);
        cluster.hosts().forEach(Host::start);
        seconds(5);
        assertThat(counter("old_copies_caught")).isZero();
        cluster.host(3).crash();
        put(KEY, "acknowledged");
        long now = timestamp();

        List<Disk> current = restartOn(pair, copies);
        cluster.host(3).start();

        assertRefused(cluster.hosts(), now);
        assertThat(counter("old_copies_caught")).isEqualTo(2);
        restartOn(pair, current);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }
}
