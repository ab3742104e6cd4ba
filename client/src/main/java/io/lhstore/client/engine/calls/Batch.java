package io.lhstore.client.engine.calls;

import com.google.protobuf.ByteString;
import io.lhstore.client.StoreException;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Numbered calls, sent in order through a window. The first failure ends them all. */
public abstract class Batch implements Call.Caller {
    private static final int WINDOW_CALLS = 1024;
    private static final int WINDOW_BYTES = 8 << 20;

    public interface Judge {
        /** Returns null to go on. */
        @Nullable
        StoreException judge(int index, Response response);
    }

    private final Calls calls;
    private final long deadline;
    private final @Nullable Call[] inFlight;
    private ByteString client = ByteString.EMPTY;
    private int sent;
    private int answered;
    private long bytes;
    private boolean ended;

    protected Batch(Calls calls, int size, long deadline) {
        this.calls = calls;
        this.deadline = deadline;
        this.inFlight = new Call[size];
    }

    /** Starts a batch that is made of functions. */
    public static CompletableFuture<Void> run(
            Calls calls, int size, long deadline, IntFunction<Request.Builder> requests, Judge judge) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        new Batch(calls, size, deadline) {
            @Override
            protected Request.Builder request(int index) {
                return requests.apply(index);
            }

            @Override
            protected @Nullable StoreException judge(int index, Response response) {
                return judge.judge(index, response);
            }

            @Override
            protected void ended(@Nullable StoreException failure) {
                if (failure == null) {
                    done.complete(null);
                } else {
                    done.completeExceptionally(failure);
                }
            }
        }.start();
        return done;
    }

    protected abstract Request.Builder request(int index);

    /** Returns null to go on. */
    protected abstract @Nullable StoreException judge(int index, Response response);

    /** Called once, perhaps from within {@link #start}. */
    protected abstract void ended(@Nullable StoreException failure);

    /** For a coordinator: whose requests these are. */
    public final void sendFor(ByteString client) {
        this.client = client;
    }

    public final void start() {
        fillWindow();
    }

    /** The calls below this index have been started. */
    protected final int sent() {
        return sent;
    }

    private void fillWindow() {
        while (sent < inFlight.length && sent - answered < WINDOW_CALLS && bytes < WINDOW_BYTES && !ended) {
            Call call = new Call(request(sent).setClient(client), deadline, this);
            call.index = sent;
            inFlight[sent++] = call;
            calls.start(call);
            bytes += call.bytes;
        }
        if (answered == inFlight.length) {
            end(null);
        }
    }

    @Override
    public final void answered(Call call, Response response) {
        bytes -= call.bytes;
        inFlight[call.index] = null;
        StoreException failure = judge(call.index, response);
        if (failure != null) {
            failed(failure);
        } else {
            answered++;
            fillWindow();
        }
    }

    @Override
    public final void failed(StoreException failure) {
        for (Call call : inFlight) {
            if (call != null) {
                calls.cancel(call);
            }
        }
        end(failure);
    }

    private void end(@Nullable StoreException failure) {
        if (!ended) {
            ended = true;
            ended(failure);
        }
    }
}
