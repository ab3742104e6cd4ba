package io.lhstore.core.bucket;

import io.lhstore.core.io.RowChange;
import io.lhstore.core.runtime.Locks;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.wire.Command;
import org.jspecify.annotations.NullMarked;

/** A lock, with all that its end needs to know of its key and value. Those have left the processor's cache by then. */
@NullMarked
record HeldLock(Command command, int bytes, int rowBytes, boolean isInternal, boolean isPrimary) {
    HeldLock(Command command) {
        this(
                command,
                Locks.bytesOf(command),
                command.getKey().size() + command.getValue().size(),
                KeyKind.of(command.getKey()).isInternal(),
                command.getPrimary().equals(command.getKey()));
    }

    RowChange.Version committedAt(long commit) {
        return new RowChange.Version(
                command.getKey(),
                command.getStart(),
                commit,
                command.hasValue() ? command.getValue() : null,
                Footprints.of(command),
                rowBytes);
    }
}
