package io.lhstore.core.io;

import org.jspecify.annotations.Nullable;

/** The log or the node's own state fails a check, so the node cannot go on. Damaged rows are only {@link Holes}. */
public final class DamagedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
