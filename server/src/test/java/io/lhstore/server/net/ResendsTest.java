package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Surroundings.Segments;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ResendsTest {
    private final Resends resends = new Resends();
    private final Resends.Reader reader = resends.new Reader(true);
    private final EmbeddedChannel channel = new EmbeddedChannel();

    @Test
    void eachResendCountsOnceAgainstTheSegmentsOfItsConnection() {
        Resends.Meter meter = resends.new Meter();
        meter.sending(channel, 100_000);
        meter.note(5, 1000);
        assertThat(reader.take()).isEqualTo(new Segments(100, 5));

        meter.sending(channel, 10);
        meter.sending(channel, 10);
        meter.note(6, 1000);
        assertThat(reader.take()).isEqualTo(new Segments(2, 1));
    }

    @Test
    void oneUnreachableClientDoesNotMakeTheNodeLookLossy() {
        Resends.Meter unreachable = resends.new Meter();
        unreachable.sending(channel, 10);
        unreachable.note(15, 1000);

        assertThat(reader.take().resent()).isEqualTo(1);
    }
}
