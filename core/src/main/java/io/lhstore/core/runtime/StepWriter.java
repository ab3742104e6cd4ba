package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes steps and their answers as the records of {@code Frame.steps}, from feature level 7.
 *
 * <p>Each stands for a request that has been forwarded once. Its answer is a record too, or an ordinary
 * {@code Response} with its id. A record begins with a byte for its kind. Numbers have 8 bytes. A key, a tag and a
 * footprint follow their length (2 bytes), and a value follows its own (4 bytes, or -1 for none).
 *
 * <ul>
 *   <li>1 client: The tag for the steps that follow
 *   <li>2 primary: The primary key and the footprint for the locks that follow
 *   <li>3 get: id, snapshot, key
 *   <li>4 lock: id, start, key, link, value
 *   <li>5 decide: id, start, key, commit, excusal
 *   <li>6 commit a secondary: start, key, commit
 *   <li>7 found: id, value
 *   <li>8 locked: id, read mark, excusal, and a byte for {@code may_linger}
 *   <li>9 decided: id, commit
 * </ul>
 *
 * <p>A node logs a warning at a malformed record, and drops it with those that follow. They count as lost.
 */
public final class StepWriter {
    static final byte CLIENT = 1;
    static final byte PRIMARY = 2;
    static final byte GET = 3;
    static final byte LOCK = 4;
    static final byte DECIDE = 5;
    static final byte FINISH = 6;
    static final byte FOUND = 7;
    static final byte LOCKED = 8;
    static final byte DECIDED = 9;

    /** For the length of a value. */
    static final int ABSENT = -1;

    /** More than the numbers and lengths of a step take, with the two records that may come before it. */
    private static final int MOST_FIXED_BYTES = 64;

    private static final int FIRST_BYTES = 1 << 10;
    private static final int MOST_KEPT_BYTES = 128 << 10;

    private ByteBuffer out = ByteBuffer.allocate(FIRST_BYTES);
    private ByteString client = ByteString.EMPTY;
    private @Nullable ByteString primary;
    private @Nullable ByteString footprint;

    /** Returns the bytes that it has taken. */
    public int ask(Step step) {
        int before = makeRoom(step.bytes() + step.client.size() + step.footprint.size());
        if (!step.client.equals(client)) {
            client = step.client;
            out.put(CLIENT);
            putShort(client);
        }
        switch (step.kind) {
            case GET -> head(GET, step);
            case LOCK -> lock(step);
            case DECIDE -> head(DECIDE, step).putLong(step.commit).putLong(step.excusal);
            case FINISH -> head(FINISH, step).putLong(step.commit);
        }
        return out.position() - before;
    }

    private void lock(Step step) {
        if (!step.primary.equals(primary) || !step.footprint.equals(footprint)) {
            primary = step.primary;
            footprint = step.footprint;
            out.put(PRIMARY);
            putShort(primary);
            putShort(footprint);
        }
        head(LOCK, step).putLong(step.link);
        putValue(step.value);
    }

    /** Returns the bytes that it has taken. A get's must not say that its key is hot or contended. */
    public int answer(Step step) {
        int before = makeRoom(step.kind == Step.Kind.GET ? step.bytes() : 0);
        switch (step.kind) {
            case GET -> {
                out.put(FOUND).putLong(step.id);
                putValue(step.value);
            }
            case LOCK ->
                out.put(LOCKED)
                        .putLong(step.id)
                        .putLong(step.readMark)
                        .putLong(step.excusal)
                        .put((byte) (step.mayLinger ? 1 : 0));
            case DECIDE -> out.put(DECIDED).putLong(step.id).putLong(step.commit);
            case FINISH -> throw new IllegalArgumentException("a secondary's commit gets no answer");
        }
        return out.position() - before;
    }

    /** All that has been written. The next records stand by themselves. */
    public ByteString take() {
        ByteString records = ByteString.copyFrom(out.flip());
        out = out.capacity() > MOST_KEPT_BYTES ? ByteBuffer.allocate(FIRST_BYTES) : out.clear();
        client = ByteString.EMPTY;
        primary = null;
        footprint = null;
        return records;
    }

    private int makeRoom(int bytes) {
        if (out.remaining() < bytes + MOST_FIXED_BYTES) {
            out = ByteBuffer.allocate(2 * out.capacity() + bytes).put(out.flip());
        }
        return out.position();
    }

    private ByteBuffer head(byte kind, Step step) {
        out.put(kind);
        if (kind != FINISH) {
            out.putLong(step.id);
        }
        out.putLong(step.timestamp);
        putShort(step.key);
        return out;
    }

    private void putShort(ByteString bytes) {
        bytes.copyTo(out.putChar((char) bytes.size()));
    }

    private void putValue(@Nullable ByteString value) {
        if (value == null) {
            out.putInt(ABSENT);
        } else {
            value.copyTo(out.putInt(value.size()));
        }
    }
}
