package io.lhstore.client;

/** Another transaction was in the way. This one did not and will not commit. */
public final class ConflictException extends StoreException {
    private static final long serialVersionUID = 1;

    /** @param reason see {@link #reason}; empty for none */
    public ConflictException(String message, String reason) {
        super(message, null, reason);
    }

    public ConflictException(String message) {
        super(message, null);
    }
}
