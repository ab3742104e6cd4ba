package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import org.junit.jupiter.api.Test;

/** A recovery from a survivor that every commit has needed. */
class BenchedSurvivorTest extends Script {
    private static final String KEY = "k/";

    /** The survivor has run all along, and every commit since the first loss has needed it. */
    @Test
    void twoDisksThatAreLostOneAfterTheOtherLoseNoCommit() {
        controlNodes = 3;
        start(3, 1);
        put(KEY, "old");
        Host leader = leader(0);
        followers(0).getLast().destroy();
        seconds(20);
        commitUnrecorded("acknowledged");
        leader.destroy();

        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover();
        String value = send(getAt(KEY, timestamp())).getValue().toStringUtf8();
        put(KEY, "new");
        cluster.add(Role.ANY);
        cluster.add(Role.ANY);

        assertThat(value).as("the value that is read").isEqualTo("acknowledged");
        assertThat(rescuer.casualties).isEmpty();
    }

    private void commitUnrecorded(String value) {
        long start = timestamp();
        send(prewrite(KEY, start, KEY, value));
        assertThat(send(commit(KEY, start, timestamp())).getCode()).isEqualTo(Code.OK);
    }
}
