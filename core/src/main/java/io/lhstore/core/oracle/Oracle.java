package io.lhstore.core.oracle;

import com.google.protobuf.ByteString;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.wire.Ceiling;

/** The oracle's replicated state: a ceiling above every timestamp that any leader has issued. */
public final class Oracle implements Machine {
    private long ceiling;

    public Oracle(ByteString state) {
        ceiling = decode(state);
    }

    static ByteString encode(long ceiling) {
        return Ceiling.newBuilder().setTimestamp(ceiling).build().toByteString();
    }

    long ceiling() {
        return ceiling;
    }

    @Override
    public void apply(ByteString command, Replica replica) {
        ceiling = Math.max(ceiling, decode(command));
    }

    @Override
    public ByteString save() {
        return encode(ceiling);
    }

    @Override
    public Service serve(Tenure tenure) {
        return new OracleService(this, tenure);
    }

    private static long decode(ByteString bytes) {
        return Messages.parse(Ceiling.parser(), bytes).getTimestamp();
    }
}
