package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.protocol.StoredValues;
import io.lhstore.protocol.wire.DoubtfulKey;
import java.util.Optional;

/** A key that reads refuse, since a recovery may have left it wrong. */
public final class KeyInDoubt {
    /** Why. */
    public enum Cause {
        /** A transaction that wrote it has lost its write of another key. */
        TORN,
        /** It lacks the write of a transaction that may have committed. */
        UNDECIDED,
        /** A sweep may have deleted it. */
        REVIVED,
        /** It is one of many, in a hash range or from a backup, of which any may be wrong. */
        STALE
    }

    private final DoubtfulKey listed;

    KeyInDoubt(DoubtfulKey listed) {
        this.listed = listed;
    }

    public Key key() {
        return Key.decode(listed.getKey());
    }

    public Cause cause() {
        return switch (listed.getCause()) {
            case TORN -> Cause.TORN;
            case UNDECIDED -> Cause.UNDECIDED;
            case REVIVED -> Cause.REVIVED;
            case STALE, LOADED, UNRECOGNIZED -> Cause.STALE;
        };
    }

    /** The start timestamp of the transaction that is torn or undecided, or 0. */
    public long transaction() {
        return listed.getTransaction();
    }

    /** What it has now. */
    public Optional<byte[]> value() {
        return unpacked(listed.hasValue(), listed.getValue());
    }

    /** What an undecided transaction would have written. Empty if it would have deleted the key. */
    public Optional<byte[]> undecidedWrite() {
        return unpacked(listed.hasWrite(), listed.getWrite());
    }

    private static Optional<byte[]> unpacked(boolean isPresent, ByteString stored) {
        return isPresent ? Optional.of(StoredValues.unpack(stored)) : Optional.empty();
    }

    @Override
    public String toString() {
        return cause() + " " + key();
    }
}
