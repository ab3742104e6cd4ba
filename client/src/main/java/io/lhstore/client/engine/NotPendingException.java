package io.lhstore.client.engine;

import io.lhstore.client.StoreException;

/** Another run has handled the notification that this one was for. It never reaches the user. */
public final class NotPendingException extends StoreException {
    private static final long serialVersionUID = 1;

    NotPendingException() {
        super("another run has handled the notification", null);
    }
}
