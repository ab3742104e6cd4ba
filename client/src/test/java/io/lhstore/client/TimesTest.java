package io.lhstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Response;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The cluster's time may be 50 ms off, which leaves a worker's clock 200 of the promised 250. */
class TimesTest {
    @Test
    void aClockThatLeadsBy200MillisecondsIsBelieved() {
        long own = System.currentTimeMillis();

        assertThat(now(() -> System.currentTimeMillis() - 200)).isGreaterThanOrEqualTo(own);
    }

    /** A slow call only adds to the lead, so there are several. */
    @Test
    void oneThatLeadsByMoreIsNot() {
        for (int i = 0; i < 10; i++) {
            long cluster = System.currentTimeMillis() - 201;
            assertThat(now(() -> cluster)).isEqualTo(cluster);
        }
    }

    private static long now(LongSupplier cluster) {
        return new Times(request ->
                        Response.newBuilder().setMillis(cluster.getAsLong()).build())
                .now()
                .toEpochMilli();
    }
}
