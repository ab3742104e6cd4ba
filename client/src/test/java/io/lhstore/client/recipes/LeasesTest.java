package io.lhstore.client.recipes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeasesTest {
    private static final long LEASE = 15_000;

    @Test
    void aLeaseThatWasLostToWaitingIsRenewedButNotForEver() {
        assertThat(leftAfterCommitsOf(1000)).isEqualTo(14_000);
        assertThat(leftAfterCommitsOf(16_000, 2000, 10)).isEqualTo(14_990);
        assertThat(leftAfterCommitsOf(2000, 2000, 2000, 2000)).isEqualTo(13_000);
    }

    @Test
    void aRenewalThatDidNotCommitLeavesTheLeaseThatDid() {
        AtomicLong now = new AtomicLong();
        UnaryOperator<String> stalling = held -> {
            if (now.getAndAdd(LEASE / 2) > 0) {
                throw new UnavailableException("no answer");
            }
            return "extended";
        };

        assertThat(Leases.fresh(LEASE, "old", stalling, now::get)).isEqualTo("extended");
        assertThatThrownBy(() -> Leases.fresh(LEASE, "old", stalling, now::get))
                .isInstanceOf(UnavailableException.class);
    }

    private static long leftAfterCommitsOf(long... millis) {
        AtomicLong now = new AtomicLong();
        PrimitiveIterator.OfLong commits = LongStream.of(millis).iterator();
        return Leases.fresh(LEASE, 0L, end -> now.getAndAdd(commits.nextLong()) + LEASE, now::get) - now.get();
    }
}
