package io.lhstore.client.engine.observe;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.wire.Enlist;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;

/** Counts an observer's workers. The count of a leader that may not have heard from all of them yet is not believed. */
public final class Headcount {
    private static final int PAUSE_MILLIS = 200;

    private Headcount() {}

    public static CompletableFuture<Integer> of(Engine engine, String observer) {
        return ask(engine, observer, engine.deadline());
    }

    private static CompletableFuture<Integer> ask(Engine engine, String observer, long deadline) {
        return engine.call(Request.newBuilder().setEnlist(Enlist.newBuilder().setObserver(observer)), deadline)
                .thenCompose(response -> {
                    if (response.getCode() != Response.Code.OK) {
                        throw Engine.failure(response);
                    } else if (!response.getCrew().getPartial()) {
                        return CompletableFuture.completedFuture(
                                response.getCrew().getSize());
                    } else if (engine.timers.now() + PAUSE_MILLIS >= deadline) {
                        throw new UnavailableException("timed out: the control group's new leader is still counting"
                                + " the workers of " + observer);
                    }
                    CompletableFuture<Void> rested = new CompletableFuture<>();
                    engine.timers.after(PAUSE_MILLIS, () -> rested.complete(null));
                    return rested.thenCompose(unused -> ask(engine, observer, deadline));
                });
    }
}
