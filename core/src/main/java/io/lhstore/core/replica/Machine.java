package io.lhstore.core.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.lhstore.protocol.wire.LogPoint;
import java.util.List;

/** A group's replicated state: a bucket, the table, or the oracle's ceiling. */
public interface Machine {
    /** Builds a machine from what {@link #save} gave. */
    interface Loader {
        Machine load(int group, MessageLite state);
    }

    void apply(ByteString command, Replica replica);

    /** Applies an entry that may not have been committed, and leaves out what another leader may have overruled. */
    default void salvage(ByteString command, Replica replica) {
        apply(command, replica);
    }

    /** All of the state but the rows. */
    MessageLite save();

    /** Starts to serve, with every earlier entry applied and its rows readable. */
    Service serve(Tenure tenure);

    /** The newest that it has stored or, for the oracle, may have issued. */
    default long newestTimestamp() {
        return 0;
    }

    /** Whether it holds nothing that the node has to watch, such as locks. The control group and the oracle never rest. */
    default boolean isIdle() {
        return false;
    }

    /** Whether it is a standby's bucket, whose promotion may read versions below the safe point. */
    default boolean readsOldVersions() {
        return false;
    }

    /** Of a bucket: the memory that its locks take. */
    default long lockBytes() {
        return 0;
    }

    /** The same for all the locks that this machine has had and let go. */
    default long releasedBytes() {
        return 0;
    }

    /** Of a bucket. */
    default int level() {
        return 0;
    }

    /** Of a bucket: goes up a level, and gives what {@link #save} would for the child. */
    default MessageLite splitOff() {
        throw new UnsupportedOperationException("only a bucket splits");
    }

    /** Of a bucket: where its split entries are in the log. */
    default List<LogPoint> splits() {
        return List.of();
    }
}
