package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaseTest {
    private static final long STEP = TimeUnit.MILLISECONDS.toNanos(100);

    private long now;

    @Test
    void aWorkersTimeRunsTogetherWithItsDirectors() {
        Lease director = new Lease(() -> now += STEP);
        Lease worker = new Lease(() -> now);
        try {
            while (!director.hasEnded()) {
                director.awaitAsking();
                worker.renew();
            }
        } catch (CancellationException e) {
            // The director has ended.
        }
        while (!worker.hasEnded()) {
            now += STEP;
        }

        assertThat(now).isBetween(TimeUnit.SECONDS.toNanos(8), TimeUnit.SECONDS.toNanos(10));
    }
}
