package io.lhstore.server;

import org.jspecify.annotations.Nullable;

/** What keeps the node from starting may pass with no change to its options, so it should be started again. */
final class CannotStartYetException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CannotStartYetException(@Nullable String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
