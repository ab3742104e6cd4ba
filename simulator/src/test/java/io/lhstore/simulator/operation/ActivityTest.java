package io.lhstore.simulator.operation;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a node tells {@code top}. */
class ActivityTest extends Script {
    private Activity activity(Host host) {
        return await(ask(
                        host,
                        Request.newBuilder()
                                .setInspect(Request.Inspect.newBuilder().setActivity(3))))
                .getInfo()
                .getActivity();
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // Only the load matters.
    void aHotRowStandsOutOfASampleOfThousandsAndIsForgottenLater() {
        start(3, 1);
        Host leader = leader(0);
        long snapshot = timestamp();
        for (int i = 0; i < 50_000; i++) {
            ask(leader, getAt(i % 10 == 0 ? "hub/" + i : "row" + i + "/", snapshot));
            world.run(MILLI / 2);
        }
        Activity.Rates reads = activity(leader).getReads();

        assertThat(reads.getPerSecond()).isCloseTo(2000, withinPercentage(5));
        assertThat(reads.getRows(0).getRow().toStringUtf8()).isEqualTo("hub");
        assertThat(reads.getRows(0).getPerSecond()).isCloseTo(200, withinPercentage(20));
        seconds(21);
        assertThat(activity(leader).getReads().getRowsList()).isEmpty();
    }

    @Test
    void writersThatCollideShowAsConflicts() {
        start(3, 1);
        IntStream.range(0, 5)
                .mapToObj(i -> write(client(), "v" + i, "hub/").exceptionally(conflict -> 0L))
                .toList()
                .forEach(this::await);
        Activity activity = activity(leader(0));

        assertThat(activity.getConflicts().getRows(0).getRow().toStringUtf8()).isEqualTo("hub");
        assertThat(activity.getWrites().getRows(0).getRow().toStringUtf8()).isEqualTo("hub");
    }

    @Test
    void aSnapshotThatStaysOpenIsNamedAmongPassingOnes() {
        start(3, 1);
        Client reader = client();
        await(read(reader, "k/"));
        Recorded open = begin(reader);
        for (int i = 0; i < 60; i++) {
            put("k/", "v" + i);
            world.run(100 * MILLI);
        }

        assertThat(activity(leader(Groups.ORACLE)).getSnapshotsList())
                .map(Activity.Snapshot::getTimestamp)
                .containsExactly(await(open.start()));
    }
}
