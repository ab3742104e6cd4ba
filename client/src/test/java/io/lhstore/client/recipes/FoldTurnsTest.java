package io.lhstore.client.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.process.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@NullMarked
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FoldTurnsTest {
    /** A timer that does nothing stands for one whose task has met a full heap. */
    @Test
    void aFoldNeedsNoOtherThreadToEndItsWait() {
        FoldTurns turns = new FoldTurns(50);
        CompletableFuture<Void> over = new CompletableFuture<>();
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        CompletableFuture<Void> timerGoesOn = timer.thenRun(over::join);
        Threads.expire(timer, 0);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        new Thread(() -> turns.take(Key.of("queue"), () -> {
                    begun.complete(null);
                    over.join();
                }))
                .start();
        begun.join();
        AtomicBoolean folded = new AtomicBoolean();
        try {
            turns.take(Key.of("queue"), () -> folded.set(true));

            assertThat(folded).isTrue();
            assertThat(timerGoesOn).isNotDone();
        } finally {
            over.complete(null);
        }
    }
}
