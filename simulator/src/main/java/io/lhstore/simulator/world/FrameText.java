package io.lhstore.simulator.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.RaftMessage;
import java.util.List;
import java.util.StringJoiner;

/** Messages on one line, with keys as row/column and the commands of buckets decoded. */
public final class FrameText {
    private static final int LONGEST_BYTES = 24;

    private FrameText() {}

    public static String of(Message message) {
        return of(message instanceof Frame frame ? FlatSteps.spelledOut(frame) : message, false);
    }

    public static String key(ByteString key) {
        return Keys.isValid(key)
                ? (new String(Keys.row(key), UTF_8) + "/" + new String(Keys.column(key), UTF_8))
                        .replaceAll("\\P{Print}", "?")
                : bytes(key);
    }

    private static String of(Message message, boolean inBucket) {
        boolean bucket = message instanceof RaftMessage raft ? raft.getGroup() >= 0 : inBucket;
        StringJoiner text = new StringJoiner(" ", "{", "}");
        if (message instanceof RaftMessage raft) {
            // Bucket 0 and APPEND are defaults, which would not be shown.
            text.add("g" + raft.getGroup() + " " + raft.getKind());
            message = raft.toBuilder().clearGroup().clearKind().build();
        }
        message.getAllFields().forEach((field, value) -> text.add(field.getName() + "=" + value(field, value, bucket)));
        return text.toString();
    }

    private static String value(FieldDescriptor field, Object value, boolean inBucket) {
        return switch (value) {
            case List<?> list ->
                list.stream().map(item -> value(field, item, inBucket)).toList().toString();
            case Message message -> of(message, inBucket);
            case ByteString command when inBucket && field.getName().equals("command") -> commands(command);
            case ByteString bytes -> key(bytes);
            default -> value.toString();
        };
    }

    private static String commands(ByteString encoded) {
        try {
            return of(Commands.parseFrom(encoded));
        } catch (InvalidProtocolBufferException e) {
            throw new Violation("a bucket's log entry is malformed: " + e.getMessage());
        }
    }

    private static String bytes(ByteString bytes) {
        return bytes.size() <= LONGEST_BYTES
                ? '"' + TextFormat.escapeBytes(bytes) + '"'
                : bytes(bytes.substring(0, LONGEST_BYTES)) + "+" + (bytes.size() - LONGEST_BYTES);
    }
}
