package io.lhstore.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.waiting.Timers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class WaitersExpiryTest {
    /** As one does that a node has sent back. */
    @Test
    void oneThatQueuesBehindYoungerOnesEndsByItsOwnDeadline() {
        Timers timers = new Timers();
        Admission places = new Admission(timers, 0, () -> true, millis -> {}, () -> new UnavailableException("full"));
        CompletableFuture<Void> younger = places.enter(30_000);
        CompletableFuture<Void> older = places.enter(1000);

        timers.advance(1200);

        assertThat(older).isCompletedExceptionally();
        assertThat(younger).isNotDone();
    }
}
