package io.lhstore.client;

/** Another transaction was in the way. This one did not and will not commit. */
public final class ConflictException extends StoreException {
    private static final long serialVersionUID = 1;

    public ConflictException(String message) {
        super(message, null);
    }
}
