package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.simulator.cluster.Client;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Passes over a large file go side by side, as a real client's do. */
final class Stretches {
    private static final int MOST = 16;
    private static final int BUCKETS_EACH = 512;

    private Stretches() {}

    /** Has each stretch read, from its first key through its last position. Gives the results in order. */
    static <T> CompletableFuture<List<T>> read(
            Client client, BiFunction<ByteString, Long, CompletableFuture<T>> reader) {
        int count = Math.min(MOST, 1 + client.buckets() / BUCKETS_EACH);
        long width = Long.divideUnsigned(-1, count);
        List<CompletableFuture<T>> results = IntStream.range(0, count)
                .mapToObj(i -> reader.apply(Keys.startOf(i * width), i == count - 1 ? -1 : (i + 1) * width - 1))
                .toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    static boolean isThrough(ByteString key, long last) {
        return Long.compareUnsigned(Keys.position(key), last) <= 0;
    }
}
