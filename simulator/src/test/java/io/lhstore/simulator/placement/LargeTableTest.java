package io.lhstore.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import org.junit.jupiter.api.Test;

/** A table of many pages, which here hold 20 placements each. */
class LargeTableTest extends Script {
    private static final int BUCKETS = 100;

    @Test
    void nodesAndClientsGetAllOfIt() {
        settings = settings.with(Setting.BATCH_BYTES, 160).with(Setting.CHECKPOINT_BYTES, 5000);
        start(5, BUCKETS);
        Host joiner = cluster.add(Member.Role.ANY);
        eventually("a new node leads", () -> joiner.inspect().getLeaderCount() > 10);
        restartEmpty(cluster.hosts().get(1));
        awaitRest();
        joiner.crash();
        joiner.start();
        awaitRest();
        seconds(20);

        Client client = client();
        await(read(client, "first/"));
        seconds(1);
        long forwards = counter("forwards_one");
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            await(read(client, keyIn(bucket, BUCKETS, "k")));
        }
        assertThat(counter("forwards_one")).isEqualTo(forwards);
    }
}
