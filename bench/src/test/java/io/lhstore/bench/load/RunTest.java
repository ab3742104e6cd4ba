package io.lhstore.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class RunTest {
    @Test
    void arrivalsGoOnThroughAStallAndItCountsAgainstEach() {
        var stall = new CompletableFuture<Integer>();
        Measurement run = Run.start((_, _) -> stall.join(), Plan.open(200, 0, 1, 1), (_, _) -> stall.complete(2))
                .finish();
        assertThat(run.perSecond()).isZero();
        assertThat(run.total().committed()).isGreaterThan(50);
        assertThat(run.total().millisAt(50)).isGreaterThan(100);
        assertThat(run.total().mostRetries()).isEqualTo(2);
        assertThat(run.total().keeps(RateSearch.P99_LIMIT)).isFalse();
    }

    @Test
    void theBacklogIsBounded() {
        var stall = new CompletableFuture<Integer>();
        var started = new AtomicInteger();
        var startedWhileStalled = new AtomicInteger();
        Operation stalled = (_, _) -> {
            started.incrementAndGet();
            return stall.join();
        };
        Run.Observer untilOneIsDropped = (_, tally) -> {
            startedWhileStalled.set(started.get());
            return tally.dropped() == 0 || !stall.complete(0);
        };
        Measurement run = Run.start(stalled, Plan.open(500, 0, Plan.UNTIL_STOPPED, 1), untilOneIsDropped)
                .finish();
        assertThat(run.total().dropped()).isPositive();
        assertThat(startedWhileStalled.get()).isLessThanOrEqualTo(1500);
    }

    @Test
    void failuresAreCountedAndNamed() {
        Operation failing = (sequence, _) -> {
            if (sequence < 3) {
                throw new IllegalStateException("no leader");
            }
            return 0;
        };
        Measurement run = Run.start(failing, Plan.closed(2, 0, Plan.UNTIL_STOPPED, 1), Run.Observer.NONE)
                .stop();
        assertThat(run.total().failed()).isEqualTo(3);
        assertThat(run.firstFailure()).contains("no leader");
        assertThat(run.total().keeps(Duration.ofHours(1))).isFalse();
    }

    @Test
    void theSearchReportsOnlyAWholeRunThatKeptTheLimit() {
        var server = new Semaphore(1, true);
        Operation atMost200PerSecond = (_, _) -> {
            server.acquireUninterruptibly();
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            server.release();
            return 0;
        };
        Duration limit = Duration.ofMillis(300);
        RateSearch.Trial best = new RateSearch(atMost200PerSecond, () -> 0, limit, 1, _ -> {})
                .find(0, 2)
                .best()
                .orElseThrow();
        assertThat(best.offered()).isLessThan(260);
        assertThat(best.measurement().timeline()).hasSize(2);
        assertThat(best.measurement().total().millisAt(99)).isLessThanOrEqualTo(303);
    }
}
