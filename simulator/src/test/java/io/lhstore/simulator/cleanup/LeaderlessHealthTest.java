package io.lhstore.simulator.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica without a leader can't learn what was deleted. It must then list itself, which is what fails its health. */
class LeaderlessHealthTest extends Script {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastReplicaOfARestingBucketSaysThatItHasNoLeader(boolean wasLeader) {
        controlNodes = 3;
        start(3, 1);
        put("k/", "v");
        seconds(30);
        Host left = wasLeader ? leader(0) : followers(0).getFirst();
        List<Host> others =
                wasLeader ? followers(0) : List.of(leader(0), followers(0).getLast());
        others.forEach(Host::crash);
        seconds(10);

        assertThat(left.inspect().getReplicasList())
                .anyMatch(replica -> replica.getGroup() == 0 && replica.getLeader() == 0);
        others.forEach(Host::start);
    }
}
