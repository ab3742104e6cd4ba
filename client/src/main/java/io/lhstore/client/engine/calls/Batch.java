package io.lhstore.client.engine.calls;

import io.lhstore.client.StoreException;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Numbered calls, sent in order through a window. The first failure ends them all. */
public final class Batch {
    private static final int WINDOW_CALLS = 1024;
    private static final int WINDOW_BYTES = 8 << 20;

    public interface Judge {
        /** Returns null to go on. */
        @Nullable
        StoreException judge(int index, Response response);
    }

    private final Calls calls;
    private final long deadline;
    private final IntFunction<Request.Builder> requests;
    private final Judge judge;
    private final @Nullable Call[] inFlight;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int sent;
    private int answered;
    private long bytes;

    public Batch(Calls calls, int size, long deadline, IntFunction<Request.Builder> requests, Judge judge) {
        this.calls = calls;
        this.deadline = deadline;
        this.requests = requests;
        this.judge = judge;
        this.inFlight = new Call[size];
    }

    public CompletableFuture<Void> run() {
        fillWindow();
        return done;
    }

    /** The calls below this index have been started. */
    public int sent() {
        return sent;
    }

    private void fillWindow() {
        while (sent < inFlight.length && sent - answered < WINDOW_CALLS && bytes < WINDOW_BYTES && !done.isDone()) {
            int index = sent++;
            Call call = calls.start(requests.apply(index), deadline, response -> answer(index, response), this::fail);
            inFlight[index] = call;
            bytes += call.bytes;
        }
        if (answered == inFlight.length) {
            done.complete(null);
        }
    }

    private void answer(int index, Response response) {
        Call call = inFlight[index];
        bytes -= call == null ? 0 : call.bytes;
        inFlight[index] = null;
        StoreException failure = judge.judge(index, response);
        if (failure != null) {
            fail(failure);
        } else {
            answered++;
            fillWindow();
        }
    }

    private void fail(StoreException failure) {
        for (Call call : inFlight) {
            if (call != null) {
                calls.cancel(call);
            }
        }
        done.completeExceptionally(failure);
    }
}
