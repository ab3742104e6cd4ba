package io.lhstore.server.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LineQueueTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Test
    void linesBeyondTheLimitAreDroppedWholeAndCounted() throws Exception {
        CompletableFuture<Boolean> reading = new CompletableFuture<>();
        ByteArrayOutputStream read = new ByteArrayOutputStream();
        OutputStream stalled = new OutputStream() {
            @Override
            public void write(int b) {
                reading.join();
                read.write(b);
            }
        };
        LineQueue queue = new LineQueue(Channels.newChannel(stalled), 16);
        queue.start();
        PrintStream out = new PrintStream(queue, false, UTF_8);

        out.print("first\nsec");
        out.print("ond\nthird\nfourth\n5\nsixth\n");
        queue.awaitWritten(Duration.ofMillis(1));
        assertThat(queue.dropped()).isEqualTo(3);

        reading.complete(true);
        queue.awaitWritten(PATIENCE);
        out.print("last\n");
        queue.awaitWritten(PATIENCE);
        assertThat(read.toString(UTF_8)).isEqualTo("""
                first
                second
                WARN 2 lines are missing here: the log was not read in time
                5
                WARN 1 lines are missing here: the log was not read in time
                last
                """);
    }

    @Test
    void linesThatCannotBeWrittenAreCounted() throws IOException, InterruptedException {
        OutputStream gone = OutputStream.nullOutputStream();
        gone.close();
        LineQueue queue = new LineQueue(Channels.newChannel(gone), 16);
        queue.start();

        queue.write("a\nb\n".getBytes(UTF_8));
        queue.awaitWritten(PATIENCE);

        assertThat(queue.dropped()).isEqualTo(2);
    }
}
