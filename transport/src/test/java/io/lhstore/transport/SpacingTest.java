package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SpacingTest {
    private static final long GAP = 1_000_000;

    private long now;
    private final EmbeddedChannel channel = new EmbeddedChannel(new Spacing(GAP, () -> now));

    SpacingTest() {
        channel.freezeTime();
    }

    @Test
    void aQuietConnectionNeverWaits() {
        for (int i = 0; i < 20; i++) {
            assertThat(sendAndPass(0)).isOne();
            assertThat(sendAndPass(2 * GAP)).isOne();
        }
    }

    @Test
    void aBusyOneSendsOnceARoundTripAndLosesNothing() {
        int frames = 0;
        int writes = 0;
        for (int i = 0; i < 1000; i++) {
            int sent = sendAndPass(GAP / 10);
            frames += sent;
            writes += sent > 0 ? 1 : 0;
        }
        assertThat(writes).isBetween(100, 100 + Spacing.BURST);
        assertThat(frames + sendAndPass(GAP)).isEqualTo(1001);
    }

    /** Returns how many frames left meanwhile. */
    private int sendAndPass(long nanos) {
        var unused = channel.writeAndFlush("frame");
        now += nanos;
        channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
        int sent = channel.outboundMessages().size();
        channel.releaseOutbound();
        return sent;
    }
}
