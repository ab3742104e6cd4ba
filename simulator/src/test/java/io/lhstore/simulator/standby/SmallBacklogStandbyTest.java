package io.lhstore.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.World;
import org.junit.jupiter.api.Test;

/** The standby's only node has the least {@code backlog-bytes}, and logs a long ceiling of the oracle in every tick. */
class SmallBacklogStandbyTest extends Script {
    @Test
    void itsBucketsCopyBesideTheOracle() {
        start(3, 1);
        Settings small = settings.with(Setting.BACKLOG_BYTES, 1024)
                .with(Setting.CEILING_MILLIS, 20)
                .with(Setting.SNAPSHOT_LIMIT_MILLIS, 10_000)
                .with(Setting.TICK_MILLIS, 50);
        Cluster standby = new Cluster(world, small, () -> Hardware.STEADY, 1, 1);
        standby.add(Member.Role.ANY);
        standby.init(cluster.layout.parameters().toBuilder().setReplicas(1));
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        Sites sites = new Sites(cluster, standby, 40 * World.MILLI);
        sites.start();
        seconds(30);

        long commit = await(write(someone, "new", "k/"));
        sites.awaitCaughtUp();

        assertThat(sites.promote()).isGreaterThan(commit);
    }
}
