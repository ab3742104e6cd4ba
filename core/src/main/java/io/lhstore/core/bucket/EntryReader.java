package io.lhstore.core.bucket;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.io.IOException;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Commands} of one log entry, one at a time. Locks and commits never become messages.
 *
 * <p>A lock that shared the bytes of its entry would keep all of them alive, and nobody counts those. So it gets its
 * own, but for a value that is nearly all of a large entry.
 */
@NullMarked
public final class EntryReader {
    /** Below this, a second copy of an entry's contents costs less than avoiding it. */
    public static final int LARGE_BYTES = 64 << 10;

    private static final int COMMAND = Commands.COMMANDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
    private static final int KIND = Command.KIND_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
    private static final int KEY = Command.KEY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
    private static final int START = Command.START_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
    private static final int COMMIT = Command.COMMIT_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
    private static final int PRIMARY = Command.PRIMARY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
    private static final int VALUE = Command.VALUE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
    private static final int LOCK = Command.LOCK_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
    private static final int FOOTPRINT = Command.FOOTPRINT_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
    private static final int LINK = Command.LINK_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
    private static final int MILLIS = Command.MILLIS_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
    private static final int EXCUSAL = Command.EXCUSAL_FIELD_NUMBER << 3 | WIRETYPE_VARINT;

    private final ByteString entry;
    private final CodedInputStream input;
    private final LastPrimary last;

    /** The memory of the last primary must be from {@link #newLastPrimary}. */
    EntryReader(ByteString entry, LastPrimary last) {
        this.entry = entry;
        this.last = last;
        input = entry.newCodedInput();
        input.enableAliasing(true);
    }

    static LastPrimary newLastPrimary() {
        return new LastPrimary(EntryReader::copy);
    }

    /** Null at the end. */
    @Nullable
    BucketCommand next() {
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (tag == COMMAND) {
                    int length = input.readRawVarint32();
                    int outer = input.pushLimit(length);
                    BucketCommand command = read(length);
                    input.popLimit(outer);
                    return command;
                }
                skip(tag);
            }
            return null;
        } catch (IOException e) {
            throw Messages.undecodable(e);
        }
    }

    private BucketCommand read(int length) throws IOException {
        int from = input.getTotalBytesRead();
        int kind = Command.Kind.LOCK_VALUE;
        long number = 0;
        long start = 0;
        long commit = 0;
        long link = 0;
        long millis = 0;
        long excusal = 0;
        ByteString key = ByteString.EMPTY;
        ByteString primary = ByteString.EMPTY;
        ByteString value = null;
        ByteString footprint = null;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (tag) {
                case KIND -> kind = input.readEnum();
                case KEY -> key = input.readBytes();
                case START -> start = input.readFixed64();
                case COMMIT -> commit = input.readFixed64();
                case PRIMARY -> primary = input.readBytes();
                case VALUE -> value = input.readBytes();
                case LOCK -> number = input.readUInt64();
                case FOOTPRINT -> footprint = input.readBytes();
                case LINK -> link = input.readFixed64();
                case MILLIS -> millis = input.readUInt64();
                case EXCUSAL -> excusal = input.readUInt64();
                default -> skip(tag);
            }
        }
        if (kind == Command.Kind.COMMIT_VALUE) {
            return new BucketCommand.Commit(number, commit, excusal);
        } else if (kind != Command.Kind.LOCK_VALUE) {
            ByteString other = entry.substring(from, from + length);
            return BucketCommand.decode(
                    isLarge() ? Messages.parse(Command.parser(), other) : Messages.parseCopy(Command.parser(), other));
        }
        ByteString ownKey = copy(key);
        boolean fillsEntry = value != null && isLarge() && value.size() >= entry.size() - entry.size() / 8;
        HeldLock lock = new HeldLock(
                number,
                start,
                ownKey,
                last.primary(primary, ownKey),
                value == null || fillsEntry ? value : copy(value),
                footprint == null ? null : last.footprint(footprint),
                link);
        return new BucketCommand.Lock(lock, millis);
    }

    private void skip(int tag) throws IOException {
        if (!input.skipField(tag)) {
            throw new InvalidProtocolBufferException("a group ends that has not begun");
        }
    }

    private boolean isLarge() {
        return entry.size() >= LARGE_BYTES;
    }

    private static ByteString copy(ByteString shared) {
        return UnsafeByteOperations.unsafeWrap(shared.toByteArray());
    }
}
