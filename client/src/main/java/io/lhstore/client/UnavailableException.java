package io.lhstore.client;

/** The cluster did not answer by the deadline; the message says why. A transaction that gets this did not commit. */
public final class UnavailableException extends StoreException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message, null);
    }
}
