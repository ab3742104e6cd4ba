package io.lhstore.core.node;

/** The node can't go on as it was started. The message is for the operator, and the data is untouched. */
public final class MisconfiguredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MisconfiguredException(String message) {
        super(message);
    }
}
