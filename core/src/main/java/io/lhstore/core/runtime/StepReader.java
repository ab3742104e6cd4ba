package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.request.ClientTag;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link StepWriter} has written. Nothing that it gives keeps the records' bytes alive. */
public final class StepReader {
    public interface Listener {
        void asked(Step step);

        void found(long id, @Nullable ByteString value);

        void locked(long id, long readMark, long excusal, boolean mayLinger);

        void decided(long id, long commit);
    }

    /** The records before the bad one have been passed on. */
    public static final class MalformedException extends Exception {
        private static final long serialVersionUID = 1;

        private MalformedException(String reason) {
            super(reason);
        }
    }

    private final ByteBuffer in;
    private ByteString client = ByteString.EMPTY;
    private ByteString primary = ByteString.EMPTY;
    private ByteString footprint = ByteString.EMPTY;

    private StepReader(ByteString records) {
        in = records.asReadOnlyByteBuffer();
    }

    public static void read(ByteString records, Listener listener) throws MalformedException {
        for (StepReader reader = new StepReader(records); reader.in.hasRemaining(); ) {
            reader.next(listener);
        }
    }

    private void next(Listener listener) throws MalformedException {
        switch (in.get()) {
            case StepWriter.CLIENT -> {
                client = shortBytes();
                require(!ClientTag.isTooLong(client), "a client's name is too long");
            }
            case StepWriter.PRIMARY -> {
                primary = key();
                footprint = shortBytes();
                require(footprint.size() <= Footprints.MOST_BYTES, "a footprint is too long");
            }
            case StepWriter.GET -> listener.asked(head(Step.Kind.GET));
            case StepWriter.LOCK -> listener.asked(lock());
            case StepWriter.DECIDE -> {
                Step step = commit(Step.Kind.DECIDE);
                step.excusal = number();
                listener.asked(step);
            }
            case StepWriter.FINISH -> listener.asked(commit(Step.Kind.FINISH));
            case StepWriter.FOUND -> listener.found(number(), value());
            case StepWriter.LOCKED -> listener.locked(number(), number(), number(), next(1).get() != 0);
            case StepWriter.DECIDED -> listener.decided(number(), timestamp());
            default -> throw new MalformedException("a record is of no known kind");
        }
    }

    private Step head(Step.Kind kind) throws MalformedException {
        long id = kind == Step.Kind.FINISH ? 0 : number();
        require(id != 0 || kind == Step.Kind.FINISH, "a step has no id");
        long timestamp = timestamp();
        Step step = new Step(kind, key(), timestamp, client);
        step.id = id;
        return step;
    }

    private Step lock() throws MalformedException {
        require(!primary.isEmpty(), "a lock has no primary");
        Step step = head(Step.Kind.LOCK);
        step.primary = primary;
        step.footprint = footprint;
        step.link = number();
        step.value = value();
        return step;
    }

    private Step commit(Step.Kind kind) throws MalformedException {
        Step step = head(kind);
        step.commit = timestamp();
        require(step.commit > step.timestamp, "a commit is not above its start");
        return step;
    }

    private long timestamp() throws MalformedException {
        long timestamp = number();
        require(Timestamps.isValid(timestamp), "a timestamp is out of range");
        return timestamp;
    }

    private ByteString key() throws MalformedException {
        ByteString key = shortBytes();
        require(KeyKind.of(key) == KeyKind.USER && Keys.hasValidLengths(key), "a key is malformed");
        return key;
    }

    private @Nullable ByteString value() throws MalformedException {
        int length = next(Integer.BYTES).getInt();
        require(length >= StepWriter.ABSENT && length <= Limits.STORED_VALUE_BYTES, "a value's length is out of range");
        return length == StepWriter.ABSENT ? null : ByteString.copyFrom(next(length), length);
    }

    private ByteString shortBytes() throws MalformedException {
        int length = next(Character.BYTES).getChar();
        return ByteString.copyFrom(next(length), length);
    }

    private long number() throws MalformedException {
        return next(Long.BYTES).getLong();
    }

    private ByteBuffer next(int bytes) throws MalformedException {
        require(in.remaining() >= bytes, "a record is cut short");
        return in;
    }

    private static void require(boolean holds, String otherwise) throws MalformedException {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
