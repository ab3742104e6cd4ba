package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What nobody waits for takes no frames of its own, and is hurried once somebody does. */
class UnhurriedTest extends Script {
    private static final int BUCKETS = 12;

    @Test
    void leasesAreKeptWithOneFrameAHeartbeatBetweenTwoNodes() {
        controlNodes = 3;
        start(3, BUCKETS);
        readAll();
        seconds(1);
        Host from = leader(0);
        Host to = followers(0).getFirst();
        AtomicInteger frames = new AtomicInteger();
        cluster.wires.tap((sender, receiver, frame) -> {
            if (sender.equals(from.port()) && receiver.equals(to.port()) && frame.getRaftCount() > 0) {
                frames.incrementAndGet();
            }
            return frame;
        });

        seconds(5);

        assertThat(frames.get()).isBetween(45, 55);
        long leased = counter("leased_reads");
        readAll();
        assertThat(counter("leased_reads") - leased).isEqualTo(BUCKETS);
    }

    @Test
    void whoeverWaitsForASecondaryCommitHurriesIt() {
        start(3, 1);
        for (int delay = 0; delay < 250; delay += 7) {
            long start = timestamp();
            assertThat(send(prewrite("k/", start, "primary/", "v")).getCode()).isEqualTo(Code.OK);
            Request.Builder secondary = request("k/", start)
                    .setCommit(
                            Request.Commit.newBuilder().setCommit(timestamp()).setSecondary(true));
            cluster.wires.inject(
                    someone.port,
                    leader(0).port(),
                    Frame.newBuilder().addRequests(secondary).build());
            world.run(delay * MILLI);

            long asked = world.now();
            assertThat(send(secondary).getCode()).isEqualTo(Code.OK);
            assertThat(world.now() - asked).isLessThan(10 * MILLI);
        }
    }

    private void readAll() {
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            get(keyIn(bucket, BUCKETS, "k"));
        }
    }
}
