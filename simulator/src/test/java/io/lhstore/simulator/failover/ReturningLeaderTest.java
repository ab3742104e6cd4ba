package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With the default expiry, which is about as long as a new leader that is cut off goes on leading. */
class ReturningLeaderTest extends Script {
    private static final int MOST_TENURES = 30;

    @Test
    void itDoesNotBlameALiveOwnerForTheTimeThatItWasCutOff() {
        start(3, 1);
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(prewrite("bb/", start, "a/", "v"));
        replaceLeader();
        world.run(150 * MILLI);
        Host cutOff = leader(0);
        List<Host> others = followers(0);
        Runnable repair = isolate(cutOff.port());
        renew(start, others, 14);
        repair.run();

        for (int tenure = 0; tenure < MOST_TENURES && !leader(0).equals(cutOff); tenure++) {
            renew(start, cluster.hosts(), 4);
            replaceLeader();
        }
        world.run(500 * MILLI);

        assertThat(leader(0)).isEqualTo(cutOff);
        assertThat(send(commit("a/", start, timestamp())).getCode()).isEqualTo(Code.OK);
    }

    /** The first leader is elected again each time, and hears no renewal before it is cut off again. */
    @Test
    void norIfThatHappensAgainAndAgain() {
        controlNodes = 3;
        start(3, 1);
        Host cutOff = leader(0);
        List<Host> others = followers(0);
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(prewrite("bb/", start, "a/", "v"));
        Hold<Request> unheard = hold(Request.class, Request::hasRenew).to(cutOff.port());
        // They would soon keep a node that comes and goes from leading.
        List<Host> control = cluster.hosts().subList(0, controlNodes);
        control.forEach(Host::crash);

        for (int time = 0; time < 6; time++) {
            Runnable repair = isolate(cutOff.port());
            renew(start, others, 8);
            repair.run();
            for (int i = 0; i < 10 && !leads(cutOff); i++) {
                renew(start, others, 1);
            }
            if (!leads(cutOff)) {
                Hold<RaftMessage> rivals = hold(
                                RaftMessage.class, sent -> sent.getGroup() == 0 && sent.getKind() == Kind.PRE_VOTE)
                        .to(cutOff.port());
                replaceLeader();
                rivals.stopCatching();
            }
            world.run(50 * MILLI);
        }
        world.run(500 * MILLI);
        long kept = cutOff.inspect().getLockCount();
        unheard.stopCatching();
        control.forEach(Host::start);

        assertThat(kept).as("the owner's locks").isEqualTo(2);
    }

    private boolean leads(Host host) {
        return cluster.leader(0).filter(host::equals).isPresent();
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
