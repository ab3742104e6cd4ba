package io.lhstore.core.replica.chunks;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.BucketState;
import io.lhstore.protocol.wire.Ceiling;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.DoubtState;
import io.lhstore.protocol.wire.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes what {@link io.lhstore.core.replica.Machine#save} gave. A bucket's locks or marks may take half the heap, so they are read one at a time. */
public final class States {
    private States() {}

    public static MessageLite parse(int group, ByteString state) {
        return switch (group) {
            case Groups.CONTROL -> Messages.parse(Table.parser(), state);
            case Groups.ORACLE -> Messages.parse(Ceiling.parser(), state);
            default -> Messages.decode(() -> bucket(CodedInputStream.newInstance(state.newInput())));
        };
    }

    @SuppressWarnings("deprecation") // Nothing else copies a field without knowing it.
    private static BucketState bucket(CodedInputStream in) throws IOException {
        List<Command> locks = new ArrayList<>();
        Map<ByteString, ByteString> primaries = new HashMap<>();
        BucketState.Builder state = BucketState.newBuilder();
        ByteString.Output rest = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(rest);
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == BucketState.LOCKS_FIELD_NUMBER) {
                Command.Builder lock = Command.newBuilder();
                in.readMessage(lock, ExtensionRegistryLite.getEmptyRegistry());
                locks.add(lock.setPrimary(primaries.computeIfAbsent(lock.getPrimary(), first -> first))
                        .build());
            } else if (WireFormat.getTagFieldNumber(tag) == BucketState.DOUBTS_FIELD_NUMBER) {
                DoubtState.Builder doubts = state.getDoubtsBuilder();
                in.readMessage(doubts, ExtensionRegistryLite.getEmptyRegistry());
            } else {
                in.skipField(tag, out);
            }
        }
        out.flush();
        return state.mergeFrom(rest.toByteString()).addAllLocks(locks).build();
    }
}
