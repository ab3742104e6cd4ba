package io.lhstore.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.backup.format.Tally;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FolderWatchTest {
    private static final String URL = "file:///mount/backup";

    @Test
    void workInAFolderThatHangsIsGivenUpAndNoMoreIsBegun() {
        CompletableFuture<String> mount = new CompletableFuture<>();
        FolderWatch watch = new FolderWatch(Thread::new, Duration.ofMillis(100), _ -> mount.join());
        Tally tally = new Tally();
        AtomicBoolean begun = new AtomicBoolean();
        try {
            assertThatThrownBy(() -> watch.run(URL, tally, mount::get)).hasMessageContaining("check its mount");
            assertThatThrownBy(() -> tally.add(1, 1)).isInstanceOf(CancellationException.class);
            assertThatThrownBy(() -> watch.run(URL, new Tally(), () -> begun.getAndSet(true)))
                    .isInstanceOf(FolderWatch.StuckException.class);
            assertThat(begun).isFalse();
        } finally {
            mount.complete("back");
        }
    }

    @Test
    void aSilentS3EndsOnlyTheWorkThatIsTriedAgain() throws IOException {
        CompletableFuture<String> s3 = new CompletableFuture<>();
        FolderWatch watch = new FolderWatch(Thread::new, Duration.ofMillis(100), _ -> s3.join());
        try {
            assertThatThrownBy(() -> watch.run("s3://b/links/1", true, new Tally(), s3::get))
                    .hasMessageContaining("s3://b has not answered");
            assertThatThrownBy(() -> watch.run("s3://b/links/2", true, new Tally(), () -> "begun"))
                    .isInstanceOf(FolderWatch.StuckException.class);
            assertThat(watch.run("s3://b/monday", new Tally(), () -> "begun")).isEqualTo("begun");
        } finally {
            s3.complete("back");
        }
    }

    @Test
    void workThatStandsStillGoesOnWhileTheFolderAnswers() throws IOException {
        CountDownLatch probes = new CountDownLatch(2);
        FolderWatch watch = new FolderWatch(Thread::new, Duration.ofSeconds(15), _ -> probes.countDown());

        assertThat(watch.run(URL, new Tally(), () -> {
                    probes.await();
                    return "synced";
                }))
                .isEqualTo("synced");
    }
}
