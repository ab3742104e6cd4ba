package io.lhstore.transport;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class CallersTest {
    private Instant now = Instant.EPOCH;
    private final Instant soon = now.plus(10, DAYS);
    private final Instant late = now.plus(100, DAYS);
    private final Callers callers = new Callers(() -> now);

    @Test
    void aCertificateCountsUntilAnHourAfterItsLastConnection() {
        callers.connected(late);
        Runnable first = callers.connected(soon);
        Runnable second = callers.connected(soon);
        first.run();
        now = now.plus(2, DAYS);
        assertThat(callers.firstExpiry()).contains(soon);

        second.run();
        now = now.plus(59, MINUTES);
        assertThat(callers.firstExpiry()).contains(soon);
        now = now.plus(2, MINUTES);
        assertThat(callers.firstExpiry()).contains(late);
    }

    @Test
    void oneThatHasEndedAlreadyDoesNotCount() {
        callers.connected(now);
        assertThat(callers.firstExpiry()).isEmpty();
    }
}
