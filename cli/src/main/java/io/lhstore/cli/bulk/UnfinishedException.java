package io.lhstore.cli.bulk;

/** A load stopped part of the way. The cause says why, and the message says what was and wasn't written. */
public final class UnfinishedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnfinishedException(String state, Exception cause) {
        super(state, cause);
    }
}
