package io.lhstore.client;

/** A node refused the request as invalid or not allowed. Trying again will not help. */
public final class RefusedException extends StoreException {
    private static final long serialVersionUID = 1;

    public RefusedException(String message) {
        this(message, "");
    }

    public RefusedException(String message, String reason) {
        super(message, null, reason);
    }
}
