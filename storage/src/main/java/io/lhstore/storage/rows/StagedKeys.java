package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The staged keys of one pass, each once and in its order. A listing mostly needs only a few, so they are sorted as it goes. */
final class StagedKeys {
    private final PriorityQueue<byte[]> rest;
    private @Nullable ByteString key;

    /** Takes the newest first, and keeps those from {@code start} to below {@code end} that are not jumped over. */
    StagedKeys(List<byte[]> staged, ByteString start, byte[] end, boolean backwards, DeadSpans.@Nullable Jumps jumps) {
        Comparator<byte[]> order = Arrays::compareUnsigned;
        rest = new PriorityQueue<>(staged.size() + 1, backwards ? order.reversed() : order);
        byte[] first = start.toByteArray();
        for (byte[] one : staged.reversed()) {
            if (Arrays.compareUnsigned(one, first) >= 0
                    && Arrays.compareUnsigned(one, end) < 0
                    && (jumps == null || jumps.around(one) == null)) {
                rest.add(one);
            }
        }
        next();
    }

    /** Null at the end. */
    @Nullable
    ByteString key() {
        return key;
    }

    void next() {
        byte[] first = rest.poll();
        while (first != null && Arrays.equals(first, rest.peek())) {
            rest.remove();
        }
        key = first == null ? null : UnsafeByteOperations.unsafeWrap(first);
    }
}
