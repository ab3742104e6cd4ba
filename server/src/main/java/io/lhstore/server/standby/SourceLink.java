package io.lhstore.server.standby;

import io.lhstore.client.standby.SourceClient;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's client of the source, which is open only while it is used. All calls and answers are on that loop. */
public final class SourceLink implements AutoCloseable {
    private final Executor loop;
    private final Executor blocking;
    private StandbyPlan.Source source = StandbyPlan.Source.getDefaultInstance();
    private @Nullable CompletableFuture<SourceClient> client;
    private boolean answered;

    public SourceLink(Executor loop, ThreadFactory threads) {
        this.loop = loop;
        blocking = task -> threads.newThread(task).start();
    }

    public void ask(StandbyPlan.Source wanted, Request request, Consumer<Response> answer) {
        if (client == null || client.isCompletedExceptionally() || !source.equals(wanted)) {
            close();
            source = wanted;
            answered = true;
            client = CompletableFuture.supplyAsync(() -> new SourceClient(wanted), blocking);
        }
        var _ = client.thenCompose(open -> open.ask(request))
                .exceptionally(failure -> SourceClient.answer(null, failure, 0))
                // Not inside the future, which would swallow what the node throws.
                .thenAccept(response -> loop.execute(() -> {
                    answered |= response.getCode() == Response.Code.OK;
                    answer.accept(response);
                }));
    }

    /** Call about once a minute. A client that gets no answers goes too: only a new one would talk to another cluster at those addresses. */
    public void sweep() {
        if (!answered) {
            close();
        }
        answered = false;
    }

    /** Also from another thread, once the loop has ended. */
    @Override
    public void close() {
        if (client != null) {
            var _ = client.thenAcceptAsync(SourceClient::close, blocking);
            client = null;
        }
    }
}
