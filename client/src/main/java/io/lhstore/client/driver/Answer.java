package io.lhstore.client.driver;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The result of a call, or a stage that depends on one. A stage that finds no memory even for its failure never completes. */
final class Answer<T> extends CompletableFuture<T> {
    private static final int LOOK_MILLIS = 500;

    private final Session session;

    Answer(Session session) {
        this.session = session;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new Answer<>(session);
    }

    /** Returns once it is done. Throws if its session is over first. */
    void awaitInSession() {
        boolean interrupted = false;
        try {
            while (!isDone()) {
                if (session.isOver() && !isDone()) {
                    throw session.whyOver();
                }
                try {
                    get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
                } catch (InterruptedException e) {
                    interrupted = true;
                } catch (ExecutionException | TimeoutException e) {
                    // The loop's condition tells these apart.
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
