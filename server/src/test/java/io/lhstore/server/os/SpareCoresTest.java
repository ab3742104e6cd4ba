package io.lhstore.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lhstore.storage.os.ThreadPriority;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
    /** Among the fields of a thread's {@code stat} that follow its name. */
    private static final int POLICY = 38;

    private static boolean isIdleClass(LinuxThread thread) {
        return LinuxThread.fieldsAfterName(thread.read("stat").orElseThrow())[POLICY].equals("5");
    }

    private static boolean yields(LinuxThread thread) {
        assertThat(isIdleClass(thread)).as("it would hold up safepoints").isFalse();
        return SpareCores.niceOf(thread) > SpareCores.niceOf(LinuxThread.FIRST);
    }

    private static ExecutorService named(String name) {
        return Executors.newSingleThreadExecutor(ThreadPriority.ORDINARY.threads(name));
    }

    @Test
    void aWriterYieldsOnlyAfterACalmSpellAndNoThreadThatItStartsDoes() throws Exception {
        assumeTrue(SpareCores.mayReturn(), "needs ulimit -e 20");
        SpareCores.Group group = new SpareCores.Group(thread -> SpareCores.makeNicer(thread, SpareCores.WRITERS_NICER));
        try (ExecutorService writer = named("lhstore-write");
                ExecutorService helper = named("rows-sync")) {
            LinuxThread thread = writer.submit(LinuxThread::current).get();
            assertThat(thread.writesRows()).isTrue();

            group.recall();
            for (int look = 0; look < Starvation.CALM_LOOKS; look++) {
                assertThat(yields(thread)).isFalse();
                group.review(List.of(thread), false);
            }
            assertThat(yields(thread)).isTrue();

            LinuxThread started = writer.submit(
                            () -> helper.submit(LinuxThread::current).get())
                    .get();
            assertThat(started.writesRows()).isFalse();
            assertThat(yields(started)).isFalse();

            group.recall();
            assertThat(yields(thread)).isFalse();
        }
    }
}
