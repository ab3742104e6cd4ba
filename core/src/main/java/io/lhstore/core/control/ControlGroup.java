package io.lhstore.core.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.Table;

/** The control group's replicated state: the table. Each log entry is a delta. */
public final class ControlGroup implements Machine {
    private final Layout layout = new Layout();

    public ControlGroup(Table state) {
        layout.apply(state);
    }

    @Override
    public void apply(ByteString command, Replica replica) {
        if (!layout.apply(Messages.parse(Table.parser(), command))) {
            throw new IllegalStateException("a change does not follow table version " + layout.version());
        }
    }

    @Override
    public MessageLite save() {
        return layout.whole();
    }

    @Override
    public Service serve(Tenure tenure) {
        return new ControlService(layout, tenure);
    }
}
