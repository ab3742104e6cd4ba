package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.io.IOException;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link Commands} of one log entry, one at a time and through one builder. Only a lock becomes a message.
 *
 * <p>A lock that shared the bytes of its entry would keep all of them alive, and nobody counts those. So it gets its
 * own, but for a value that is nearly all of a large entry.
 */
@NullMarked
public final class EntryReader {
    /** Below this, a second copy of an entry's contents costs less than avoiding it. */
    public static final int LARGE_BYTES = 64 << 10;

    private static final int COMMAND_TAG = Commands.COMMANDS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final int entryBytes;
    private final CodedInputStream input;
    private final LastPrimary primary;
    private final Command.Builder command = Command.newBuilder();

    EntryReader(ByteString entry, LastPrimary primary) {
        this.primary = primary;
        entryBytes = entry.size();
        input = entry.newCodedInput();
        input.enableAliasing(entryBytes >= LARGE_BYTES);
    }

    /** Null at the end. */
    @Nullable
    BucketCommand next() {
        if (!Messages.decode(this::read)) {
            return null;
        }
        if (command.getKind() == Command.Kind.LOCK) {
            if (entryBytes >= LARGE_BYTES) {
                detach();
            }
            primary.share(command);
        }
        return BucketCommand.decode(command);
    }

    private boolean read() throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (tag == COMMAND_TAG) {
                input.readMessage(command.clear(), ExtensionRegistryLite.getEmptyRegistry());
                return true;
            }
            input.skipField(tag);
        }
        return false;
    }

    private void detach() {
        command.setKey(copy(command.getKey())).setPrimary(copy(command.getPrimary()));
        if (command.hasFootprint()) {
            command.setFootprint(copy(command.getFootprint()));
        }
        if (command.hasValue() && command.getValue().size() < entryBytes - entryBytes / 8) {
            command.setValue(copy(command.getValue()));
        }
    }

    private static ByteString copy(ByteString shared) {
        return UnsafeByteOperations.unsafeWrap(shared.toByteArray());
    }
}
