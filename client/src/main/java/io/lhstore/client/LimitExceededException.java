package io.lhstore.client;

/** A key, a value or a transaction is too large. The call that threw this changed nothing. */
public final class LimitExceededException extends StoreException {
    private static final long serialVersionUID = 1;

    public LimitExceededException(String message) {
        super(message, null);
    }

    /** Throws if {@code size} is over {@code limit}. */
    public static void check(String what, long size, long limit, String unit) {
        if (size > limit) {
            throw new LimitExceededException(what + " of " + size + " " + unit + " is over the limit of " + limit);
        }
    }
}
