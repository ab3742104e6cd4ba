package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the default expiry, which is about as long as a new leader that is cut off goes on leading. */
class ReturningLeaderTest extends Script {
    private static final int MOST_TENURES = 30;

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void itDoesNotBlameALiveOwnerForTheTimeThatItWasCutOff(int times) {
        start(3, 1);
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(prewrite("bb/", start, "a/", "v"));
        replaceLeader();
        Host cutOff = leader(0);
        List<Host> others = followers(0);
        for (int time = 0; time < times; time++) {
            world.run(150 * MILLI);
            Runnable repair = isolate(cutOff.port());
            renew(start, others, 14);
            repair.run();

            for (int tenure = 0; tenure < MOST_TENURES && !leader(0).equals(cutOff); tenure++) {
                renew(start, cluster.hosts(), 4);
                replaceLeader();
            }
            assertThat(leader(0)).isEqualTo(cutOff);
        }
        world.run(500 * MILLI);

        assertThat(send(commit("a/", start, timestamp())).getCode()).isEqualTo(Code.OK);
    }

    private void renew(long start, List<Host> hosts, int times) {
        for (int i = 0; i < times; i++) {
            world.run(Limits.LOCK_RENEWAL_MILLIS * MILLI);
            for (Host host : hosts) {
                var _ = ask(host, request("a/", start).setRenew(Request.Renew.getDefaultInstance()));
            }
        }
    }

    private void replaceLeader() {
        Host old = leader(0);
        Runnable repair = isolate(old.port());
        until(
                "another leads",
                () -> cluster.leader(0).filter(host -> !host.equals(old)).isPresent());
        repair.run();
    }
}
