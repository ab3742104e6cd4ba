package io.lhstore.client.driver;

import io.lhstore.client.engine.Engine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Runs calls on an engine's thread, for any other thread. If that engine is lost, they fail as unavailable. */
public abstract sealed class Driver permits Lane, Session {
    /** The addresses that the user gave. */
    public abstract List<String> addresses();

    public abstract long timeoutMillis();

    /** Where a call that begins now runs. */
    abstract Session session();

    public final <T> T await(Function<Engine, CompletableFuture<T>> call) {
        return session().begin(call, Errand.UNWATCHED).result();
    }

    /** For a call that has one deadline, the store's. It ends by then, even if the engine has dropped it. */
    public final <T> T awaitInTime(Function<Engine, CompletableFuture<T>> call) {
        return session().begin(call, timeoutMillis()).result();
    }

    /** Starts the call on the engine's thread. */
    public final <T> CompletableFuture<T> submit(Function<Engine, CompletableFuture<T>> call) {
        Session session = session();
        session.checkOpen();
        Errand.Promised<T> errand = new Errand.Promised<>(session, call);
        session.post(errand);
        return errand.answer;
    }

    /** Waits for the result. An error is thrown as itself, with the waiter's stack in place of the event loop's. */
    public static <T> T join(CompletableFuture<T> result) {
        if (result instanceof Answer<T> answer) {
            answer.awaitInSession();
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            throw forCaller(e);
        }
    }

    static RuntimeException forCaller(Throwable thrown) {
        if (Engine.cause(thrown) instanceof RuntimeException failure) {
            failure.fillInStackTrace();
            return failure;
        }
        return new CompletionException(Engine.cause(thrown));
    }
}
