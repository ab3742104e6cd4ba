package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.transport.FlushPolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

@NullMarked
class ClientLoopTest {
    @Test
    void aStepThatAFailingWriteAsksForAfterTheTurnsStepsIsRun() {
        ClientLoop loop = ClientLoop.assign();
        try {
            CompletableFuture<Boolean> ran = new CompletableFuture<>();
            FlushPolicy.Link link = new FlushPolicy.Link(() -> loop.atEndOfTurn(() -> ran.complete(true)), 0);
            link.share();

            loop.atEndOfTurn(() -> loop.policy().queued(link, Frame.getDefaultInstance()));

            assertThat(ran).succeedsWithin(Duration.ofSeconds(10));
        } finally {
            loop.release();
        }
    }
}
