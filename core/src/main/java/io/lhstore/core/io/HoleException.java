package io.lhstore.core.io;

import com.google.protobuf.ByteString;

/** A read has met one of the {@link Holes}. The rows stay in use, and the read works again once that is mended. */
public final class HoleException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ByteString key;

    public HoleException(ByteString key) {
        super("A read has met damaged rows", null, false, false);
        this.key = key;
    }

    /** The first that the read needed and could not have. For a scan, it may only be a place between keys. */
    public ByteString key() {
        return key;
    }
}
