package io.lhstore.core.bucket;

import static com.google.protobuf.CodedOutputStream.computeEnumSize;
import static com.google.protobuf.CodedOutputStream.computeFixed64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Gathers the {@link Commands} of one log entry. A commit never becomes a message. */
@NullMarked
public final class EntryWriter {
    private final List<BucketCommand> commands = new ArrayList<>();
    private int bytes;

    /** Returns the command's size. */
    public int add(BucketCommand command) {
        int size;
        if (command instanceof BucketCommand.Commit commit) {
            size = sizeOf(commit);
            commands.add(commit);
        } else {
            Command encoded = command.encode();
            size = encoded.getSerializedSize();

            commands.add(command instanceof BucketCommand.Lock ? command : new BucketCommand.Encoded(encoded));
        }
        bytes += computeUInt32Size(Commands.COMMANDS_FIELD_NUMBER, size) + size;
        return size;
    }

    public List<BucketCommand> commands() {
        return commands;
    }

    public ByteString encode() {
        byte[] entry = new byte[bytes];
        CodedOutputStream out = CodedOutputStream.newInstance(entry);
        try {
            for (BucketCommand command : commands) {
                if (command instanceof BucketCommand.Commit commit) {
                    write(commit, out);
                } else {
                    out.writeMessage(Commands.COMMANDS_FIELD_NUMBER, command.encode());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.checkNoSpaceLeft();
        return UnsafeByteOperations.unsafeWrap(entry);
    }

    private static int sizeOf(BucketCommand.Commit commit) {
        return computeEnumSize(Command.KIND_FIELD_NUMBER, Command.Kind.COMMIT_VALUE)
                + computeFixed64Size(Command.COMMIT_FIELD_NUMBER, commit.commit())
                + computeUInt64Size(Command.LOCK_FIELD_NUMBER, commit.lock())
                + (commit.excusal() == 0 ? 0 : computeUInt64Size(Command.EXCUSAL_FIELD_NUMBER, commit.excusal()));
    }

    private static void write(BucketCommand.Commit commit, CodedOutputStream out) throws IOException {
        out.writeTag(Commands.COMMANDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(sizeOf(commit));
        out.writeEnum(Command.KIND_FIELD_NUMBER, Command.Kind.COMMIT_VALUE);
        out.writeFixed64(Command.COMMIT_FIELD_NUMBER, commit.commit());
        out.writeUInt64(Command.LOCK_FIELD_NUMBER, commit.lock());
        if (commit.excusal() != 0) {
            out.writeUInt64(Command.EXCUSAL_FIELD_NUMBER, commit.excusal());
        }
    }
}
