package io.lhstore.bench.chaos;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Admin;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How long a cluster without faults may take to get anywhere before it counts as stuck. */
final class Patience {
    static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(300);

    private Patience() {}

    /** @param obstacle says what is still in the way, or null */
    static void await(String goal, Supplier<@Nullable String> obstacle) {
        long deadline = System.nanoTime() + LIMIT.toNanos();
        for (String left = ask(obstacle); left != null; left = ask(obstacle)) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("stuck for " + LIMIT.toSeconds() + " s without " + goal + ": " + left);
            }
            Journal.sleep(POLL);
        }
    }

    /** Then every replica is proven, so one more disk may be lost. */
    static void awaitHealth(Admin admin) {
        await("health", () -> {
            var status = admin.status();
            return status.healthy() ? null : status.problems().toString();
        });
    }

    private static @Nullable String ask(Supplier<@Nullable String> obstacle) {
        try {
            return obstacle.get();
        } catch (UnavailableException e) {
            return e.toString();
        }
    }
}
