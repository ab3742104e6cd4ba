package io.lhstore.simulator.benching;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.script.BenchScript;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator gives up a replica that was only cut off, just after the control group had granted it a term. */
class GivenUpGrantTest extends BenchScript {
    private static final String KEY = "k/";

    @Test
    void itDoesNotGoOnBesideAnEmptiedDisk() {
        controlNodes = 3;
        start(3, 1);
        Host givenUp = leader(0);
        Host partner = followers(0).getLast();
        Host benched = bench(followers(0).getFirst());
        put(KEY, "earlier");
        partner.kill();
        Hold<Request> claim = hold(Request.class, request -> request.getAdmin().hasClaim());
        benched.start();
        until("it claims a term", claim::hasCaught);
        Hold<Response> grant = hold(Response.class, _ -> true).to(givenUp.port());
        claim.release();
        world.run(100 * MILLI);
        Runnable reconnect = isolate(givenUp.port());
        grant.stopCatching();
        partner.start();
        seconds(8);
        // A control group that heard the order would catch that process.
        List<Host> control = cluster.hosts().subList(0, 3);
        control.forEach(Host::kill);
        Advice.trust(cluster, List.of(benched, partner));
        seconds(3);
        control.forEach(Host::start);
        put(KEY, "later");
        seconds(3);
        Runnable reconnectPartner = isolate(partner.port());
        restartEmpty(benched);

        reconnect.run();

        CompletableFuture<String> read = read(client(), KEY);
        seconds(10);
        reconnectPartner.run();
        assertThat(await(read)).as("the confirmed commit").isEqualTo("later");
    }
}
