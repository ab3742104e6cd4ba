package io.lhstore.simulator.benching;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both of a bucket's benched pair start while the control group is down, whose nodes alone have heard them. */
class RestartedPairTest extends Script {
    private static final String KEY = "k/";

    private List<Host> control;
    private List<Host> pair;
    private Host benched;

    private void bench() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "old");
        control = List.copyOf(cluster.hosts().subList(0, 3));
        pair = List.of(leader(0), followers(0).getLast());
        benched = followers(0).getFirst();
        benched.kill();
        seconds(10);
    }

    /** Until an upgrade ends, no start registers with the control group, so only its vetting guards the pair. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.OLDEST, FeatureLevel.SUPPORTED})
    void oldCopiesServeNeitherBeforeNorAfterItReturns(int level) {
        featureLevel = level;
        bench();
        List<Disk> copies = pair.stream().map(host -> host.disk().copy()).toList();
        put(KEY, "acknowledged");
        seconds(3);
        long now = timestamp();
        control.forEach(Host::crash);
        List<Disk> current = restartPairOn(copies);

        assertNotServed(now);
        control.forEach(Host::start);
        assertNotServed(now);

        restartPairOn(current);
        assertThat(get(KEY)).isEqualTo("acknowledged");
        benched.start();
    }

    /** One of them may have been released to go on with the benched node, and only the lost disks knew. */
    @Test
    void trueDisksServeOnceItIsRecoveredAndTheyAreTrusted() {
        bench();
        List<Host> lost = List.of(control.get(0), control.get(1), benched);
        List<Integer> ids = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        restartPairOn(pair.stream().map(Host::disk).toList());
        seconds(10);

        world.after(15 * World.SECOND, () -> Advice.trust(cluster, cluster.running()));
        new Rescuer(cluster).recover(ids);

        assertThat(get(KEY)).isEqualTo("old");
        assertThat(world.counts()).containsEntry("disks trusted as advised", 2L);
        cluster.add(Role.ANY);
    }

    /** Returns the disks that they had. */
    private List<Disk> restartPairOn(List<Disk> disks) {
        pair.forEach(Host::crash);
        List<Disk> before = pair.stream().map(Host::disk).toList();
        pair.forEach(host -> host.replaceDisk(disks.get(pair.indexOf(host))));
        pair.forEach(Host::start);
        return before;
    }

    private void assertNotServed(long timestamp) {
        seconds(10);
        for (Host host : pair) {
            assertThat(await(ask(host, getAt(KEY, timestamp))).getCode()).isEqualTo(Response.Code.RETRY);
        }
    }
}
