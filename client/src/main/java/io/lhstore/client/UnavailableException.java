package io.lhstore.client;

/**
 * The cluster did not answer by the deadline, or the store had to start anew; the message says why. A transaction that
 * gets this did not commit.
 */
public final class UnavailableException extends StoreException {
    private static final long serialVersionUID = 1;

    /** @param reason see {@link #reason}; empty for none */
    public UnavailableException(String message, String reason) {
        super(message, null, reason);
    }

    public UnavailableException(String message) {
        super(message, null);
    }

    /** For a call that ended early, because of something in this process, such as a full heap. */
    public UnavailableException(String message, Throwable cause) {
        super(message, cause);
    }
}
