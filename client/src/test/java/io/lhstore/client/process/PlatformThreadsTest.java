package io.lhstore.client.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@NullMarked
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlatformThreadsTest {
    private final List<Runnable> started = new ArrayList<>();
    private final List<String> ran = new ArrayList<>();

    @Test
    void aCallThatGetsNoThreadInTimeFailsAndNeverRuns() {
        PlatformThreads threads = new PlatformThreads(1, started::add);
        CompletableFuture<Boolean> patient = threads.supply(() -> ran.add("patient"), 600_000);
        CompletableFuture<Boolean> hasty = threads.supply(() -> ran.add("hasty"), 1);

        assertThatThrownBy(hasty::join).hasCauseInstanceOf(UnavailableException.class);
        assertThat(started).hasSize(1);
        started.get(0).run();
        assertThat(patient).isCompleted();
        assertThat(ran).containsExactly("patient");
    }

    @Test
    void whereTheSystemRefusesMoreThreadsTasksShareThoseThatThereAre() {
        PlatformThreads threads = new PlatformThreads(8, work -> {
            if (!started.isEmpty()) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            started.add(work);
        });
        threads.execute(() -> ran.add("first"));
        threads.execute(() -> ran.add("second"));

        started.get(0).run();
        assertThat(ran).containsExactly("first", "second");
    }
}
