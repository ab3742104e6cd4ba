package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.calls.Batch;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.wire.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads keys at one timestamp. The subclass keeps what it needs of each answer. */
public abstract class Gets<T> extends Batch {
    protected final List<ByteString> keys;
    protected final long timestamp;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    protected Gets(Engine engine, List<ByteString> keys, long timestamp, long deadline) {
        super(engine.calls, keys.size(), deadline);
        this.keys = keys;
        this.timestamp = timestamp;
    }

    /** The result, once every key has been answered. */
    protected abstract T found();

    public final CompletableFuture<T> read() {
        start();
        return result;
    }

    @Override
    protected final Request.Builder request(int index) {
        return Calls.request(keys.get(index), timestamp).setGet(Request.Get.getDefaultInstance());
    }

    @Override
    protected void ended(@Nullable StoreException failure) {
        if (failure == null) {
            result.complete(found());
        } else {
            result.completeExceptionally(failure);
        }
    }
}
