package io.lhstore.client;

/** A node refused the request as invalid or not allowed. Trying again will not help. */
public final class RefusedException extends StoreException {
    /** The {@link #reason} if another cluster has taken the place of the store's own. */
    public static final String REPLACED = "replaced";

    private static final long serialVersionUID = 1;

    public RefusedException(String message) {
        this(message, "");
    }

    public RefusedException(String message, String reason) {
        super(message, null, reason);
    }
}
