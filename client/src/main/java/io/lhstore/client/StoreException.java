package io.lhstore.client;

import org.jspecify.annotations.Nullable;

/** Any error that the store reports. */
public abstract class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    protected StoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
