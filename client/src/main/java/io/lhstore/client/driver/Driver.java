package io.lhstore.client.driver;

import io.lhstore.client.engine.Engine;
import io.lhstore.client.process.StackRoom;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs calls on an engine's thread, for any other thread. If that engine is lost, they fail as unavailable. */
public abstract sealed class Driver permits Lane, Session {
    /** More than the engine gives a page that is still coming down a slow link. */
    private static final int TIMEOUTS_PER_PAGE = 20;

    /** The addresses that the user gave. */
    public abstract List<String> addresses();

    public abstract long timeoutMillis();

    /** Where a call that begins now runs. */
    abstract Session session();

    /** For a call that has one deadline, the store's. It ends by then, even if the engine has dropped it. */
    public final <T> T awaitInTime(Function<Engine, CompletableFuture<T>> call) {
        StackRoom.require();
        return session().begin(call, timeoutMillis()).result();
    }

    /** Starts the call on the engine's thread. */
    public final <T> CompletableFuture<T> submit(Function<Engine, CompletableFuture<T>> call) {
        return submit(call, Errand.UNWATCHED);
    }

    /** See {@link Engine#call(String, Request, long)}. It ends even if the engine has dropped it. */
    public final CompletableFuture<Response> call(@Nullable String address, Request request, long timeoutMillis) {
        int timeouts = request.hasScan() || request.hasChanges() ? TIMEOUTS_PER_PAGE : 1;
        return submit(engine -> engine.call(address, request, timeoutMillis), timeouts * timeoutMillis);
    }

    final <T> CompletableFuture<T> submit(Function<Engine, CompletableFuture<T>> call, long limitMillis) {
        StackRoom.require();
        Session session = session();
        return session.begin(new Errand.Promised<>(session, call, limitMillis)).answer;
    }

    /** Waits for the result. An error is thrown as itself, with the waiter's stack in place of the event loop's. */
    public static <T> T join(CompletableFuture<T> result) {
        if (result instanceof Answer<T> answer) {
            answer.awaitInSession();
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            throw Threads.forCaller(e);
        }
    }
}
