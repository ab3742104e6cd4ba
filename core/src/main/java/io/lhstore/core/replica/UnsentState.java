package io.lhstore.core.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.runtime.Locks;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.DoubtMark;
import java.util.ArrayDeque;
import java.util.Queue;

/** What a snapshot has yet to send of a machine's state. Locks and marks are encoded only as they go, and follow the rest. */
final class UnsentState {
    private final Machine machine;
    private final long releasedAtStart;
    private final Queue<Command> locks = new ArrayDeque<>();
    private final Queue<DoubtMark> marks = new ArrayDeque<>();
    private long lockBytes;
    private ByteString encoded;

    UnsentState(Machine machine) {
        this.machine = machine;
        releasedAtStart = machine.releasedBytes();
        lockBytes = machine.lockBytes();
        MessageLite state = machine.save();
        if (state instanceof BucketState bucket) {
            locks.addAll(bucket.getLocksList());
            marks.addAll(bucket.getDoubts().getMarksList());
            BucketState.Builder rest = bucket.toBuilder().clearLocks();
            if (!marks.isEmpty()) {
                rest.getDoubtsBuilder().clearMarks();
            }
            state = rest.build();
        }
        encoded = Encoding.of(state).toByteString();
    }

    boolean isEmpty() {
        return encoded.isEmpty() && locks.isEmpty() && marks.isEmpty();
    }

    /** At most this much of the locks here is kept by nothing else. */
    long keptBytes() {
        return Math.min(lockBytes, machine.releasedBytes() - releasedAtStart);
    }

    ByteString next(int most) {
        BucketState.Builder more = BucketState.newBuilder();
        int bytes = encoded.size();
        while (bytes < most && !locks.isEmpty()) {
            Command lock = locks.remove();
            more.addLocks(lock);
            bytes += lock.getSerializedSize();
            lockBytes -= Locks.bytesOf(lock);
        }
        while (bytes < most && !marks.isEmpty()) {
            DoubtMark mark = marks.remove();
            more.getDoubtsBuilder().addMarks(mark);
            bytes += mark.getSerializedSize();
        }
        encoded = encoded.concat(Encoding.of(more.build()).toByteString());
        ByteString piece = encoded.substring(0, Math.min(most, encoded.size()));
        encoded = encoded.substring(piece.size());
        return piece;
    }
}
