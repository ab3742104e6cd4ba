package io.lhstore.core.oracle;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.wire.Ceiling;
import java.util.List;

/** The oracle's replicated state: a ceiling above every timestamp that any leader has issued. */
public final class Oracle implements Machine {
    private Ceiling ceiling;

    public Oracle(Ceiling state) {
        ceiling = state;
    }

    long ceiling() {
        return ceiling.getTimestamp();
    }

    /** The snapshot that a standby's readers get, or 0. */
    long shown() {
        return ceiling.getShown();
    }

    long shownVersion() {
        return ceiling.getShownVersion();
    }

    List<Ceiling.Skip> skips() {
        return ceiling.getSkipsList();
    }

    List<Ceiling.Mark> marks() {
        return ceiling.getMarksList();
    }

    List<Ceiling.Mark> ages() {
        return ceiling.getAgesList();
    }

    List<Ceiling.Offer> offers() {
        return ceiling.getOffersList();
    }

    @Override
    public long newestTimestamp() {
        return ceiling();
    }

    @Override
    public void apply(ByteString command, Replica replica) {
        Ceiling proposed = Messages.parse(Ceiling.parser(), command);
        if (proposed.getTimestamp() > ceiling()) {
            ceiling = proposed;
        }
    }

    @Override
    public MessageLite save() {
        return ceiling;
    }

    @Override
    public Service serve(Tenure tenure) {
        return new OracleService(this, tenure);
    }
}
