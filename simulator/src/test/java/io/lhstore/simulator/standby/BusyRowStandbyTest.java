package io.lhstore.simulator.standby;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Hardware;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A row keeps gaining columns at its end. A simulated page passes seven keys, and a round trip between the sites takes 200 ms. */
class BusyRowStandbyTest extends Script {
    private static final String CATCHES_UP = "whether the standby catches up";

    private boolean stopped;

    @Test
    void aStandbyFollowsARowThatGrowsByLessThanAPageInARoundTrip() {
        assertThat(catchesUp(3)).isTrue();
    }

    @KnownIssue(CATCHES_UP)
    void andOneThatGrowsByMore() {
        assertThat(catchesUp(10)).as(CATCHES_UP).isTrue();
    }

    /** Whether it gets, within three minutes, what the source had after ten seconds. */
    private boolean catchesUp(int columnsPerRoundTrip) {
        start(3, 1);
        Cluster standby = new Cluster(world, settings, () -> Hardware.STEADY, 1, 1);
        IntStream.range(0, 3).forEach(_ -> standby.add(Member.Role.ANY));
        standby.init(cluster.layout.parameters().toBuilder());
        world.await(Cluster.PATIENCE, () -> new Health(standby).unrest());
        Sites sites = new Sites(cluster, standby, 100 * MILLI);
        keepAppending(100_000, columnsPerRoundTrip);
        seconds(5);
        sites.start();
        seconds(5);
        long wanted = timestamp();
        for (int second = 0; second < 180 && StandbyPlans.whole(sites.job()) <= wanted; second++) {
            seconds(1);
        }
        stopped = true;
        return StandbyPlans.whole(sites.job()) > wanted;
    }

    private void keepAppending(int first, int columns) {
        String[] keys = IntStream.range(first, first + columns)
                .mapToObj(column -> "queue/c" + column)
                .toArray(String[]::new);
        var _ = write(someone, "v" + first, keys);
        world.after(200 * MILLI, () -> {
            if (!stopped) {
                keepAppending(first + columns, columns);
            }
        });
    }
}
