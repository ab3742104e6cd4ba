package io.lhstore.core.bucket;

import static com.google.protobuf.CodedOutputStream.computeBytesSize;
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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Gathers the {@link Commands} of one log entry. Locks and commits never become messages. */
@NullMarked
public final class EntryWriter {
    private final List<BucketCommand> commands = new ArrayList<>();
    private final IntArrayList sizes = new IntArrayList();
    private int bytes;

    /** Returns the command's size. */
    public int add(BucketCommand command) {
        BucketCommand logged = command;
        int size;
        switch (command) {
            case BucketCommand.Lock lock -> size = sizeOf(lock);
            case BucketCommand.Commit commit -> size = sizeOf(commit);
            default -> {
                Command encoded = command.encode();
                size = encoded.getSerializedSize();
                logged = new BucketCommand.Encoded(encoded);
            }
        }
        commands.add(logged);
        sizes.add(size);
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
            for (int i = 0; i < commands.size(); i++) {
                out.writeTag(Commands.COMMANDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                out.writeUInt32NoTag(sizes.getInt(i));
                switch (commands.get(i)) {
                    case BucketCommand.Lock lock -> write(lock, out);
                    case BucketCommand.Commit commit -> write(commit, out);
                    case BucketCommand other -> other.encode().writeTo(out);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.checkNoSpaceLeft();
        return UnsafeByteOperations.unsafeWrap(entry);
    }

    private static int sizeOf(BucketCommand.Lock command) {
        HeldLock lock = command.lock();
        ByteString value = lock.value();
        return computeBytesSize(Command.KEY_FIELD_NUMBER, lock.key())
                + computeFixed64Size(Command.START_FIELD_NUMBER, lock.start())
                + computeBytesSize(Command.PRIMARY_FIELD_NUMBER, lock.primary())
                + (value == null ? 0 : computeBytesSize(Command.VALUE_FIELD_NUMBER, value))
                + computeUInt64Size(Command.LOCK_FIELD_NUMBER, lock.number())
                + (lock.hasFootprint() ? computeBytesSize(Command.FOOTPRINT_FIELD_NUMBER, lock.footprint()) : 0)
                + (lock.link() == 0 ? 0 : computeFixed64Size(Command.LINK_FIELD_NUMBER, lock.link()))
                + (command.millis() == 0 ? 0 : computeUInt64Size(Command.MILLIS_FIELD_NUMBER, command.millis()));
    }

    private static void write(BucketCommand.Lock command, CodedOutputStream out) throws IOException {
        HeldLock lock = command.lock();
        out.writeBytes(Command.KEY_FIELD_NUMBER, lock.key());
        out.writeFixed64(Command.START_FIELD_NUMBER, lock.start());
        out.writeBytes(Command.PRIMARY_FIELD_NUMBER, lock.primary());
        if (lock.value() != null) {
            out.writeBytes(Command.VALUE_FIELD_NUMBER, lock.value());
        }
        out.writeUInt64(Command.LOCK_FIELD_NUMBER, lock.number());
        if (lock.hasFootprint()) {
            out.writeBytes(Command.FOOTPRINT_FIELD_NUMBER, lock.footprint());
        }
        if (lock.link() != 0) {
            out.writeFixed64(Command.LINK_FIELD_NUMBER, lock.link());
        }
        if (command.millis() != 0) {
            out.writeUInt64(Command.MILLIS_FIELD_NUMBER, command.millis());
        }
    }

    private static int sizeOf(BucketCommand.Commit commit) {
        return computeEnumSize(Command.KIND_FIELD_NUMBER, Command.Kind.COMMIT_VALUE)
                + computeFixed64Size(Command.COMMIT_FIELD_NUMBER, commit.commit())
                + computeUInt64Size(Command.LOCK_FIELD_NUMBER, commit.lock())
                + (commit.excusal() == 0 ? 0 : computeUInt64Size(Command.EXCUSAL_FIELD_NUMBER, commit.excusal()));
    }

    private static void write(BucketCommand.Commit commit, CodedOutputStream out) throws IOException {

        out.writeEnum(Command.KIND_FIELD_NUMBER, Command.Kind.COMMIT_VALUE);
        out.writeFixed64(Command.COMMIT_FIELD_NUMBER, commit.commit());
        out.writeUInt64(Command.LOCK_FIELD_NUMBER, commit.lock());
        if (commit.excusal() != 0) {
            out.writeUInt64(Command.EXCUSAL_FIELD_NUMBER, commit.excusal());
        }
    }
}
