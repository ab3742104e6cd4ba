package io.lhstore.core.io;

import org.jspecify.annotations.Nullable;

/** Stored data fails a check. The node must not use this disk's contents again: it starts over as an empty one. */
public final class DamagedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
